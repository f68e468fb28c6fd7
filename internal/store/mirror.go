package store

import (
	"context"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/wakeup"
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
func (n *Node) ReadChanges(ctx context.Context, request *replication.ReadChangesRequest) (*replication.ChangeBatch, error) {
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
		batch, err := readChangePages(n.current.Load().View, *request)
		if err != nil || len(batch.Changes) > 0 || time.Now().After(deadline) {
			return batch, err
		}
		if err := wakeup.WaitForSignal(ctx, produced, time.Until(deadline)); err != nil {
			return nil, err
		}
	}
}

// waitForAdmission holds request until n.readers admits it, or returns false at deadline.
func (n *Node) waitForAdmission(ctx context.Context, request *replication.ReadChangesRequest, deadline time.Time) (bool, error) {
	for {
		now := time.Now()
		if isAdmitted := n.readers.admitReader(now, request.Bridge, n.health.getLag(now)); isAdmitted || now.After(deadline) {
			return isAdmitted, nil
		}
		if err := wakeup.WaitForSignal(ctx, nil, heldReadInterval); err != nil {
			return false, err
		}
	}
}

// readChangePages returns the first batch that request asks for, with the others in its Following.
func readChangePages(v *state.View, request replication.ReadChangesRequest) (*replication.ChangeBatch, error) {
	if request.Bridge != "" && v.Position.Sequence > 0 {
		// A bridge that was held skips what the standby has, except the last change, whose acknowledgement it then repeats to every node.
		request.After = max(request.After, min(v.GetPeerPosition().Sequence, v.Position.Sequence-1))
	}
	first, err := v.ReadChanges(&request, maxBatchBytes)
	if err != nil {
		return nil, err
	}
	for last := first; len(last.Changes) > 0 && len(first.Following) < int(min(request.ExtraPageCount, replication.MaxExtraPageCount)); {
		request.After = last.Changes[len(last.Changes)-1].Position.Sequence
		if last, err = v.ReadChanges(&request, maxBatchBytes); err != nil {
			return nil, err
		}
		if len(last.Changes) > 0 {
			first.Following = append(first.Following, *last)
		}
	}
	return first, nil
}

// Acknowledge implements replication.Endpoint.
func (n *Node) Acknowledge(_ context.Context, acknowledgement *replication.Acknowledgement) (*replication.Empty, error) {
	n.updatePeer(func(peer *state.PeerState) { peer.RecordAcknowledgement(*acknowledgement) })
	return &replication.Empty{}, nil
}

// runAcknowledgements logs the other cluster's position, which ends the retention of changes up to it.
// In sync mode every node does: if the link is cut, only one may have heard of a write that it then
// acknowledged, and the others' watches must not wait for the recovery to show it.
func (n *Node) runAcknowledgements(ctx context.Context) {
	wakeup.RunEvery(ctx, acknowledgeInterval, func() {
		v := n.current.Load()
		if acknowledgement := v.GetPendingAcknowledgement(); acknowledgement != nil && (v.Local.Gated || n.raft.GetState().IsLeader) {
			// A lost proposal is replaced by the next one.
			_ = n.raft.Propose(ctx, state.EncodeCommand(n.format, state.Command{Acknowledge: acknowledgement}))
		}
	})
}

// mirrorIntake puts the batches of all bridges in order and proposes each change
// once. It is only an optimization: the state machine checks every change.
type mirrorIntake struct {
	mutex  sync.Mutex
	seedID replication.SeedID
	term   uint64
	// proposed is the last sequence proposed, and applied the last seen applied, at progressAt.
	proposed, applied replication.Sequence
	progressAt        time.Time
	advanced          signal
}

// ApplyChanges implements replication.Endpoint.
func (n *Node) ApplyChanges(ctx context.Context, batch *replication.ChangeBatch) (*replication.Acknowledgement, error) {
	if err := n.checkRecovered(); err != nil {
		return nil, err
	}
	gapDeadline := time.Now().Add(maxGapWait)
	for {
		applied, advanced := n.released.subscribe(), n.intake.advanced.subscribe()
		v := n.current.Load()
		acknowledgement, err := v.GetAcknowledgement(batch.SeedID)
		if err != nil || len(batch.Changes) == 0 || batch.Changes[len(batch.Changes)-1].Position.Sequence <= v.Position.Sequence {
			return acknowledgement, err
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
		case <-time.After(reproposeDelay / 2):
		}
	}
}

// proposeChanges proposes what is new in batch. It returns false if an earlier batch is missing.
func (n *Node) proposeChanges(ctx context.Context, v *view, batch *replication.ChangeBatch) (bool, error) {
	if v.Control.IsPrimary(v.Name) {
		return false, kv.NewError(kv.CodeRefused, "cluster %s is the primary at epoch %d and accepts no changes", v.Name, v.Control.Configuration.Epoch)
	}
	intake, term, now := &n.intake, n.raft.GetState().Term, time.Now()
	intake.mutex.Lock()
	defer intake.mutex.Unlock()
	position := v.Position.Sequence
	if position > intake.applied || position >= intake.proposed {
		intake.applied, intake.proposed, intake.progressAt = position, max(position, intake.proposed), now
	}
	if intake.seedID != batch.SeedID || intake.term != term || now.Sub(intake.progressAt) > reproposeDelay {
		intake.seedID, intake.term, intake.applied, intake.proposed, intake.progressAt = batch.SeedID, term, position, position, now
	}
	first := batch.Changes[0].Position.Sequence
	if first > intake.proposed+1 {
		return false, nil
	}
	proposedCount := intake.proposed + 1 - first
	if proposedCount >= replication.Sequence(len(batch.Changes)) {
		return true, nil
	}
	remainder := &replication.ChangeBatch{SeedID: batch.SeedID, Changes: batch.Changes[proposedCount:]}
	if err := n.raft.Propose(ctx, state.EncodeCommand(n.format, state.Command{Mirror: remainder})); err != nil {
		return false, err
	}
	intake.proposed += replication.Sequence(len(remainder.Changes))
	intake.advanced.fire()
	return true, nil
}
