//go:build external

package compatibility

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	gocmp "github.com/google/go-cmp/cmp"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/zorvanne/cutover/test/testsupport"
)

var (
	seed           = flag.Uint64("seed", 1, "seed of the differential test")
	operationCount = flag.Int("operations", 300, "operations of the differential test after each step")
)

// callOptions are those that clientv3 adds to its own calls.
var callOptions = []grpc.CallOption{grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(64 << 20)}

// differential sends each request to stock etcd and to a site, and compares the answers.
type differential struct {
	generator
	t *testing.T
	// clients holds the client of stock etcd, then that of the site.
	clients [2]*clientv3.Client
	watches []*watchPair
	step    string
	// requestCount and errorCounts count what was compared; memberIDs holds the site's members that answered.
	requestCount int
	errorCounts  map[string]int
	memberIDs    map[uint64]bool
}

func TestDifferential(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	reference, etcdAddress := s.startEtcd()
	defer reference.reportOnFailure(t)
	d := &differential{
		generator: generator{random: rand.New(rand.NewPCG(*seed, 0)), head: 1}, t: t, step: "start",
		errorCounts: map[string]int{},
		clients: [2]*clientv3.Client{
			newEtcdClient(t, clientv3.Config{Endpoints: []string{etcdAddress}}),
			newEtcdClient(t, clientv3.Config{Endpoints: s.listEndpoints()}),
		},
	}
	d.runPhase(s)
	for _, d.step = range migrationSteps {
		stepResult := make(chan error, 1)
		go func(step string) { stepResult <- s.runStep(step) }(d.step)
		for len(stepResult) == 0 {
			d.runOperation()
		}
		testsupport.RequireNoError(t, <-stepResult)
		d.runPhase(s)
	}
	d.compareRecreatedKey()
	t.Logf("compared %d requests up to revision %d; errors: %v", d.requestCount, d.head, d.errorCounts)
}

// runPhase runs the operations between two steps, and checks that every v1 node and gateway took part.
func (d *differential) runPhase(s *site) {
	d.memberIDs = map[uint64]bool{}
	d.startWatchPair()
	for range *operationCount {
		d.runOperation()
	}
	d.compareLargeValues()
	d.compareWatchPairs()
	expectedCount := len(s.listEndpoints())
	if d.step == "retire" || d.step == stopSourceStep {
		expectedCount = len(s.ListGateways())
	}
	if len(d.memberIDs) < expectedCount {
		d.t.Fatalf("after step %q, %d processes answered; expected %d", d.step, len(d.memberIDs), expectedCount)
	}
}

func (d *differential) runOperation() {
	switch choice := d.random.IntN(1000); {
	case choice < 250:
		compareCall[pb.RangeResponse](d, pb.KV_Range_FullMethodName, d.drawRangeRequest())
	case choice < 480:
		compareCall[pb.PutResponse](d, pb.KV_Put_FullMethodName, d.drawPutRequest(10))
	case choice < 530:
		compareCall[pb.DeleteRangeResponse](d, pb.KV_DeleteRange_FullMethodName, d.drawDeleteRequest())
	case choice < 870:
		compareCall[pb.TxnResponse](d, pb.KV_Txn_FullMethodName, d.drawTxnRequest(0, d.drawPercent(75)))
	case choice < 920:
		compareCall[pb.LeaseGrantResponse](d, pb.Lease_LeaseGrant_FullMethodName, d.drawGrantRequest())
	case choice < 935:
		compareCall[pb.LeaseRevokeResponse](d, pb.Lease_LeaseRevoke_FullMethodName,
			&pb.LeaseRevokeRequest{ID: pickOne(&d.generator, leaseIDs...)})
	case choice < 960:
		request := &pb.LeaseTimeToLiveRequest{ID: pickOne(&d.generator, leaseIDs...), Keys: d.drawPercent(70)}
		compareCall[pb.LeaseTimeToLiveResponse](d, pb.Lease_LeaseTimeToLive_FullMethodName, request)
	case choice < 968:
		compareCall[pb.LeaseLeasesResponse](d, pb.Lease_LeaseLeases_FullMethodName, &pb.LeaseLeasesRequest{})
	case choice < 978:
		d.compareKeepalive(&pb.LeaseKeepAliveRequest{ID: pickOne(&d.generator, leaseIDs...)})
	case choice < 993:
		d.compareWatchStream(d.drawWatchRequest(), d.drawWatchRequest(), d.drawWatchRequest(), d.drawWatchRequest())
	default:
		d.compareCompaction(d.drawRevision())
	}
}

