package core

import (
	"cmp"
	"fmt"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
)

// A standby without plan.Capabilities.InstallsSeeds is restored by the operator, so only a step opens a seed.

const (
	commandSnapshot = "cutover snapshot FILE"
	// brokenLinkDelay covers several polls, because the statuses of the two clusters are not taken at one instant.
	brokenLinkDelay = 300 * time.Millisecond
	// maxHeldCompactionLag is the lag from which a nearly full primary gives up its standby.
	maxHeldCompactionLag = 30 * time.Second
)

// needsRestore reports whether the standby can follow only after the operator has restored it.
func (f *observedSite) needsRestore() bool {
	return !f.capabilities.InstallsSeeds && f.checkPrimary() == nil && !f.isRetired() &&
		f.primary.getLink().State != replication.LinkFollowing
}

// findInstruction returns what the open seed needs from the operator, or nil.
func (f *observedSite) findInstruction() *Instruction {
	link := f.primary.getLink()
	if f.capabilities.InstallsSeeds || link.State != replication.LinkSeeding || f.isSeedPending() ||
		f.checkPrimary() != nil || f.checkStandbyIsErasable() != nil && f.checkStandbyIsErasable().permanent {
		return nil
	}
	instruction := &Instruction{Cluster: f.standby.Name, Seed: link.SeedID,
		Revision: f.primary.latest.Adapter.SnapshotRevision}
	if instruction.Revision == 0 {
		instruction.Kind = InstructionSaveSnapshot
		instruction.Message = fmt.Sprintf("run %s, which saves the snapshot of seed %d and says how to restore "+
			"cluster %s", commandSnapshot, link.SeedID, f.standby.Name)
		return instruction
	}
	instruction.Kind = InstructionRestoreSnapshot
	if f.standby.Version != codec.Etcd {
		instruction.Message = fmt.Sprintf("with the bridges running, start every node of cluster %s with an empty "+
			"data directory, and run the cutover import that the snapshot of seed %d (revision %d) has printed; %d of "+
			"%d hold it", f.standby.Name, link.SeedID, instruction.Revision, f.countRestoredNodes(),
			len(f.standby.Endpoints))
		return instruction
	}
	instruction.Message = fmt.Sprintf("with the bridges running, restore the snapshot of seed %d (revision %d) "+
		"into an empty data directory for every node of cluster %s, and start them; %d of %d run from it",
		link.SeedID, instruction.Revision, f.standby.Name, f.countRestoredNodes(), len(f.standby.Endpoints))
	return instruction
}

func (f *observedSite) countRestoredNodes() int {
	return f.standby.countNodes(func(status *replication.Status) bool {
		return status.Staged.Complete && status.Staged.SeedID == f.primary.getLink().SeedID
	})
}

// checkStandbyIsErasable passes if the standby holds nothing of its own, or does not answer.
func (f *observedSite) checkStandbyIsErasable() *refusal {
	if f.standby == f.source && f.isForeign(f.source, f.source.latest) {
		return refusePermanently("check that the plan names the right source; only if its data is disposable, stop "+
			"its nodes",
			"cluster %s holds a keyspace of its own (%d keys)", f.source.Name, f.source.latest.KeyCount)
	}
	return cmp.Or(f.checkOwnership(), f.checkQuarantine())
}

// checkSnapshotSeed is checkSeed for a standby that need not run yet.
func (f *observedSite) checkSnapshotSeed() *refusal {
	if f.primary.isDatabaseNearlyFull() {
		return refuseTemporarily("compact, or raise the quota, then "+commandSeed,
			"%s, and a seed holds every compaction",
			f.primary.describeDatabaseSize())
	}
	return cmp.Or(f.checkIdentity(), f.checkPrimary(), f.checkStandbyIsErasable())
}

// checkLinkIsIntact fails while only the operator's seed can restore the standby.
func (f *observedSite) checkLinkIsIntact() *refusal {
	if f.primary.getLink().State != replication.LinkBroken || f.isSeedPending() || f.checkQuarantineIsFinal() != nil {
		return nil
	}
	next := cmp.Or(f.checkStandbyIsErasable(), &refusal{next: commandSeed}).next
	return refusePermanently(next, "cluster %s no longer follows, and must be restored from a new snapshot",
		f.standby.Name)
}

