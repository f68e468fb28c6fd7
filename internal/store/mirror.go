package store

import (
	"context"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

const (
	maxBatchBytes = replication.PageBytes
	// The largest batch must fit in the log and in a message between peers, as must the largest chunk.
	_ = uint(consensus.MaxCommandBytes - replication.MaxPageBytes)
	// readChangesWait bounds a call without changes, so that its bridge moves to a new leader.
	readChangesWait = 100 * time.Millisecond
	// maxGapWait is how long a batch waits for the one before it.
	maxGapWait = time.Second
	// acknowledgeInterval is how often a node logs the other cluster's position.
	acknowledgeInterval = 100 * time.Millisecond
)

// ReadChanges implements replication.Endpoint.
func (n *Node) ReadChanges(
	ctx context.Context, request *replication.ReadChangesRequest,
) (*replication.ChangeBatch, error) {
	if err := n.checkRecovered(); err != nil {
		return nil, err
	}
	deadline := time.Now().Add(readChangesWait)
	if isAdmitted, err := n.waitForAdmission(ctx, request, deadline); err != nil {
		return nil, err
	} else if !isAdmitted {
		return n.current.Load().ReadChanges(request, 0)
	}
	for {
		produced := n.produced.subscribe()
		v, err := n.getRecoveredView()
		if err != nil {
			return nil, err
		}
		batch, err := serving.ReadChangePages(v.View, *request, maxBatchBytes)
		if err != nil || len(batch.Changes) > 0 || time.Now().After(deadline) {
			return batch, err
		}
		if err := wakeup.WaitForSignal(ctx, produced, time.Until(deadline)); err != nil {
			return nil, err
		}
	}
}

// waitForAdmission holds request until n.readers admits it, or returns false at deadline.
func (n *Node) waitForAdmission(
	ctx context.Context, request *replication.ReadChangesRequest, deadline time.Time,
) (bool, error) {
	for {
		now := time.Now()
		if isAdmitted := n.readers.admitReader(now, request.Bridge, n.health.getLag(now)); isAdmitted ||
			now.After(deadline) {
			return isAdmitted, nil
		}
		if err := wakeup.WaitForSignal(ctx, nil, heldReadInterval); err != nil {
			return false, err
		}
	}
}

// Acknowledge implements replication.Endpoint.
func (n *Node) Acknowledge(
	_ context.Context, acknowledgement *replication.Acknowledgement,
) (*replication.Empty, error) {
	n.updatePeer(func(peer *state.PeerState) { peer.RecordAcknowledgement(*acknowledgement) })
	return &replication.Empty{}, nil
}

func (n *Node) runAcknowledgements(ctx context.Context) {
	var logger serving.AcknowledgementLogger
	wakeup.RunEvery(ctx, acknowledgeInterval, func() {
		if acknowledgement := logger.GetAcknowledgementToLog(n.GetView(),
			n.raft.GetState().IsLeader); acknowledgement != nil {
			// A lost proposal is replaced by the next one.
			_ = n.raft.Propose(ctx, state.EncodeCommand(n.format, state.Command{Acknowledge: acknowledgement}))
		}
	})
}

// mirrorIntake orders the proposals of concurrent calls.
type mirrorIntake struct {
	mutex sync.Mutex
	serving.Intake
	// advanced fires after each proposal.
	advanced signal
}

// ApplyChanges implements replication.Endpoint.
func (n *Node) ApplyChanges(ctx context.Context, batch *replication.ChangeBatch) (*replication.Acknowledgement, error) {
	if err := n.checkRecovered(); err != nil {
		return nil, err
	}
	gapDeadline := time.Now().Add(maxGapWait)
	for {
		applied, advanced := n.visible.subscribe(), n.intake.advanced.subscribe()
		v, err := n.getRecoveredView()
		if err != nil {
			return nil, err
		}
		acknowledgement, err := v.GetAcknowledgement(batch.SeedID)
		if err != nil || serving.HoldsBatch(v.View, batch) {
			return acknowledgement, err
		}
		if n.raft.GetQuorumSpace().IsFull {
			// A standby cannot refuse a change, so it lags until it has freed space.
			if !wakeup.Sleep(ctx, spaceInterval) {
				return nil, ctx.Err()
			}
			gapDeadline = time.Now().Add(maxGapWait)
			continue
		}
		proposed, err := n.proposeChanges(ctx, v, batch)
		if err != nil {
			return nil, err
		}
		if proposed {
			advanced = nil
		} else if time.Now().After(gapDeadline) {
			return nil, kv.NewError(kv.CodeRefused, "batch starts at change %d, but cluster %s is at sequence %d",
				batch.Changes[0].Position.Sequence, v.Name, v.Position.Sequence)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-applied:
		case <-advanced:
		case <-n.raft.GetState().LeaderChanged:
		case <-time.After(serving.ReproposeDelay / 2):
		}
	}
}

// proposeChanges proposes what is new in batch. It returns false if an earlier batch is missing.
func (n *Node) proposeChanges(ctx context.Context, v *view, batch *replication.ChangeBatch) (bool, error) {
	intake := &n.intake
	intake.mutex.Lock()
	defer intake.mutex.Unlock()
	selected, hasGap, err := intake.SelectChanges(time.Now(), v.View, n.raft.GetState().Term, batch)
	if selected == nil {
		return !hasGap, err
	}
	if err := n.raft.Propose(ctx, state.EncodeCommand(n.format, state.Command{Mirror: selected})); err != nil {
		return false, err
	}
	intake.RecordProposal(selected)
	intake.advanced.fire()
	return true, nil
}