// callBoth calls both stores at once, and fails the test unless they return the same.
func callBoth[Result any](
	d *differential, description func() string, call func(context.Context, *clientv3.Client) (Result, error),
) (Result, error) {
	ctx, cancel := context.WithTimeout(d.t.Context(), waitTimeout)
	defer cancel()
	var expected Result
	expectedError := make(chan error, 1)
	go func() {
		var err error
		expected, err = call(ctx, d.clients[0])
		expectedError <- err
	}()
	actual, actualErr := call(ctx, d.clients[1])
	expectedErr := <-expectedError
	d.requestCount++
	if fmt.Sprint(expectedErr) != fmt.Sprint(actualErr) || ctx.Err() != nil {
		d.failRequest(description(), fmt.Sprintf("etcd's error is %v, and the site's is %v", expectedErr, actualErr))
	}
	if expectedErr != nil {
		d.errorCounts[status.Convert(expectedErr).Message()]++
		return actual, actualErr
	}
	d.requireEqual(description, expected, actual)
	return actual, nil
}

func (d *differential) requireEqual(description func() string, expected, actual any) {
	ignoreIdentity := protocmp.IgnoreFields(&pb.ResponseHeader{}, "cluster_id", "member_id", "raft_term")
	if difference := gocmp.Diff(expected, actual, protocmp.Transform(), ignoreIdentity,
		gocmp.Comparer(bytes.Equal)); difference != "" {
		d.failRequest(description(), fmt.Sprintf("-etcd +site:\n%.5000s", difference))
	}
}

func (d *differential) failRequest(request, difference string) {
	d.t.Fatalf("seed %d, request %d, step %q, head %d, compaction %d:\n%.3000s\n%s", *seed, d.requestCount, d.step,
		d.head, d.compaction, request, difference)
}

type response[T any] interface {
	*T
	proto.Message
	GetHeader() *pb.ResponseHeader
}

// compareCall compares one unary call, and reports whether it succeeded.
func compareCall[T any, Response response[T]](d *differential, method string, request proto.Message) bool {
	description := func() string { return method + " " + prototext.MarshalOptions{}.Format(request) }
	reply, err := callBoth(d, description, func(ctx context.Context, etcd *clientv3.Client) (Response, error) {
		reply := Response(new(T))
		err := etcd.ActiveConnection().Invoke(ctx, method, request, reply, callOptions...)
		if err == nil {
			normalizeReply(request, reply)
		}
		return reply, err
	})
	if err == nil {
		d.head, d.memberIDs[reply.GetHeader().GetMemberId()] = reply.GetHeader().GetRevision(), true
	}
	return err == nil
}

// normalizeReply removes what etcd leaves undefined, what depends on time, and one difference between etcd 3.6 and 3.7.
func normalizeReply(request, reply proto.Message) {
	switch reply := reply.(type) {
	case *pb.RangeResponse:
		if request.(*pb.RangeRequest).GetKeysOnly() {
			for _, pair := range reply.GetKvs() {
				pair.Lease = 0
			}
		}
	case *pb.TxnResponse:
		branch := request.(*pb.TxnRequest).GetFailure()
		if reply.GetSucceeded() {
			branch = request.(*pb.TxnRequest).GetSuccess()
		}
		for index, result := range reply.GetResponses()[:min(len(branch), len(reply.GetResponses()))] {
			normalizeReply(branch[index].GetRequestRange(), result.GetResponseRange())
			normalizeReply(branch[index].GetRequestTxn(), result.GetResponseTxn())
		}
	case *pb.LeaseTimeToLiveResponse:
		slices.SortFunc(reply.GetKeys(), bytes.Compare)
		if elapsed := reply.GetGrantedTTL() - reply.GetTTL(); reply.GetTTL() > 0 && elapsed >= 0 && elapsed < 600 {
			reply.TTL = reply.GetGrantedTTL()
		}
	case *pb.LeaseLeasesResponse:
		slices.SortFunc(reply.GetLeases(), func(a, b *pb.LeaseStatus) int { return cmp.Compare(a.GetID(), b.GetID()) })
	}
}

// retryStream repeats exchange if a drain ends its stream, as clientv3 does.
func retryStream[Result any](ctx context.Context, exchange func(context.Context) (Result, error)) (Result, error) {
	for {
		streamCtx, cancel := context.WithCancel(ctx)
		result, err := exchange(streamCtx)
		cancel()
		if status.Code(err) != codes.Unavailable {
			return result, err
		}
	}
}

