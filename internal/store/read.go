package store

import (
	"context"
	"errors"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/wakeup"
	"github.com/zorvanne/cutover/kv"
)

// maxStandbyReadWait is how long a read waits for the mirror before it is forwarded instead. A forwarded
// read costs about three local ones, so forwarding makes a lag worse if CPU is its cause; see journal/overload.md.
const maxStandbyReadWait = 75 * time.Millisecond

// errNotCurrent means that this cluster's copy cannot answer a linearizable read now.
var errNotCurrent = errors.New("this copy is not current")

func (n *Node) read(ctx context.Context, request *kv.Request, senderEpoch replication.Epoch) (*kv.Response, error) {
	for {
		v := n.current.Load()
		usable := v.IsReady() && !v.IsSuperseded()
		var response *kv.Response
		err := errNotCurrent
		if usable && request.Monotonic && v.GetReleased().Revision >= request.Floor && !n.raft.GetState().Recovering {
			response, err = n.readReleased(ctx, v, request)
		} else if usable && !v.IsPrimary() && senderEpoch == localOrigin && n.health.canStandbyRead.Load() {
			response, err = n.readLinearizably(ctx, v, request)
		}
		if errors.Is(err, errNotCurrent) {
			response, err = n.routeRequest(ctx, v, request, senderEpoch, n.readLinearizably)
		}
		if errors.Is(err, errNotCurrent) {
			// A sync primary whose standby has stopped following: a transition will end this.
			if err = wakeup.WaitForSignal(ctx, v.role.Done(), refusalRetryDelay); err == nil {
				continue
			}
		}
		if !errors.Is(err, errRoleChanged) {
			return response, err
		}
	}
}

// readLinearizably answers request from this node's copy, on either cluster.
func (n *Node) readLinearizably(ctx context.Context, v *view, request *kv.Request) (*kv.Response, error) {
	if v.IsAuthoritative() {
		if err := n.raft.ReadBarrier(ctx); err != nil {
			return nil, err
		}
		if v = n.current.Load(); !v.IsAuthoritative() {
			return nil, errRoleChanged
		}
		if request.Floor > v.Position.Revision {
			return nil, state.NewFloorError(v.Name, request.Floor, v.Position.Revision)
		}
		return n.readReleased(ctx, v, request)
	}
	sequence, err := n.getReadSequence(ctx, v)
	if err != nil {
		return nil, err
	}
	if v, err = n.waitForSequence(ctx, v, sequence); err != nil {
		return nil, err
	}
	if request.Floor > v.GetReleased().Revision {
		return nil, errNotCurrent
	}
	return n.readReleased(ctx, v, request)
}

// getReadSequence asks both clusters, in parallel, how much a read must see.
func (n *Node) getReadSequence(ctx context.Context, v *view) (replication.Sequence, error) {
	round, _ := n.confirmations.join()
	passedBarrier := v.Control.Configuration.Mode == replication.ModeSync
	if passedBarrier {
		if err := n.raft.ReadBarrier(ctx); err != nil {
			return 0, err
		}
	}
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-v.role.Done():
		return 0, errRoleChanged
	case <-round.done:
	}
	if round.err != nil {
		return 0, errNotCurrent
	}
	if !passedBarrier && !v.IsSoleAuthority(round.result) {
		if err := n.raft.ReadBarrier(ctx); err != nil {
			return 0, err
		}
	}
	latest := n.current.Load()
	if latest.role != v.role {
		return 0, errRoleChanged
	}
	sequence, usable := latest.GetReadSequence(round.result)
	if !usable {
		return 0, errNotCurrent
	}
	return sequence, nil
}

// waitForSequence returns a view with the role of v in which sequence is released.
func (n *Node) waitForSequence(ctx context.Context, v *view, sequence replication.Sequence) (*view, error) {
	if latest := n.current.Load(); latest.role == v.role && latest.GetReleased().Sequence >= sequence {
		return latest, nil
	}
	deadline := time.Now().Add(maxStandbyReadWait)
	for {
		released := n.releases.subscribe(sequence)
		latest := n.current.Load()
		switch {
		case latest.role != v.role:
			return nil, errRoleChanged
		case latest.GetReleased().Sequence >= sequence:
			return latest, nil
		case v.IsPrimary():
			deadline = time.Now().Add(time.Hour) // A primary has nowhere to forward the read to.
		case time.Now().After(deadline):
			return nil, errNotCurrent
		}
		if err := wakeup.WaitForSignal(ctx, released, time.Until(deadline)); err != nil {
			return nil, err
		}
	}
}

// readReleased answers request at or after the released position of v.
func (n *Node) readReleased(ctx context.Context, v *view, request *kv.Request) (*kv.Response, error) {
	if request.InspectLease == nil && request.ListLeases == nil {
		return v.Read(request)
	}
	if err := v.CheckLeaseReply(request); err != nil {
		return nil, err
	}
	// Leases have no history: read the latest state, and wait for its release.
	response := &kv.Response{}
	n.mutex.Lock()
	latest := n.current.Load()
	if request.InspectLease != nil {
		response.Leases = []kv.Lease{n.machine.InspectLease(request.InspectLease)}
		n.mutex.Unlock()
	} else {
		listLeases := n.machine.CaptureLeases()
		n.mutex.Unlock()
		response.Leases = listLeases()
	}
	response.Revision = latest.Position.Revision
	if err := n.waitUntilReleased(ctx, state.Result{Sequence: latest.Position.Sequence, Origin: v.Local.Origin}); err != nil {
		return nil, err
	}
	return response, nil
}
