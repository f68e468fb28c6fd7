package etcdapi_test

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/test/testsupport"
)

func formatPairs(pairs []*mvccpb.KeyValue) string {
	var parts []string
	for _, pair := range pairs {
		parts = append(parts, fmt.Sprintf("%s=%s", pair.Key, pair.Value))
	}
	return strings.Join(parts, " ")
}

func TestPutRangeDelete(t *testing.T) {
	f := newFixture(t)
	header := f.put("b", "old").Header
	if header.Revision != 2 || header.RaftTerm != 1<<53-1 || header.ClusterId == 0 || header.MemberId == 0 {
		t.Fatalf("header of the first write = %v", header)
	}
	f.put("a", "3")
	f.put("c", "1")
	requireEqual(t, "previous value", string(f.put("b", "2", clientv3.WithPrevKV()).PrevKv.Value), "old")
	if pair := f.get("b").Kvs[0]; pair.CreateRevision != 2 || pair.ModRevision != 5 || pair.Version != 2 {
		t.Fatalf("b = %v", pair)
	}
	for expected, option := range map[string]clientv3.OpOption{
		"a=3 b=2 c=1": clientv3.WithSerializable(),
		"c=1 b=2 a=3": clientv3.WithSort(clientv3.SortByValue, clientv3.SortNone),
		"b=2 a=3 c=1": clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortAscend),
		"b=2 c=1 a=3": clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortDescend),
		"a= b= c=":    clientv3.WithKeysOnly(),
		"":            clientv3.WithCountOnly(),
		"a=3 b=old":   clientv3.WithRev(3),
		"b=2 c=1":     clientv3.WithMinModRev(4),
		"a=3":         clientv3.WithMaxModRev(3),
		"c=1":         clientv3.WithMinCreateRev(4),
		"b=2":         clientv3.WithMaxCreateRev(2),
	} {
		response := f.get("a", clientv3.WithFromKey(), option)
		requireEqual(t, "pairs", formatPairs(response.Kvs), expected)
		requireEqual(t, "header revision", response.Header.Revision, 5)
	}
	if page := f.get("", clientv3.WithPrefix(), clientv3.WithLimit(2)); len(page.Kvs) != 2 || !page.More ||
		page.Count != 3 {
		t.Fatalf("page = %v", page)
	}
	deleted, err := f.Delete(f.ctx, "a", clientv3.WithRange("c"), clientv3.WithPrevKV())
	testsupport.RequireNoError(t, err)
	if deleted.Deleted != 2 || deleted.Header.Revision != 6 || formatPairs(deleted.PrevKvs) != "a=3 b=2" {
		t.Fatalf("delete response = %v", deleted)
	}
}

func TestNestedTxn(t *testing.T) {
	f := newFixture(t)
	lease := f.grant(60)
	f.put("k", "v", clientv3.WithLease(lease))
	response, err := f.Txn(f.ctx).If(
		clientv3.Compare(clientv3.Value("k"), "=", "v"), clientv3.Compare(clientv3.Version("k"), "<", 2),
		clientv3.Compare(clientv3.CreateRevision("k"), ">", 1),
		clientv3.Compare(clientv3.ModRevision("k").WithPrefix(), "=", 2),
		clientv3.Compare(clientv3.LeaseValue("k"), "=", lease), clientv3.Compare(clientv3.Version("missing"), "!=", 1),
	).Then(
		clientv3.OpGet("k"), clientv3.OpPut("k", "new"),
		clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Value("k"), "=", "new")}, nil,
			[]clientv3.Op{clientv3.OpGet("k"), clientv3.OpDelete("x")}),
	).Commit()
	testsupport.RequireNoError(t, err)
	requireEqual(t, "succeeded", response.Succeeded, true)
	requireEqual(t, "revision", response.Header.Revision, 3)
	requireEqual(t, "revision before the first change", response.Responses[0].GetResponseRange().Header.Revision, 2)
	requireEqual(t, "revision of the change", response.Responses[1].GetResponsePut().Header.Revision, 3)
	nested := response.Responses[2].GetResponseTxn()
	requireEqual(t, "nested compare sees the earlier state", nested.Succeeded, false)
	requireEqual(t, "nested revision", nested.Header.Revision, 0)
	requireEqual(t, "nested read", formatPairs(nested.Responses[0].GetResponseRange().Kvs), "k=new")
	requireEqual(t, "nested delete has a response", nested.Responses[1].GetResponseDeleteRange() != nil, true)

	deepest := clientv3.OpPut("deep", "v")
	for range 128 {
		deepest = clientv3.OpTxn(nil, []clientv3.Op{deepest}, nil)
	}
	_, err = f.Do(f.ctx, deepest)
	testsupport.RequireNoError(t, err)
	requireEqual(t, "pairs", formatPairs(f.get("deep").Kvs), "deep=v")
}