func (d *differential) compareKeepalive(request *pb.LeaseKeepAliveRequest) {
	_, err := callBoth(d, request.String,
		func(ctx context.Context, etcd *clientv3.Client) (*pb.LeaseKeepAliveResponse, error) {
			return retryStream(ctx, func(ctx context.Context) (*pb.LeaseKeepAliveResponse, error) {
				stream, err := pb.NewLeaseClient(etcd.ActiveConnection()).LeaseKeepAlive(ctx, callOptions...)
				if err != nil {
					return nil, err
				}
				// A site subtracts a delay of a second or more from the TTL, which is a documented difference.
				for {
					start := time.Now()
					_ = stream.Send(request) // Recv returns the stream's error.
					if response, err := stream.Recv(); err != nil || time.Since(start) < time.Second {
						return response, err
					}
				}
			})
		})
	testsupport.RequireNoError(d.t, err)
}

// compareCompaction first lets the long-lived watches catch up, since a compaction may cancel one that lags.
func (d *differential) compareCompaction(revision int64) {
	if revision == 0 && d.compaction == 0 {
		return // A documented difference: etcd accepts this only once.
	}
	for d.hasRecreatedKey(revision) {
		revision--
	}
	d.compareWatchPairs()
	if compareCall[pb.CompactionResponse](d, pb.KV_Compact_FullMethodName,
		&pb.CompactionRequest{Revision: revision, Physical: true}) {
		d.compaction = revision
	}
}

// hasRecreatedKey reports whether revision can be compacted, and has deleted a key and put it again. After a compaction
// at exactly that revision, etcd exits when it reads the key. See journal/bugs/bug-differential-test-crashes-etcd.md.
func (d *differential) hasRecreatedKey(revision int64) bool {
	if revision <= max(d.compaction, 1) || revision > d.head {
		return false
	}
	before, err := d.clients[0].Get(d.t.Context(), "", clientv3.WithPrefix(), clientv3.WithKeysOnly(),
		clientv3.WithRev(revision-1))
	testsupport.RequireNoError(d.t, err)
	created, err := d.clients[0].Get(d.t.Context(), "", clientv3.WithPrefix(), clientv3.WithKeysOnly(),
		clientv3.WithRev(revision), clientv3.WithMinCreateRev(revision))
	testsupport.RequireNoError(d.t, err)
	return slices.ContainsFunc(created.Kvs, func(pair *mvccpb.KeyValue) bool {
		isSameKey := func(old *mvccpb.KeyValue) bool { return bytes.Equal(old.Key, pair.Key) }
		return slices.ContainsFunc(before.Kvs, isSameKey)
	})
}

// compareRecreatedKey covers the compaction that hasRecreatedKey excludes. Only the site executes it, so the stores'
// histories differ afterwards.
func (d *differential) compareRecreatedKey() {
	put := &pb.PutRequest{Key: []byte("recreated"), Value: []byte("value")}
	deletion := &pb.DeleteRangeRequest{Key: put.Key, RangeEnd: []byte{0}}
	compareCall[pb.PutResponse](d, pb.KV_Put_FullMethodName, put)
	compareCall[pb.TxnResponse](d, pb.KV_Txn_FullMethodName, &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}},
		{Request: &pb.RequestOp_RequestPut{RequestPut: put}},
	}})
	if !d.hasRecreatedKey(d.head) {
		d.failRequest("delete and put of one key", "hasRecreatedKey is false, expected true")
	}
	_, err := d.clients[1].Compact(d.t.Context(), d.head, clientv3.WithCompactPhysical())
	testsupport.RequireNoError(d.t, err)
	compareCall[pb.RangeResponse](d, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: put.Key, Revision: d.head})
}

// compareLargeValues covers the request size limit, and a revision that needs fragments.
func (d *differential) compareLargeValues() {
	for index, size := range []int{900 << 10, 900 << 10, 900 << 10, 1600 << 10} {
		request := &pb.PutRequest{
			Key: fmt.Appendf(nil, "large/%d", index), Value: bytes.Repeat([]byte{byte('0' + index)}, size),
		}
		compareCall[pb.PutResponse](d, pb.KV_Put_FullMethodName, request)
	}
	key, end := []byte("large/"), []byte("large0")
	if !compareCall[pb.DeleteRangeResponse](d, pb.KV_DeleteRange_FullMethodName,
		&pb.DeleteRangeRequest{Key: key, RangeEnd: end}) {
		d.failRequest("delete of three 900 KiB values", "it failed on both servers")
	}
	if d.compareWatchStream(&pb.WatchCreateRequest{Key: key, RangeEnd: end, StartRevision: d.head, PrevKv: true,
		Fragment: true}) == 0 {
		d.failRequest("watch of a delete of three 900 KiB values", "the site sent no fragment")
	}
	// The compaction keeps these values out of later catch-up responses.
	d.compareCompaction(d.head)
}
