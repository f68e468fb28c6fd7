package serving

import (
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// ReproposeDelay is how long a proposal may make no progress before it counts as lost.
const ReproposeDelay = 300 * time.Millisecond

// ReadChangePages returns the first batch that request asks for, with the others in its Following.
func ReadChangePages(
	v *state.View, request replication.ReadChangesRequest, pageBytes int,
) (*replication.ChangeBatch, error) {
	if request.Bridge != "" && v.Position.Sequence > 0 {
		// A bridge that was held skips what the standby has, except the last change, whose acknowledgement it then
		// repeats to every node.
		request.After = max(request.After, min(v.GetPeerPosition().Sequence, v.Position.Sequence-1))
	}
	first, err := v.ReadChanges(&request, pageBytes)
	if err != nil {
		return nil, err
	}
	for last := first; len(last.Changes) > 0 &&
		len(first.Following) < int(min(request.ExtraPageCount, replication.MaxExtraPageCount)); {
		request.After = last.Changes[len(last.Changes)-1].Position.Sequence
		if last, err = v.ReadChanges(&request, pageBytes); err != nil {
			return nil, err
		}
		if len(last.Changes) > 0 {
			first.Following = append(first.Following, *last)
		}
	}
	return first, nil
}

// Intake puts the batches of all bridges in order, so that a standby's node proposes each change
// once. It is only an optimization: the state machine checks every change. The zero value is ready to use.
type Intake struct {
	seedID replication.SeedID
	term   uint64
	// proposed is the last sequence proposed, and applied the last seen applied, at progressAt.
	proposed, applied replication.Sequence
	progressAt        time.Time
}

// HoldsBatch reports whether v has applied all of batch, so that the node can acknowledge it.
func HoldsBatch(v *state.View, batch *replication.ChangeBatch) bool {
	return len(batch.Changes) == 0 || batch.Changes[len(batch.Changes)-1].Position.Sequence <= v.Position.Sequence
}

// SelectChanges returns the changes of batch that the node should propose in Raft's term, or nil if there are none.
// hasGap means that an earlier batch is missing. batch must not satisfy HoldsBatch.
func (i *Intake) SelectChanges(
	now time.Time, v *state.View, term uint64, batch *replication.ChangeBatch,
) (selected *replication.ChangeBatch, hasGap bool, err error) {
	if v.Control.IsPrimary(v.Name) {
		return nil, false, kv.NewError(kv.CodeRefused, "cluster %s is the primary at epoch %d and accepts no changes",
			v.Name, v.Control.Configuration.Epoch)
	}
	position := v.Position.Sequence
	if position > i.applied || position >= i.proposed {
		i.applied, i.proposed, i.progressAt = position, max(position, i.proposed), now
	}
	if i.seedID != batch.SeedID || i.term != term || now.Sub(i.progressAt) > ReproposeDelay {
		*i = Intake{seedID: batch.SeedID, term: term, proposed: position, applied: position, progressAt: now}
	}
	first := batch.Changes[0].Position.Sequence
	if first > i.proposed+1 {
		return nil, true, nil
	}
	if proposedCount := i.proposed + 1 - first; proposedCount < replication.Sequence(len(batch.Changes)) {
		selected = &replication.ChangeBatch{
			SeedID: batch.SeedID, Changes: batch.Changes[proposedCount:],
			Previous: batch.GetPrevious(int(proposedCount)), NextGap: batch.NextGap,
		}
	}
	return selected, false, nil
}

// RecordProposal notes that the result of the last SelectChanges has been proposed.
func (i *Intake) RecordProposal(selected *replication.ChangeBatch) {
	i.proposed += replication.Sequence(len(selected.Changes))
}

// maxUnloggedRoundCount is for how many rounds a follower in async mode leaves a pending acknowledgement to the leader.
const maxUnloggedRoundCount = 2

// AcknowledgementLogger decides, once per round, whether a node logs the other cluster's position. The zero value is
// ready to use.
type AcknowledgementLogger struct {
	// unloggedRoundCount counts the rounds with a pending acknowledgement in which the log stayed at logged.
	logged             replication.Position
	unloggedRoundCount int
}

// GetAcknowledgementToLog returns the other cluster's position if the node should log it, which ends the retention of
// changes up to it. In sync mode every node does: if the link is cut, only one may have heard of a write that it then
// acknowledged, and the others' watches must not wait for the recovery to show it. In async mode a follower does only
// if the leader, which the bridges may not reach, does not.
func (l *AcknowledgementLogger) GetAcknowledgementToLog(v *state.View, isLeader bool) *replication.Acknowledgement {
	pending := v.GetPendingAcknowledgement()
	l.unloggedRoundCount++
	if pending == nil || v.Local.Acknowledged != l.logged {
		*l = AcknowledgementLogger{logged: v.Local.Acknowledged}
	}
	if !v.Local.NeedsAcknowledgement && !isLeader && l.unloggedRoundCount <= maxUnloggedRoundCount {
		return nil
	}
	return pending
}
