package core

import (
	"fmt"
	"math"
	"slices"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// RevisionRange names the revisions First to Last, inclusive.
type RevisionRange struct {
	First kv.Revision `json:"first"`
	Last  kv.Revision `json:"last"`
}

func (r RevisionRange) String() string { return fmt.Sprintf("%d-%d", r.First, r.Last) }

func getRevisionRange(loss replication.Loss) RevisionRange {
	first, last := loss.GetRevisions()
	return RevisionRange{first, last}
}

// findLoss returns the visible changes that the standby holds and the primary lacks.
func (f *observedSite) findLoss() (replication.Loss, bool) {
	return f.findLossAgainst(f.primary.latest)
}

func (f *observedSite) findLossAgainst(primary *replication.Status) (replication.Loss, bool) {
	// A standby that does not answer has the zero status, whose empty history matches no branch.
	if primary.Control.Configuration != f.configuration || !f.holdsCopy(f.primary, primary) ||
		f.isForeign(f.standby, f.standby.latest) || f.standby.latest.Position.Sequence == 0 {
		return replication.Loss{}, false
	}
	// The primary's status may be the older one, so its current branch counts as unbounded.
	history := primary.GetHistory()
	history.Position.Sequence = math.MaxUint64
	standby := *f.standby.latest
	standby.Control = *standby.Control.WithRecentLineage() // The standby's own check before a seed uses no more.
	return standby.GetCopy().FindLoss(history)
}

// isLossFinal reports whether no later status can withdraw a result of findLoss. A node that replays its log shows
// an earlier lineage, and a standby that is not fenced may be on a later branch than the primary's status.
func (f *observedSite) isLossFinal() bool {
	primary, standby := f.primary.latest, f.standby.latest
	return standby.Control.Phase != replication.PhaseReady && !primary.Recovering && !standby.Recovering &&
		f.getCompareCommand(f.primary, primary, standby) == nil
}

// checkQuarantine fails while a seed would erase the only copy of a visible change.
func (f *observedSite) checkQuarantine() *refusal {
	if !f.capabilities.TracksHistory {
		return f.checkStrayWrites()
	}
	loss, found := f.findLoss()
	if !found {
		return nil
	}
	revisions := getRevisionRange(loss)
	if !f.isLossFinal() {
		return refuseTemporarily(commandStatus, "the primary %s is not yet known to hold revisions %s of cluster %s",
			f.primary.Name, revisions, f.standby.Name)
	}
	next := fmt.Sprintf(
		"cutover recover --discard %s, which erases them; or %s, which continues from them and quarantines cluster %s",
		revisions, f.formatRecoverCommand(f.standby), f.primary.Name)
	return refusePermanently(next,
		"cluster %s is quarantined: it holds the changes of revisions %s, which the primary %s lacks", f.standby.Name,
		revisions, f.primary.Name)
}

// checkQuarantineIsFinal ignores a fork that statuses of different ages may only suggest.
func (f *observedSite) checkQuarantineIsFinal() *refusal {
	if failed := f.checkQuarantine(); failed != nil && failed.permanent {
		return failed
	}
	return nil
}

// quarantineFork freezes a standby that holds visible changes which the primary lacks.
func (t *tick) quarantineFork() {
	loss, found := t.findLoss()
	switch {
	case !found || t.needsReconciliation() || !t.record.Applied || t.checkClusters() != nil:
	case t.standby.getPhase() == replication.PhaseReady:
		if t.measureDuration(timerKey{kind: timerFork}) < reseedDelay {
			return
		}
		if primary := t.probeCluster(t.primary, t.record.Generation); primary != nil &&
			primary.GetCompareCommand(t.standby.latest) == nil {
			if _, isForked := t.findLossAgainst(primary); isForked {
				t.sendFence(t.standby)
			}
		}
	case loss.Through.Revision > t.primary.latest.Position.Revision && t.configuration.Mode != replication.ModeSync:
		// Clients that used the fork would refuse the primary, and its fencing tokens would be too low.
		t.decideTakeover(t.primary,
			fmt.Sprintf("cluster %s must bump its revision past %d of the quarantined cluster %s", t.primary.Name,
				loss.Through.Revision, t.standby.Name))
	}
}

// runDiscard erases a quarantined standby if revisions are exactly those that only it holds.
func (t *tick) runDiscard(revisions RevisionRange) {
	if !t.capabilities.TracksHistory {
		t.runStrayDiscard(revisions)
		return
	}
	loss, found := t.findLoss()
	switch failed := t.checkClusters(); {
	case failed != nil:
		t.blockTask(failed)
	case !found && (t.record.Operation.TaskStarted || t.hasDiscarded(revisions)):
		t.finishTask("revisions %s are discarded from cluster %s", revisions, t.standby.Name)
	case !found:
		t.blockTask(refusePermanently("cutover status", "cluster %s is not quarantined", t.standby.Name))
	case getRevisionRange(loss) != revisions || !t.isLossFinal():
		t.blockTask(t.checkQuarantine())
	case !t.record.Operation.TaskStarted:
		t.startTask()
		t.decide(DecisionAdvance, "the operator discards revisions %s from cluster %s", revisions, t.standby.Name)
	default:
		t.executeCommand(&t.restartSenders[t.standby.role], 0, repeatInterval, t.standby,
			replication.Command{Discard: &loss.Through})
		t.reportActivity("erasing cluster %s", t.standby.Name)
	}
}

func (t *tick) hasDiscarded(revisions RevisionRange) bool {
	return slices.ContainsFunc(t.durable.History, func(earlier Progress) bool {
		return earlier.Step.Discard == revisions && earlier.Outcome == OutcomeDone
	})
}
