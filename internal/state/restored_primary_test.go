package state_test

import (
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
)

func TestRestoredSyncPrimaryReleasesAndLogsNothing(t *testing.T) {
	s := newTestSite(t)
	s.promote()
	backup, released := s.target.Capture(), s.target.getView().GetVisible()
	for range 2 {
		s.target.requireApply(s.newPut("key", "lost"))
	}
	s.target.mirrorTo(s.source)
	s.target.loadImage(backup)
	s.target.peer = state.PeerState{}
	// The target is behind the source, at its sequence, and then ahead of it.
	for range 3 {
		s.target.requireApply(s.newPut("key", "new"))
		s.target.peer.RecordConfirmation(*s.source.getView().GetConfirmation())
		requireEqual(t, "the visible position", s.target.getView().GetVisible(), released)
		if pending := s.target.getView().GetPendingAcknowledgement(); pending != nil && pending.Position != released {
			t.Fatalf("the pending acknowledgement is %+v, expected none beyond %+v", pending, released)
		}
	}
}

func TestNodeThatStaysBehindTheAcknowledgementsStillReleases(t *testing.T) {
	s := newTestSite(t)
	s.promote()
	follower := &testCluster{t: t, name: "target"}
	follower.loadImage(s.target.Capture())
	var log []state.Command
	for index := range 10 {
		log = append(log, s.newPut("key", "value"))
		s.target.requireApply(log[index])
		s.target.mirrorTo(s.source)
		follower.peer.RecordConfirmation(*s.source.getView().GetConfirmation())
		follower.getView()
		const lagCount = 2
		if index < lagCount {
			continue
		}
		follower.requireApply(log[index-lagCount])
		if view := follower.getView(); view.Position.Sequence-view.GetVisible().Sequence > lagCount {
			t.Fatalf("the follower is at %+v and has exposed %+v, expected at most %d invisible changes",
				view.Position, view.GetVisible(), lagCount)
		}
	}
}

func TestAcknowledgementOfALostSeedDoesNotBlockTheFirst(t *testing.T) {
	for name, arrivesBeforeTheSeed := range map[string]bool{"before the seed": true, "during the seed": false} {
		t.Run(name, func(t *testing.T) {
			s := &testSite{
				t: t, epoch: 1,
				source: &testCluster{Machine: state.NewPrimary("source"), t: t, name: "source"},
				target: &testCluster{t: t, name: "target"},
			}
			s.transition(s.source, replication.Attach, s.source, replication.ModeAsync)
			hearLostTarget := func() {
				s.source.peer.RecordAcknowledgement(replication.Acknowledgement{
					SeedID: 3, Position: replication.Position{Sequence: 50, Revision: 40},
				})
				s.source.getView()
			}
			if arrivesBeforeTheSeed {
				hearLostTarget()
			}
			s.source.requireApply(state.Command{Control: &replication.Command{OpenLink: s.newSeedCommand(1)}})
			s.target.loadImage(s.source.getView().PinnedSeed)
			if !arrivesBeforeTheSeed {
				hearLostTarget()
			}
			s.source.mirrorTo(s.target)
			if pending := s.source.getView().GetPendingAcknowledgement(); pending == nil || pending.SeedID != 1 {
				t.Fatalf("the pending acknowledgement is %+v, expected one of seed 1", pending)
			}
		})
	}
}
