package store

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/flow/upstream"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// A standby's node relays its clients' small writes in rounds. See journal/relayed-writes.md.
const (
	relayInterval  = time.Millisecond
	maxRelayRounds = 32
)

// relayedWrite is one write in a round. Its request may still be encoded after its caller has left.
type relayedWrite struct {
	request *kv.Request
	view    *view
	// call is nil until the write is sent, and abandonedCall once its caller has left.
	call atomic.Pointer[relayCall]
	// done is closed once response and err are set.
	done     chan struct{}
	response *kv.Response
	err      error
}

// relayCall is the writes of one group in one round. The primary admits each group separately, so no group waits for
// another.
type relayCall struct {
	ctx    context.Context
	cancel context.CancelFunc
	writes []*relayedWrite
	usage  replication.BatchUsage
	// holderCount counts the callers that wait, and the round until it has sent the call.
	holderCount atomic.Int32
}

var abandonedCall = &relayCall{}

func (c *relayCall) releaseHolder() {
	if c.holderCount.Add(-1) == 0 {
		c.cancel()
	}
}

// canRelayInBatch reports whether request fits a batch, and every party of v's link knows batches.
func canRelayInBatch(v *view, request *kv.Request) bool {
	var usage replication.BatchUsage
	return v.Control.GetFeatureVersion() >= version.Version4 && v.SharesStream(&v.Peer.Confirmation) &&
		usage.TryAdd(request)
}

// relayInBatch is forward for a request that satisfies canRelayInBatch.
func (n *Node) relayInBatch(ctx context.Context, v *view, request *kv.Request) (*kv.Response, error) {
	write := &relayedWrite{request: request, view: v, done: make(chan struct{})}
	round, _ := n.relayedWrites.join(write)
	select {
	case <-write.done:
		if write.response != nil {
			upstream.RecordReply(ctx, write.response.Result.GetSize())
		}
		return write.response, write.err
	case <-ctx.Done():
	case <-v.role.Done():
	}
	n.relayedWrites.leaveRound(round)
	if call := write.call.Swap(abandonedCall); call != nil {
		call.releaseHolder()
	}
	return nil, cmp.Or(ctx.Err(), errRoleChanged)
}

// relayRound sends writes. It returns with the first answer, so a group that the primary delays holds up no later
// round.
func (n *Node) relayRound(ctx context.Context, writes []*relayedWrite) (struct{}, error) {
	calls := groupIntoCalls(ctx, writes)
	if len(calls) == 0 {
		return struct{}{}, context.Canceled
	}
	outcomes := make(chan error, len(calls))
	for _, call := range calls {
		call.releaseHolder()
		n.relayCalls.Go(func() { outcomes <- n.sendRelayCall(call) })
	}
	return struct{}{}, <-outcomes
}

// groupIntoCalls assigns each write whose caller still waits to a call, and keeps their order within a group.
func groupIntoCalls(ctx context.Context, writes []*relayedWrite) (calls []*relayCall) {
	type callKey struct {
		role  context.Context
		group string
	}
	open := map[callKey]*relayCall{}
	for _, write := range writes {
		key := callKey{write.view.role, write.request.Group}
		call := open[key]
		if call == nil || !call.usage.TryAdd(write.request) {
			call = &relayCall{}
			call.ctx, call.cancel = context.WithCancel(ctx)
			call.holderCount.Store(1)
			call.usage.TryAdd(write.request)
			open[key] = call
		}
		call.holderCount.Add(1)
		if !write.call.CompareAndSwap(nil, call) {
			call.holderCount.Add(-1)
			if len(call.writes) == 0 {
				// Nothing else releases the context of a call that is never sent.
				call.cancel()
				delete(open, key)
			}
			continue
		}
		call.writes = append(call.writes, write)
		if len(call.writes) == 1 {
			calls = append(calls, call)
		}
	}
	return calls
}

// sendRelayCall answers each write of call, and returns the error of the call as a whole.
func (n *Node) sendRelayCall(call *relayCall) error {
	defer call.cancel()
	v := call.writes[0].view
	batch := &replication.WriteBatch{
		Epoch: v.Control.Configuration.Epoch, Keyspace: v.Control.Link.Keyspace,
		Writes: make([]*kv.Request, len(call.writes)),
	}
	for index, write := range call.writes {
		batch.Writes[index] = write.request
	}
	reply, err := callRelay(call.ctx, n, v, addressedRelay.ForwardWrites, batch)
	if err == nil && len(reply.Results) != len(call.writes) {
		err = kv.NewError(kv.CodeUnavailable, "a batch of %d writes was answered for %d", len(call.writes),
			len(reply.Results))
	}
	for index, write := range call.writes {
		switch {
		case err != nil:
			write.err = err
		case reply.Results[index].Error == nil:
			write.response = reply.Results[index].Response
		case reply.Results[index].Error.Code == kv.CodeUnavailable:
			// As after a call of its own that fails in this way.
			write.err = errRoleChanged
		default:
			write.err = reply.Results[index].Error
		}
		close(write.done)
	}
	return err
}
