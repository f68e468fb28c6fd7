// Package etcdlock serves etcd's Lock and Election services. It calls the KV, Lease and Watch services of the same
// grpcserver.Server and stores nothing, so any server can continue what another has begun.
//
// It uses the keys of clientv3's package concurrency: each contender has the key NAME/LEASE, and the one with the
// lowest create revision is the holder. See journal/lock-service.md for why it does not use that package.
package etcdlock

import (
	"context"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/grpcserver"
)

const (
	// defaultTTLSeconds is that of the lease which etcd grants for a request without one.
	defaultTTLSeconds = 60
	// leaveTimeout bounds the removal of a contender whose call has failed. It outlasts a promote and an election.
	leaveTimeout = 5 * time.Second
)

var (
	keys    = pb.NewKVClient(grpcserver.LocalClient{})
	leases  = pb.NewLeaseClient(grpcserver.LocalClient{})
	watches = pb.NewWatchClient(grpcserver.LocalClient{})
	// The requests that follow a contender's put are repeated. "too many requests" would tell its client that the call
	// has had no effect, although the key may become the holder.
	repeatingKeys   = pb.NewKVClient(repeatingClient{})
	repeatingLeases = pb.NewLeaseClient(repeatingClient{})
)

// repeatingClient repeats each unary call that is shed.
type repeatingClient struct{ grpcserver.LocalClient }

func (c repeatingClient) Invoke(ctx context.Context, name string, request, reply any, _ ...grpc.CallOption) error {
	return etcdconn.RepeatWhileShed(ctx, func() error { return c.LocalClient.Invoke(ctx, name, request, reply) })
}

// Register adds the Lock and Election services to a grpcserver.Server.
func Register(registrar grpc.ServiceRegistrar) {
	calls := &callTable{}
	v3lockpb.RegisterLockServer(registrar, lockServer{calls: calls})
	v3electionpb.RegisterElectionServer(registrar, electionServer{calls: calls})
}

// queue is the range of the contenders for one name.
type queue struct{ start, end []byte }

func newQueue(name []byte) queue {
	prefix := string(name) + "/"
	return queue{[]byte(prefix), []byte(clientv3.GetPrefixRangeEnd(prefix))}
}

// selectHolder returns the request for the oldest contender.
func (q queue) selectHolder() *pb.RangeRequest {
	return &pb.RangeRequest{
		Key: q.start, RangeEnd: q.end, Limit: 1, SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_ASCEND,
	}
}

// contender is one key of a queue.
type contender struct {
	queue
	key   []byte
	lease int64
	// createRevision is 0 until the key is known to exist.
	createRevision int64
}

func compareCreateRevision(key, end []byte, result pb.Compare_CompareResult, revision int64) *pb.Compare {
	return &pb.Compare{
		Key: key, RangeEnd: end, Target: pb.Compare_CREATE, Result: result,
		TargetUnion: &pb.Compare_CreateRevision{CreateRevision: revision},
	}
}

// newTxn returns a transaction that runs ops if the contender's key has its createRevision.
func (c *contender) newTxn(ops ...*pb.RequestOp) *pb.TxnRequest {
	return &pb.TxnRequest{
		Compare: []*pb.Compare{compareCreateRevision(c.key, nil, pb.Compare_EQUAL, c.createRevision)}, Success: ops,
	}
}

func newRangeOp(request *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func (c *contender) newPutOp(value []byte) *pb.RequestOp {
	put := &pb.PutRequest{Key: c.key, Value: value, Lease: c.lease}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
}

func (c *contender) newDeleteOp() *pb.RequestOp {
	return &pb.RequestOp{
		Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: c.key}},
	}
}

// acquire returns once the key of lease is the holder of name, with the header of a request that has shown that.
// It leaves the value of an existing key as it is, and returns that value.
func acquire(ctx context.Context, calls *callTable, name []byte, lease int64, value []byte,
) (c *contender, storedValue []byte, header *pb.ResponseHeader, err error) {
	if lease == 0 {
		granted, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: defaultTTLSeconds})
		if err != nil {
			return nil, nil, nil, err
		}
		lease = granted.ID
	}
	c = &contender{queue: newQueue(name), lease: lease}
	c.key = fmt.Appendf(nil, "%s%x", c.start, lease)
	calls.beginCall(ctx, string(c.key))
	if err = ctx.Err(); err == nil {
		storedValue, header, err = c.enqueue(ctx, value)
	}
	if header == nil && err == nil {
		header, err = c.waitForPredecessors(ctx)
	}
	var removeKey func()
	if err != nil {
		removeKey = func() { c.leaveQueue(ctx) }
	}
	calls.endCall(string(c.key), removeKey)
	return c, storedValue, header, err
}