func (t *tick) runSnapshotSeed() {
	operation, link := t.record.Operation, t.primary.getLink()
	switch reason := t.findSeedReason(); {
	case t.checkPrimary() != nil:
		t.blockTask(t.checkPrimary())
	case t.isSeedPending():
		t.reportActivity("seeding: recording the leases of cluster %s%s", t.primary.Name, t.linkSender.describeError())
	case reason != "":
		if operation.TaskStarted && link.State == replication.LinkBroken && link.SeedID == t.record.Seed &&
			t.record.SeedEpoch == t.configuration.Epoch {
			t.setLastRecovery("seed %d was given up, because cluster %s could not follow it; check that a bridge runs "+
				"with this plan's migration id", link.SeedID, t.standby.Name)
		}
		if t.passesFirstInspection() {
			t.openSeed(reason)
		}
	case t.checkMirror() == nil:
		t.finishTask("cluster %s follows seed %d", t.standby.Name, link.SeedID)
	case link.State == replication.LinkSeeding && t.findInstruction() == nil:
		t.blockTask(t.checkStandbyIsErasable())
	case link.State == replication.LinkFollowing && t.standby.checkHealth() != nil:
		t.blockTask(refuseTemporarily("start its nodes; or, if their data is lost, "+commandSnapshot, "%s",
			t.standby.checkHealth().reason))
	case !operation.TaskStarted:
		t.startTask()
		t.decide(DecisionAdvance, "waiting for the link of seed %d", link.SeedID)
	case link.State == replication.LinkSeeding:
		t.output.Progress.Instruction = t.findInstruction()
		t.reportActivity("seeding: waiting for the operator: %s", t.output.Progress.Instruction.Message)
	default:
		t.waitForCatchUp()
	}
}

// passesFirstInspection keeps a seed without a preflight from beginning a migration that could never be verified.
func (t *tick) passesFirstInspection() bool {
	if operation := t.record.Operation; operation.Step.Action != ActionSeed || operation.TaskStarted ||
		!t.isStandalone() || t.checkSeed() != nil {
		return true
	}
	_, failed, isDone := t.inspectClusters(&t.task.inspection)
	switch {
	case !isDone:
		t.reportActivity("seeding: inspecting each node")
	case failed != nil:
		t.blockTask(failed)
	}
	return isDone && failed == nil
}

// getCatchUpTimeout is for how long a standby may stay at one revision. Before its first replay, a bridge may have to
// copy and scan a snapshot of the primary.
func (f *observedSite) getCatchUpTimeout() time.Duration {
	const minSnapshotBytesPerSecond = 10 << 20
	return seedStallTimeout + time.Duration(f.primary.latest.DataBytes/minSnapshotBytesPerSecond)*time.Second
}

func (t *tick) waitForCatchUp() {
	failed, position, timeout := t.checkMirror(), t.standby.latest.Position.Revision, t.getCatchUpTimeout()
	if t.measureDuration(timerKey{kind: timerSeedProgress, value: uint64(position)}) >= timeout {
		t.endOperation(OutcomeInterrupted,
			fmt.Sprintf("cluster %s has stayed at revision %d for %s: %s; check the bridges' logs; next: %s",
				t.standby.Name, position, timeout, failed.reason, commandSeed))
		return
	}
	t.reportActivity("seeding: cluster %s is %d revisions behind: %s", t.standby.Name, t.countUnacknowledgedRevisions(),
		failed.reason)
}

