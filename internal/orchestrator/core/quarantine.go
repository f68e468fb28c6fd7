package core

import (
	"fmt"
	"math"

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

// findLoss returns the released changes that the standby holds and the primary lacks.
func (f *siteFacts) findLoss() (replication.Loss, bool) {
	if f.primary.latest.Control.Configuration != f.configuration || !f.holdsCopy(f.primary, f.primary.latest) || f.isForeign(f.standby, f.standby.latest) {
		return replication.Loss{}, false
	}
	// The primary's status may be the older one, so its current branch counts as unbounded.
	primary := replication.History{Lineage: f.primary.latest.Control.Lineage, Position: replication.Position{Sequence: math.MaxUint64}}
	return f.standby.latest.GetCopy().FindLoss(primary)
}

// checkQuarantine fails while a seed would erase the only copy of a released change.
func (f *siteFacts) checkQuarantine() *refusal {
	loss, found := f.findLoss()
	if !found {
		return nil
	}
	revisions := getRevisionRange(loss)
	next := fmt.Sprintf("cutover recover --discard %s, which erases them; or %s, which continues from them and quarantines cluster %s",
		revisions, formatRecoverCommand(f.standby.Name), f.primary.Name)
	failed := refuseTemporarily(next, "cluster %s is quarantined: it holds the changes of revisions %s, which the primary %s lacks", f.standby.Name, revisions, f.primary.Name)
	failed.permanent = f.standby.getPhase() != replication.PhaseReady
	return failed
}

// checkQuarantineIsFinal ignores a fork until the standby is fenced, since statuses of different ages can suggest one.
func (f *siteFacts) checkQuarantineIsFinal() *refusal {
	if failed := f.checkQuarantine(); failed != nil && failed.permanent {
		return failed
	}
	return nil
}

// quarantineFork freezes a standby that holds released changes which the primary lacks.
func (t *tick) quarantineFork() {
	loss, found := t.findLoss()
	switch {
	case !found || t.needsAdoption() || !t.record.Applied || t.checkClusters() != nil:
	case t.standby.getPhase() == replication.PhaseReady:
		if t.measureCondition("fork", 0) >= reseedDelay {
			t.sendFence(t.standby)
		}
	case loss.Through.Revision > t.primary.latest.Position.Revision && t.configuration.Mode != replication.ModeSync && loss.Through.Revision < kv.Revision(t.now.UnixMicro()):
		// Clients that used the fork would refuse the primary, and its fencing tokens would be too low. A jump reaches the clock.
		t.decideTakeover(t.primary, fmt.Sprintf("cluster %s must jump past revision %d of the quarantined cluster %s", t.primary.Name, loss.Through.Revision, t.standby.Name))
	}
}

// runDiscard erases a quarantined standby if revisions are exactly those that only it holds.
func (t *tick) runDiscard(revisions RevisionRange) {
	loss, found := t.findLoss()
	switch failed := t.checkClusters(); {
	case failed != nil:
		t.blockTask(failed)
	case !found && t.record.Operation.TaskStarted:
		t.finishTask("revisions %s are discarded from cluster %s", revisions, t.standby.Name)
	case !found:
		t.blockTask(refusePermanently("cutover status", "cluster %s is not quarantined", t.standby.Name))
	case getRevisionRange(loss) != revisions || t.standby.getPhase() == replication.PhaseReady:
		t.blockTask(t.checkQuarantine())
	case !t.record.Operation.TaskStarted:
		t.startTask()
		t.decide(DecisionAdvance, "the operator discards revisions %s from cluster %s", revisions, t.standby.Name)
	default:
		t.executeCommand(&t.restartSenders[t.standby.role], 0, repeatInterval, t.standby, replication.Command{Discard: &loss.Through})
		t.reportActivity("erasing cluster %s", t.standby.Name)
	}
}
