package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// reseedDelay is how long the need for a seed must persist, since the
	// statuses of the two clusters are not taken at one instant.
	reseedDelay = time.Second
	// reattachDelay is how long the source must follow closely before the target depends on it again.
	reattachDelay = 2 * time.Second
	// reverifyDelay separates automatic verifications that could not run.
	reverifyDelay = 10 * time.Second
)

// maintainLink restores the standby without the operator: it seeds again,
// verifies the new copy and reattaches the source. It moves and promotes nothing.
func (t *tick) maintainLink() {
	if t.needsReconciliation() || t.isStandalone() || t.checkClusters() != nil {
		return
	}
	if reason := t.findReseedReason(); reason != "" {
		waited := t.measureDuration(timerKey{kind: timerSeedNeeded, value: uint64(t.primary.getLink().SeedID)})
		if waited >= reseedDelay && t.checkSeed() == nil {
			t.decideSeed(reason)
		}
		return
	}
	if t.checkMirror() != nil {
		return
	}
	if !t.isVerified() && !t.isMismatched() && !t.getActiveOperation().hasTask(taskVerify) {
		t.verifyAutomatically()
		return
	}
	if t.primary == t.target && t.record.Applied && !t.getActiveOperation().isAtTask(taskRetire) {
		t.maintainMode()
	}
}

// maintainMode keeps a promoted site with a working mirror in the mode that its plan selects.
// Every handover is to or from sync mode, so that a forced rollback can complete or undo it without loss.
func (t *tick) maintainMode() {
	// An unconfirmed plan detaches nothing, and a reconciled epoch is no Detach, so a failure has ended sync mode.
	hasLostSync := t.record.MayLackPlan && t.record.Transition.Kind == replication.Detach
	epoch, isAsyncPlanned := t.configuration.Epoch, t.settings.AsyncReverseMirror && !hasLostSync
	switch {
	case isAsyncPlanned && !t.getActiveOperation().isAtTask(taskReturnAuthority):
		// A plan that the log has lost may have selected sync mode.
		if !t.isDetached() && !t.record.MayLackPlan {
			t.decideTransition(replication.Detach, epoch, t.target, replication.ModeAsync,
				"the plan sets async_reverse_mirror")
		}
	case !t.isDetached() || !t.isVerified():
	case isAsyncPlanned:
		t.decideTransition(replication.Reattach, epoch, t.target, replication.ModeSync,
			"a rollback starts from sync mode")
	case t.measureDuration(timerKey{kind: timerSourceFollows}) >= reattachDelay:
		t.decideTransition(replication.Reattach, epoch, t.target, replication.ModeSync,
			fmt.Sprintf("cluster %s has followed with low lag for %s", t.source.Name, reattachDelay))
	}
}

func (t *tick) verifyAutomatically() {
	verdict := t.advanceVerification()
	switch {
	case verdict == nil:
	case verdict.compared:
		t.recordVerdict(verdict)
		if !verdict.passed {
			t.setLastRecovery("%s", verdict.message)
		}
	case t.measureDuration(timerKey{kind: timerFailedVerification}) >= reverifyDelay:
		t.verification = nil
	}
}

// checkReseed fails if the standby needs a seed that a gate keeps maintainLink from opening.
// Unhealthy clusters and a quarantine are reported by their own checks.
func (f *observedSite) checkReseed() *refusal {
	if !f.capabilities.InstallsSeeds {
		return f.checkLinkIsIntact()
	}
	// A status cannot see that the standby is rewound, but a quorum of older builds proves it.
	required := f.primary.latest.Control.FeatureVersion
	isOutdated := f.standby.countNodes(func(status *replication.Status) bool {
		return status.BuildVersion < required
	}) >= f.standby.getQuorumSize()
	if f.isStandalone() || f.checkClusters() != nil || f.checkQuarantine() != nil ||
		f.findReseedReason() == "" && !isOutdated {
		return nil
	}
	failed := f.checkSeed()
	if failed != nil {
		failed.reason = fmt.Sprintf("cluster %s needs a seed, but %s", f.standby.Name, failed.reason)
	}
	return failed
}

