package core

import (
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestSeedWhoseCopiesKeepRestartingEnds(t *testing.T) {
	s := newSimulation(t, 1)
	s.linkDown = true
	s.target.modifyStatus = func(status *replication.Status) {
		status.Staged = replication.SeedProgress{SeedID: 1, StagedBytes: s.now.Unix() % 10}
	}
	s.expectOutcome(s.submitStep("seed"), OutcomeInterrupted, "no progress")
}

func TestSeedThatKeepsExceedingItsRetentionEnds(t *testing.T) {
	s := newSimulation(t, 1)
	s.target.modifyStatus = func(status *replication.Status) {
		if link := &s.source.control.Link; link.State == replication.LinkSeeding &&
			status.Control.Link.SeedID == link.SeedID {
			link.State = replication.LinkBroken
		}
	}
	s.expectOutcome(s.submitStep("seed"), OutcomeInterrupted, "retention_bytes")
}

func TestReseedCountsTheSpaceOfTheCopyThatItErases(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "cancel")
	s.target.freeDiskBytes = 1 << 20
	s.runFor(maxStatusAge)
	s.runSteps("seed")
}

func TestSeedWithoutAWayBackEndsUnderWrites(t *testing.T) {
	s := newSimulation(t, 1)
	s.target.modifyStatus = func(status *replication.Status) { status.PeerContactAge = 2 * maxContactAge }
	s.expectOutcome(s.submitStep("seed"), OutcomeInterrupted, "no progress", "the way back")
}
