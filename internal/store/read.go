package store

import (
	"context"
	"errors"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

func (n *Node) read(ctx context.Context, request *kv.Request, senderEpoch replication.Epoch) (*kv.Response, error) {
	attempt := serving.Attempt{Request: request, SenderEpoch: senderEpoch}
	for {
		v := n.current.Load()
		step := attempt.BeginRead(v.View, request.Monotonic && n.raft.GetState().Recovering,
			n.health.canStandbyRead.Load())
		if response, err := n.runAttempt(ctx, v, &attempt, step); !errors.Is(err, errRoleChanged) {
			return response, err
		}
	}
}

// readVisible answers request at or after the visible position of v.
func (n *Node) readVisible(ctx context.Context, v *view, request *kv.Request) (*kv.Response, error) {
	if request.InspectLease == nil && request.ListLeases == nil {
		scan := longRead{ctx: ctx, slots: longReadSlots}
		defer scan.releaseSlot()
		return v.Read(request, scan.recordProgress)
	}
	if err := v.CheckLeaseReply(request); err != nil {
		return nil, err
	}
	// Leases have no history: read the latest state, and wait for its visibility.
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
	if err := n.waitUntilVisible(ctx,
		state.Result{Sequence: latest.Position.Sequence, Origin: v.Local.Origin}); err != nil {
		return nil, err
	}
	return response, nil
}