// findReseedReason says why the open link can no longer lead to a current copy, or returns "".
func (f *observedSite) findReseedReason() string {
	link := f.primary.getLink()
	hasSeed := f.standby.getLink().SeedID == link.SeedID
	isInstalled := hasSeed && f.standby.getPhase() == replication.PhaseReady
	switch {
	case !f.capabilities.InstallsSeeds, f.configuration.Mode != replication.ModeAsync, f.isSeedPending(),
		link.State == replication.LinkNone:
		return ""
	case link.State == replication.LinkBroken:
		return "the link is broken"
	case link.CheckMember(f.standby.Name, f.standby.getInstance()) != nil:
		return fmt.Sprintf("cluster %s has been replaced or emptied since seed %d was opened", f.standby.Name,
			link.SeedID)
	case f.standby.getLink().SeedID > link.SeedID, hasSeed && !isInstalled &&
		f.standby.getPhase() != replication.PhaseSeeding, link.State == replication.LinkFollowing && !isInstalled:
		return fmt.Sprintf("cluster %s is %s at seed %d, expected ready at seed %d", f.standby.Name,
			f.standby.getPhase(), f.standby.getLink().SeedID, link.SeedID)
	case f.standby.isRewound:
		return fmt.Sprintf("cluster %s is at sequence %d, but had acknowledged %d", f.standby.Name,
			f.standby.latest.Position.Sequence, f.primary.latest.Acknowledged.Sequence)
	case isInstalled:
		return ""
	}
	pinCount := f.primary.countNodes(func(status *replication.Status) bool { return status.PinnedSeed == link.SeedID })
	stagedCount := f.standby.countNodes(func(status *replication.Status) bool {
		return status.Staged.SeedID == link.SeedID && status.Staged.Complete
	})
	if pinCount == 0 && stagedCount < f.standby.getQuorumSize() {
		return fmt.Sprintf("no node of cluster %s still pins the image of seed %d", f.primary.Name, link.SeedID)
	}
	return ""
}

func (t *tick) decideSeed(reason string) {
	t.next.Seed = max(t.record.Seed, t.source.getLink().SeedID, t.target.getLink().SeedID) + 1
	if len(t.primary.latest.Control.Lineage) > 0 {
		// The primary has bumped its revision, so it and the log may both have forgotten a seed whose messages are
		// still on their way.
		t.next.Seed = max(t.next.Seed, replication.SeedID(t.now.UnixMilli()))
	}
	t.next.SeedEpoch = t.configuration.Epoch
	t.next.Instances = [2]replication.InstanceID{t.source.getInstance(), t.target.getInstance()}
	t.decide(DecisionSeed, "seed %d: %s", t.next.Seed, reason)
}

// findSeedReason says why the operator's seed step must open a new seed, or returns "".
func (f *observedSite) findSeedReason() string {
	link := f.primary.getLink()
	hasPlannedRelays := !slices.ContainsFunc(f.listMembers(), func(member replication.Member) bool {
		return !slices.Equal(member.Relays, link.GetMember(member.Name).Relays)
	})
	switch {
	case f.isSeedPending():
		return ""
	case f.isStandalone() || link.State == replication.LinkNone:
		return "no link is open"
	case link.State == replication.LinkBroken:
		return "the link is broken"
	case f.isMismatched():
		return "the verification found keys that differ"
	case f.capabilities.InstallsSeeds && !hasPlannedRelays && f.configuration.Mode == replication.ModeAsync:
		return "the plan names other bridges than the link"
	}
	return ""
}

// keepsCopy reports whether the standby has a current copy that the operator's seed step would not replace.
func (f *observedSite) keepsCopy() bool { return f.hasCurrentCopy() && f.findSeedReason() == "" }

// isSeedOpen reports whether the standby holds or is receiving a copy that no seed step would replace. Its memory and
// disk then include that copy.
func (f *observedSite) isSeedOpen() bool {
	return f.findSeedReason() == "" && (f.hasCurrentCopy() || f.primary.getLink().State == replication.LinkSeeding)
}

func (t *tick) runSeed() {
	if t.isRetired() {
		t.finishTask(retiredNote)
		return
	}
	if !t.capabilities.InstallsSeeds {
		t.runSnapshotSeed()
		return
	}
	if t.trackSeed().overflowCount >= maxOverflowCount {
		t.endOverflowingSeed()
		return
	}
	if reason := t.findSeedReason(); reason != "" || t.checkPrimary() != nil && !t.next.Operation.TaskStarted {
		t.openSeed(reason)
		return
	}
	failed := t.checkMirror()
	switch {
	case failed == nil:
		t.finishTask("cluster %s follows seed %d with %d keys", t.standby.Name, t.primary.getLink().SeedID,
			t.standby.latest.KeyCount)
	case t.checkClusters() == nil && t.checkQuarantine() != nil:
		t.blockTask(t.checkQuarantine())
	case t.next.Operation.TaskStarted:
		t.waitForSeed(failed)
	case t.checkClusters() != nil:
		t.blockTask(failed)
	default:
		t.startTask()
		t.decide(DecisionAdvance, "waiting for the link of seed %d", t.primary.getLink().SeedID)
	}
}

func (t *tick) openSeed(reason string) {
	failed := t.checkSeed()
	switch {
	case failed != nil:
		t.blockTask(failed)
	case t.configuration.Mode == replication.ModeSync:
		t.blockTask(refusePermanently("cutover rollback all", "%s, and a seed requires async mode, not sync", reason))
	case t.isStandalone():
		t.startTask()
		t.decideTransition(replication.Attach, t.configuration.Epoch, t.source, replication.ModeAsync, operatorReason)
	default:
		t.startTask()
		t.decideSeed(reason)
	}
}