// maintainSnapshotLink starts the mirror to a restored standby, and gives up a standby that would harm the primary.
func (t *tick) maintainSnapshotLink() {
	if t.capabilities.InstallsSeeds || t.needsReconciliation() || t.isTransitionPending() || t.checkPrimary() != nil {
		return
	}
	link := *t.primary.getLink()
	isBroken := t.hasLasted(timerKey{kind: timerBrokenLink, value: uint64(link.SeedID)},
		link.State == replication.LinkBroken && t.standby.isHealthy(), brokenLinkDelay)
	// The primary compacts nothing that the standby lacks, so it would soon refuse writes.
	isFilling := t.primary.isDatabaseNearlyFull() && t.getLag() >= maxHeldCompactionLag
	switch {
	case t.configuration.Mode == replication.ModeSync:
		// A target that has not answered since then may be lost, and the source could still take over.
		if isBroken && t.source.getContactAge() < brokenLinkDelay {
			t.detachSource(fmt.Sprintf("cluster %s has a revision of its own, or one of cluster %s is too large to "+
				"replay; the bridges' logs say which", t.source.Name, t.target.Name))
		}
	case t.isSeedPending() || !t.primary.latest.Adapter.HoldsCompactions:
	case isBroken || isFilling:
		t.executeCommand(&t.linkSender, 0, repeatInterval, t.primary, replication.Command{CloseLink: link.SeedID})
	case link.State == replication.LinkSeeding && t.countRestoredNodes() == len(t.standby.Endpoints):
		command := replication.Command{CompleteSeed: &replication.SeedCommand{Configuration: t.configuration,
			Link: link}}
		t.executeCommand(&t.linkSender, 0, repeatInterval, t.primary, command)
	}
}

// checkStrayWrites is checkQuarantine for a standby that clients can write to directly.
func (f *observedSite) checkStrayWrites() *refusal {
	strays := f.standby.latest.Adapter.Strays
	switch revisions := (RevisionRange{strays.First, strays.Last}); {
	case f.isForeign(f.standby, f.standby.latest):
	case strays.First != 0:
		return refusePermanently(fmt.Sprintf("move any client of cluster %s to the gateways, copy what is needed "+
			"from it, and run cutover recover --discard %s", f.standby.Name, revisions),
			"cluster %s is quarantined: revisions %s hold writes that the primary %s may lack, which bypassed the "+
				"gateways or were never acknowledged (keys: %s)", f.standby.Name, revisions, f.primary.Name,
			cmp.Or(formatList(strays.Keys), "compacted"))
	case strays.IsIncomplete:
		return refuseTemporarily(commandStatus, "the last revisions of cluster %s have not been read yet",
			f.standby.Name)
	}
	return nil
}

// runStrayDiscard records that a restore may erase revisions, if they include the standby's stray ones.
// After a compaction another reader must count more of them as stray than this one, which has read them before.
func (t *tick) runStrayDiscard(revisions RevisionRange) {
	strays, isStarted := t.standby.latest.Adapter.Strays, t.record.Operation.TaskStarted
	seed := t.standby.getLink().SeedID
	switch failed := t.checkClusters(); {
	case failed != nil:
		t.blockTask(failed)
	case (isStarted || t.hasDiscarded(revisions)) && strays.Shared >= revisions.Last,
		isStarted && seed != t.record.Operation.DiscardedSeed:
		t.finishTask("revisions %s of cluster %s no longer block a seed or a retire", revisions, t.standby.Name)
	case isStarted:
		command := replication.Command{Discard: &replication.Position{Revision: revisions.Last}, DiscardedSeed: seed}
		t.executeCommand(&t.restartSenders[t.standby.role], 0, repeatInterval, t.standby, command)
		t.reportActivity("recording the discard%s", t.restartSenders[t.standby.role].describeError())
	case revisions.First <= strays.Shared || revisions.Last > t.standby.latest.Position.Revision:
		t.blockTask(cmp.Or(t.checkQuarantine(), refusePermanently("cutover status",
			"cluster %s does not hold revisions %s alone", t.standby.Name, revisions)))
	case strays.First == 0 && strays.IsIncomplete,
		strays.First != 0 && (revisions.First > strays.First || revisions.Last < strays.Last):
		t.blockTask(t.checkStandbyIsErasable())
	default:
		t.startTask()
		t.next.Operation.DiscardedSeed = seed
		t.decide(DecisionAdvance, "the operator discards revisions %s from cluster %s", revisions, t.standby.Name)
	}
}
