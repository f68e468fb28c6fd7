package etcd

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/kv"
)

// writerPool hands out request ids. Each writer has one write at a time, so its next one discards the recorded reply.
// It holds as many writers as there have been concurrent writes.
type writerPool struct {
	mutex sync.Mutex
	idle  []kv.RequestID
}

func (p *writerPool) acquireID() kv.RequestID {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	id := kv.RequestID{Writer: kv.WriterID(rand.Uint64() | 1)}
	if count := len(p.idle); count > 0 {
		id, p.idle = p.idle[count-1], p.idle[:count-1]
	}
	id.Sequence++
	return id
}

func (p *writerPool) releaseID(id kv.RequestID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, id)
}

// sendV2Txn is sendTxn for v2, which deduplicates writes. So a write whose node has failed is sent to another, for up
// to idleTimeout.
func (c *Client) sendV2Txn(ctx context.Context, txn *pb.TxnRequest) (*pb.TxnResponse, error) {
	request := &kv.Request{Op: etcdapi.DecodeTxn(txn)}
	if err := request.Validate(); err != nil {
		return nil, etcdapi.EncodeError(err)
	}
	if !request.IsWrite() {
		request.MaxReplyBytes = int64(getReplyLimit(ctx))
		return c.callV2Node(ctx, request)
	}
	request.ID = c.v2Writers.acquireID()
	request.OldestPending = request.ID.Sequence
	defer c.v2Writers.releaseID(request.ID)
	retryContext := c.getRetryContext()
	response, firstErr := c.callV2Node(ctx, request)
	if !isNodeFailure(firstErr) || errors.Is(firstErr, ErrNotSent) {
		return response, firstErr
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(retryContext, cancel)()
	for start := time.Now(); time.Since(start) < idleTimeout && ctx.Err() == nil; {
		response, err := c.callV2Node(ctx, request)
		if err == nil && response.Succeeded {
			return response, nil
		}
		// Any other answer may come from a cluster that has been seeded again, and lacks the first copy's reply.
		// A write's comparison of the epoch cannot succeed there.
		if !isNodeFailure(err) {
			break
		}
	}
	return nil, firstErr
}

// isNodeFailure is false if v2 has answered that it no longer knows the outcome.
func isNodeFailure(err error) bool {
	return status.Code(err) == codes.Unavailable && !errors.Is(err, rpctypes.ErrGRPCTimeout)
}

// callV2Node makes one attempt. It avoids a node that has failed until a probe succeeds.
func (c *Client) callV2Node(ctx context.Context, request *kv.Request) (response *pb.TxnResponse, err error) {
	err = c.callMember(ctx, func(ctx context.Context, selected *member) error {
		node := c.v2Nodes[selected.address]
		known := node.status.Load()
		if request.ID.Writer != 0 && request.Floor == 0 {
			request.Floor = known.Visible.Revision // It shows that the write follows those of every evicted writer.
		}
		result, err := node.service.Do(ctx, request)
		if errors.Is(err, kv.ErrUnavailable) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			selected.markFailed()
		}
		if errors.Is(err, wire.ErrNotConnected) {
			return ErrNotSent
		} else if err != nil {
			return etcdapi.EncodeError(err)
		}
		keyspace := known.Control.Link.Keyspace
		response = etcdapi.EncodeTxnResponse(result, uint64(keyspace), getV2Term(keyspace))
		return nil
	})
	return response, err
}
