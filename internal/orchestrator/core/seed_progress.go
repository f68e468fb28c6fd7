package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// seedStallTimeout ends a seed step whose standby makes no progress.
	seedStallTimeout = time.Minute
	// maxOverflowCount seeds past the retention limit end a seed step.
	maxOverflowCount = 3
)

// seedProgress is what a seed task has seen of its latest seed.
type seedProgress struct {
	id replication.SeedID
	// highWaterMark is the most bytes that were staged, so a copy that fails and starts again is no progress.
	highWaterMark uint64
	// sequence is the standby's when both clusters last reached each other. Without that, no mirrored change brings the
	// step's end closer.
	sequence      replication.Sequence
	hasOverflowed bool
	// overflowCount counts the task's seeds whose link broke at the retention limit.
	overflowCount int
}

// trackSeed returns the task's record of the primary's seed.
func (t *tick) trackSeed() *seedProgress {
	progress, link := &t.task.seed, t.primary.getLink()
	if link.SeedID > progress.id {
		*progress = seedProgress{id: link.SeedID, overflowCount: progress.overflowCount}
	}
	// Within one epoch nothing else breaks a working primary's link.
	if link.State == replication.LinkBroken && link.SeedID == t.record.Seed &&
		t.record.SeedEpoch == t.configuration.Epoch && t.checkPrimary() == nil && !progress.hasOverflowed {
		progress.hasOverflowed = true
		progress.overflowCount++
	}
	return progress
}

func (t *tick) endOverflowingSeed() {
	t.endOperation(OutcomeInterrupted,
		fmt.Sprintf("the writes during each of %d seeds exceeded what cluster %s retains: retention_bytes, which is "+
			"%s, and at most an eighth "+
			"of a node's memory; next: raise that limit or reduce the writes, then %s", maxOverflowCount,
			t.primary.Name,
			FormatBytes(t.primary.getLink().RetentionBytes), commandSeed))
}

func (t *tick) waitForSeed(failed *refusal) {
	seed := t.primary.getLink().SeedID
	var staged []int64
	var total int64
	for _, status := range t.standby.recent {
		if status.Staged.SeedID == seed {
			staged = append(staged, status.Staged.StagedBytes)
			total += status.Staged.StagedBytes
		}
	}
	progress := t.trackSeed()
	progress.highWaterMark = max(progress.highWaterMark, uint64(total))
	if t.checkContact() == nil {
		progress.sequence = t.standby.latest.Position.Sequence
	}
	if t.measureDuration(timerKey{kind: timerSeedProgress,
		value: progress.highWaterMark + uint64(progress.sequence)}) >= seedStallTimeout {
		t.endOperation(OutcomeInterrupted,
			fmt.Sprintf("seed %d made no progress for %s: %s%s; check that a bridge is running; next: %s",
				seed, seedStallTimeout, failed.reason, t.linkSender.describeError(), commandSeed))
		return
	}
	if t.checkClusters() != nil || t.hasCurrentCopy() {
		t.reportActivity("seeding: waiting because %s", failed.reason)
		return
	}
	t.reportActivity("seeding: the bridges are copying seed %d to cluster %s%s", seed, t.standby.Name,
		t.linkSender.describeError())
	// The seed completes when a quorum has it, so the slowest node of the fastest quorum counts.
	slices.Sort(staged)
	var done int64
	if index := len(staged) - t.standby.getQuorumSize(); index >= 0 {
		done = staged[index]
	}
	t.reportCount(done, max(done, t.primary.latest.DataBytes), UnitBytes)
}