// enqueue creates the key unless it exists. It returns a header if the key is the holder.
func (c *contender) enqueue(ctx context.Context, value []byte) (storedValue []byte, _ *pb.ResponseHeader, _ error) {
	readOwn, readHolder := newRangeOp(&pb.RangeRequest{Key: c.key}), newRangeOp(c.selectHolder())
	request := c.newTxn(c.newPutOp(value), readOwn, readHolder)
	request.Failure = request.Success[1:]
	response, err := keys.Txn(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	reads := response.Responses[len(response.Responses)-2:]
	own, holder := reads[0].GetResponseRange().Kvs[0], reads[1].GetResponseRange().Kvs[0]
	c.createRevision = own.CreateRevision
	if holder.CreateRevision < own.CreateRevision {
		return own.Value, nil, nil
	}
	return own.Value, response.Header, nil
}

// waitForPredecessors fails if the contender's key is deleted first.
// One transaction shows both that the key exists and that none is older, so a missed event could only delay the answer.
func (c *contender) waitForPredecessors(ctx context.Context) (*pb.ResponseHeader, error) {
	predecessor := c.selectHolder()
	predecessor.SortOrder, predecessor.MaxCreateRevision = pb.RangeRequest_DESCEND, c.createRevision-1
	for {
		response, err := repeatingKeys.Txn(ctx, c.newTxn(newRangeOp(predecessor)))
		if err != nil {
			return nil, err
		}
		if !response.Succeeded {
			return nil, c.explainDeletion(ctx)
		}
		older := response.Responses[0].GetResponseRange().Kvs
		if len(older) == 0 {
			return response.Header, nil
		}
		start, noPut := response.Header.Revision+1, []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}
		err = followEvents(ctx, func(*pb.ResponseHeader, *mvccpb.Event) bool { return false },
			&pb.WatchCreateRequest{Key: older[0].Key, StartRevision: start, Filters: noPut},
			&pb.WatchCreateRequest{Key: c.key, StartRevision: start, Filters: noPut})
		if err != nil {
			return nil, err
		}
	}
}

// explainDeletion returns the error of a call whose key has been deleted.
func (c *contender) explainDeletion(ctx context.Context) error {
	lease, err := repeatingLeases.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: c.lease})
	switch {
	case err != nil:
		return err
	case lease.GrantedTTL == 0:
		return rpctypes.ErrGRPCLeaseNotFound
	}
	return concurrency.ErrSessionExpired
}

// leaveQueue deletes the key of a failed call, unless it has become the holder: the client may have repeated the call
// on another server, and been told that it holds the lock.
func (c *contender) leaveQueue(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
	defer cancel()
	if c.createRevision == 0 {
		// The outcome of enqueue may be unknown. A read could pass it, so this one has a delete that never runs, and
		// follows it through the log. It also covers the same range, because servers queue such writes apart.
		response, err := repeatingKeys.Txn(ctx, &pb.TxnRequest{
			Compare: []*pb.Compare{compareCreateRevision(c.key, nil, pb.Compare_LESS, 0)},
			Success: []*pb.RequestOp{c.newDeleteOp()},
			Failure: []*pb.RequestOp{
				newRangeOp(&pb.RangeRequest{Key: c.key, KeysOnly: true}), newRangeOp(c.selectHolder()),
			},
		})
		if err != nil {
			return
		}
		own := response.Responses[0].GetResponseRange()
		if len(own.Kvs) == 0 {
			return
		}
		c.createRevision = own.Kvs[0].CreateRevision
	}
	unlessHolder := &pb.TxnRequest{
		Compare: []*pb.Compare{compareCreateRevision(c.start, c.end, pb.Compare_GREATER, c.createRevision-1)},
		Failure: []*pb.RequestOp{c.newDeleteOp()},
	}
	// After a failure the key stays until its lease ends, as in etcd.
	_, _ = repeatingKeys.Txn(ctx,
		c.newTxn(&pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: unlessHolder}}))
}

// followEvents passes the events of requests to visit. It returns nil once that returns false, or a watch is compacted.
func followEvents(ctx context.Context, visit func(*pb.ResponseHeader, *mvccpb.Event) bool,
	requests ...*pb.WatchCreateRequest,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := watches.Watch(ctx)
	if err != nil {
		return err
	}
	// A server may stop reading while its answer to an earlier request is unread.
	go func() {
		for _, create := range requests {
			// Recv reports the end of the stream.
			_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
		}
	}()
	for {
		response, err := stream.Recv()
		switch {
		case err != nil:
			return err
		case response.Canceled && response.CancelReason != "":
			return status.Errorf(codes.ResourceExhausted, "cutover: cannot watch the contenders: %s",
				response.CancelReason)
		case response.Canceled:
			return nil
		}
		for _, event := range response.Events {
			if !visit(response.Header, event) {
				return nil
			}
		}
	}
}
