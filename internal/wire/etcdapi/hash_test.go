package etcdapi_test

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/test/testsupport"
)

func (f *fixture) hashKeys(revision int64) *pb.HashKVResponse {
	f.t.Helper()
	response, err := pb.NewMaintenanceClient(f.ActiveConnection()).HashKV(f.ctx, &pb.HashKVRequest{Revision: revision})
	testsupport.RequireNoError(f.t, err)
	return response
}

func TestHashCoversEveryPageAtOneRevision(t *testing.T) {
	f, other := newFixture(t), serveService(t, startNode(t), newMember())
	for index := range 20 {
		f.put(fmt.Sprint("large", index), largeValue)
		other.put(fmt.Sprint("large", index), largeValue)
	}
	common := f.hashKeys(0)
	f.put("last", "a")
	other.put("last", "b")
	f.put("z", "a")
	other.put("z", "b")
	_, err := other.Compact(f.ctx, common.HashRevision)
	testsupport.RequireNoError(t, err)
	requireEqual(t, "hash of the same keys", other.hashKeys(common.HashRevision).Hash, common.Hash)
	f.put("last", "b")
	other.put("last", "b")
	requireEqual(t, "whether a difference in the last key is missed", f.hashKeys(0).Hash == other.hashKeys(0).Hash,
		false)
}
