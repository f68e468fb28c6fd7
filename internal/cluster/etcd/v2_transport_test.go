package etcd

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestLargeReplaysShareACallFromVersion5(t *testing.T) {
	put := &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 17_000)}}
	replay := protocol.Replay{Transaction: &pb.TxnRequest{Success: []*pb.RequestOp{{Request: put}}}}
	batch := slices.Repeat([]protocol.Replay{replay}, 50)
	for featureVersion, expectedCount := range map[version.Number]int{version.Version4: 1, version.Version5: 15} {
		writes, count, err := (&v2Transport{lastID: kv.RequestID{Writer: 1}}).encodeCall(batch, featureVersion)
		testsupport.RequireNoError(t, err)
		if _, err := (&replication.WriteBatch{Writes: writes}).Validate(); count != expectedCount || err != nil {
			t.Errorf("a call at version %d has %d replays and the error %v, expected %d and none", featureVersion,
				count, err, expectedCount)
		}
	}
}