func TestErrorsAreEtcds(t *testing.T) {
	f := newFixture(t)
	f.put("k", "1")
	f.put("k", "2")
	_, err := f.Compact(f.ctx, 3, clientv3.WithCompactPhysical())
	testsupport.RequireNoError(t, err)
	var manyOps []clientv3.Op
	for i := range 129 {
		manyOps = append(manyOps, clientv3.OpGet(fmt.Sprint(i)))
	}
	for expected, op := range map[error]clientv3.Op{
		rpctypes.ErrEmptyKey:        clientv3.OpPut("", "v"),
		rpctypes.ErrKeyNotFound:     clientv3.OpPut("missing", "", clientv3.WithIgnoreValue()),
		rpctypes.ErrValueProvided:   clientv3.OpPut("k", "v", clientv3.WithIgnoreValue()),
		rpctypes.ErrLeaseProvided:   clientv3.OpPut("k", "v", clientv3.WithIgnoreLease(), clientv3.WithLease(1)),
		rpctypes.ErrLeaseNotFound:   clientv3.OpPut("k", "v", clientv3.WithLease(1)),
		rpctypes.ErrRequestTooLarge: clientv3.OpPut("k", strings.Repeat("v", 1600_000)),
		rpctypes.ErrCompacted:       clientv3.OpGet("k", clientv3.WithRev(2)),
		rpctypes.ErrFutureRev:       clientv3.OpGet("k", clientv3.WithRev(4)),
		rpctypes.ErrTooManyOps:      clientv3.OpTxn(nil, manyOps, nil),
		rpctypes.ErrDuplicateKey: clientv3.OpTxn(nil, nil,
			[]clientv3.Op{clientv3.OpPut("k", ""), clientv3.OpDelete("k")}),
	} {
		_, err := f.Do(f.ctx, op)
		requireError(t, err, expected)
	}
	_, err = f.Compact(f.ctx, 3)
	requireError(t, err, rpctypes.ErrCompacted)
	_, err = f.Grant(f.ctx, 9_000_000_001)
	requireError(t, err, rpctypes.ErrLeaseTTLTooLarge)

	raw := pb.NewKVClient(f.ActiveConnection())
	for _, request := range []*pb.RangeRequest{{Key: []byte("k"), SortOrder: 3}, {Key: []byte("k"), SortTarget: 256}} {
		_, err = raw.Range(f.ctx, request)
		requireError(t, err, rpctypes.ErrGRPCInvalidSortOption)
	}
	_, err = raw.Txn(f.ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{}}})
	requireError(t, err, rpctypes.ErrGRPCKeyNotFound)
	_, err = raw.Txn(f.ctx, &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("k"), Result: 256}}})
	requireEqual(t, "code of an unknown operator", status.Code(err), codes.InvalidArgument)
}

func TestStatusAndMemberList(t *testing.T) {
	f := newFixture(t)
	endpoint := f.Endpoints()[0]
	current, err := f.Status(f.ctx, endpoint)
	testsupport.RequireNoError(t, err)
	requireEqual(t, "leader", current.Leader, current.Header.MemberId)
	requireEqual(t, "code of a sync without SiteURLs", status.Code(f.Sync(f.ctx)), codes.FailedPrecondition)
	requireEqual(t, "endpoints after a failed sync", strings.Join(f.Endpoints(), ","), endpoint)
	_, err = f.Defragment(f.ctx, endpoint)
	requireEqual(t, "code of Defragment", status.Code(err), codes.Unimplemented)
	_, err = f.UserList(f.ctx)
	requireEqual(t, "code of UserList", status.Code(err), codes.Unimplemented)
}

func TestSyncKeepsEveryEndpointOfTheSite(t *testing.T) {
	member, node := newMember(), startNode(t)
	member.SiteURLs = serveService(t, node, newMember()).Endpoints()
	f := serveService(t, node, member)
	expected := f.Endpoints()[0] + "," + member.SiteURLs[0]
	testsupport.RequireNoError(t, f.Sync(f.ctx))
	requireEqual(t, "endpoints after a sync", strings.Join(f.Endpoints(), ","), expected)
}
