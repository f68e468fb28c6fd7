package etcdapi_test

import (
	"context"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// laggingFollower answers the reads that need no quorum from an older copy.
type laggingFollower struct {
	kv.Service
	olderCopy kv.Service
}

func (s laggingFollower) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if request.Monotonic {
		return s.olderCopy.Do(ctx, request)
	}
	return s.Service.Do(ctx, request)
}

func TestSerializableReadOnLaggingNodeIsCurrent(t *testing.T) {
	t.Parallel()
	f := serveService(t, laggingFollower{Service: startNode(t), olderCopy: startNode(t)}, newMember())
	revision := f.put("k", "v").Header.Revision
	requireEqual(t, "revision of the range", f.get("k", clientv3.WithSerializable()).Header.Revision, revision)
	txn, err := f.Txn(f.ctx).Then(clientv3.OpGet("k", clientv3.WithSerializable())).Commit()
	testsupport.RequireNoError(t, err)
	requireEqual(t, "revision of the transaction", txn.Header.Revision, revision)
}
