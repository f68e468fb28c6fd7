package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestStandaloneOverrideRefusesAnEarlierPlan(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run --retire")
	control := &s.target.control
	control.Phase, control.LaterEpoch = replication.PhaseFenced, 7
	control.Configuration = replication.Configuration{Epoch: 6, Primary: "third", Mode: replication.ModeSync}
	s.pollNodes(s.now, 0, true)
	for _, cluster := range []*fakeCluster{s.source, s.target} {
		if _, err := s.overrideStandalone(cluster.Name, ""); err == nil ||
			!strings.Contains(err.Error(), "later migration") {
			t.Errorf("the override of cluster %s returned %v, expected a refusal that names the later migration",
				cluster.Name, err)
		}
	}
}

func TestEarlierInstanceIsReconciledOnlyAtTheSeededEndpoints(t *testing.T) {
	for _, hasOtherEndpoints := range []bool{false, true} {
		s := newSimulation(t, 1)
		s.runSteps("run")
		backup := *s.source
		backup.log = slices.Clone(backup.log)
		s.source.eraseDisks()
		s.source.instance++
		s.runUntil("the source is reattached", func() bool {
			return s.source.control.Configuration.Mode == replication.ModeSync
		})
		s.runFor(time.Second)
		*s.source, s.views = backup, Observation{}
		s.restoreLog(s.state)
		if hasOtherEndpoints {
			s.plan.Sites[0].Source.Endpoints = s.newSpareCluster().Endpoints
			s.submitStep("resume")
		}
		s.runFor(5 * time.Second)
		if isUnverified := s.getRecord().IsUnverified; isUnverified != hasOtherEndpoints {
			t.Errorf("with hasOtherEndpoints %t, IsUnverified is %t, expected the same", hasOtherEndpoints,
				isUnverified)
		}
	}
}

func TestStaleNodeDoesNotHideARestoredQuorum(t *testing.T) {
	for _, termIncrement := range []uint64{0, 3} {
		s := newSimulation(t, 1)
		backup := s.source.control
		s.runSteps("run --retire")
		stale := *s.getStatus(s.source, 4, s.now)
		stale.Leader, stale.ConnectedPeers, stale.Term = "", nil, stale.Term+termIncrement
		s.source.control, s.source.log = backup, nil
		s.source.modifyStatus = func(status *replication.Status) {
			if status.Node == stale.Node {
				*status = stale
			}
		}
		s.runFor(replication.StandaloneResumeDelay)
		if control := s.source.control; control.Phase != replication.PhaseFenced || control.LaterEpoch != 4 {
			t.Errorf("with termIncrement %d, the source is %s with later epoch %d, expected fenced with 4",
				termIncrement, control.Phase, control.LaterEpoch)
		}
	}
}

func TestRestartedOrchestratorFencesAnOverriddenAsyncPrimary(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.source.hidden, s.linkDown = true, true
	s.runFor(2 * time.Second)
	id := s.submitStep("recover --primary new --destroyed old")
	s.expectOutcome(id, OutcomeDone)
	s.source.hidden, s.target.hidden, s.views = false, true, Observation{}
	s.restoreLog(s.state)
	s.runFor(time.Second)
	if phase := s.source.control.Phase; phase != replication.PhaseFenced {
		t.Errorf("the source is %s, expected fenced", phase)
	}
}

func TestAbsentNodeDoesNotHideADiskStall(t *testing.T) {
	for _, isDown := range []bool{true, false} {
		s := startSyncModeWithSourceClients(t)
		stalledAt := s.now
		s.target.hung = true
		if isDown {
			s.target.deadNodeCount = 1
		}
		s.target.modifyStatus = func(status *replication.Status) {
			switch status.Node {
			case "n2", "n3":
				status.LogWriteAge = s.now.Sub(stalledAt)
			case "n4":
				status.Leader = ""
			}
		}
		s.runFor(5 * time.Second)
		s.expectTransitions("attach promote forced_rollback")
	}
}

func TestOverrideAcceptsASourceFromBeforeThePreviousRetire(t *testing.T) {
	s := newSimulation(t, 1)
	control := &s.source.control
	control.Configuration = replication.Configuration{Epoch: 3, Primary: s.source.Name, Mode: replication.ModeSync}
	control.Restart.ID, control.Link.State = 1, replication.LinkFollowing
	s.source.lastContact = s.now.Add(-time.Minute)
	control.Link.Members = []replication.Member{{Name: "other"}, {Name: s.source.Name}}
	for _, isLinkTarget := range []bool{true, false} {
		s.pollNodes(s.now, 0, true)
		if _, err := s.overrideStandalone(s.source.Name, "other"); (err == nil) != isLinkTarget {
			t.Errorf("with isLinkTarget %t, the override returned %v", isLinkTarget, err)
		}
		failed := newObservedSite(s.Site, s.plan.Settings, Record{}, s.views).checkReconciliation()
		if failed == nil || strings.Contains(failed.next, "recover --primary old") != isLinkTarget {
			t.Errorf("with isLinkTarget %t, checkReconciliation returned %+v, expected a refusal that names only an "+
				"accepted override", isLinkTarget, failed)
		}
		slices.Reverse(control.Link.Members)
	}
}

func TestStandaloneOverrideRefusesAnEarlierPlanWithReusedNames(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run --retire")
	control := &s.target.control
	control.Phase, control.LaterEpoch = replication.PhaseFenced, 7
	control.Configuration = replication.Configuration{Epoch: 6, Primary: s.source.Name, Mode: replication.ModeSync}
	s.pollNodes(s.now, 0, true)
	if _, err := s.overrideStandalone(s.target.Name, ""); err == nil ||
		!strings.Contains(err.Error(), "another migration") {
		t.Errorf("the override returned %v, expected a refusal that names the other migration", err)
	}
}

func TestOrchestratorThatRestartsDuringATakeoverFencesTheFormerPrimary(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.source.hidden, s.linkDown = true, true
	s.runFor(2 * time.Second)
	id := s.submitStep("recover --primary new --destroyed old")
	s.runUntil("the takeover is decided", func() bool {
		return s.getRecord().Transition.Kind == replication.Takeover && !s.getRecord().Applied
	})
	pending := s.state
	s.expectOutcome(id, OutcomeDone)
	s.source.hidden, s.target.hidden, s.views = false, true, Observation{}
	s.restoreLog(pending)
	s.runFor(time.Second)
	if phase := s.source.control.Phase; phase != replication.PhaseFenced {
		t.Errorf("the source is %s, expected fenced", phase)
	}
}

func TestNewLogDoesNotSuggestAnInitBesideARestoredTarget(t *testing.T) {
	s := newSimulation(t, 1)
	s.target.control = s.source.control
	s.source.eraseDisks()
	s.target.control.Configuration = replication.Configuration{Epoch: 101, Primary: s.target.Name}
	s.target.control.Restore.UnixMicroseconds = 1
	s.expectOutcome(s.submitStep("seed"), OutcomeRefused, "cluster new was restored", "as its source")
}

// A snapshot of stock etcd has no keyspace id, so its restore draws one.
func TestRestoreWithANewKeyspaceIsReconciledBesideAnEmptyCluster(t *testing.T) {
	for _, step := range []string{"seed", "run", "run --retire"} {
		for _, isTarget := range []bool{false, true} {
			s := newSimulation(t, 1)
			s.runSteps(step)
			restored, other, keyspace := s.source, s.target, s.getRecord().Keyspace+1
			if isTarget {
				restored, other = other, restored
			}
			restored.eraseDisks()
			restored.control = replication.Control{
				Phase:         replication.PhaseReady,
				Configuration: replication.Configuration{Epoch: 101, Primary: restored.Name},
				Link:          replication.Link{SeedID: 50, Keyspace: keyspace},
				Restore:       replication.RestoreRecord{UnixMicroseconds: 1},
			}
			other.down = true
			s.runFor(2 * time.Second)
			if s.getRecord().Keyspace == keyspace {
				t.Errorf("after %q, keyspace %d was reconciled while cluster %s may hold the site's", step, keyspace,
					other.Name)
			}
			other.eraseDisks()
			other.down = false
			s.runFor(2 * time.Second)
			if record := s.getRecord(); record.Keyspace != keyspace ||
				record.Transition.To != restored.control.Configuration {
				t.Errorf("after %q and a restore of cluster %s, the record has keyspace %d and %+v", step,
					restored.Name, record.Keyspace, record.Transition.To)
			} else if !isTarget {
				s.runSteps("run")
			}
		}
	}
}

// A directory of release v0.1.0 has no keyspace id, and gets a new one.
func TestFirstInstanceOfAReseededSourceIsFenced(t *testing.T) {
	s := newSimulation(t, 1)
	backup := *s.source
	s.runSteps("run")
	for range 2 {
		s.source.eraseDisks()
		s.source.instance++
		s.runUntil("the source is reattached", func() bool {
			return s.source.control.Configuration.Mode == replication.ModeSync
		})
		s.runFor(time.Second)
	}
	s.runSteps("retire")
	*s.source = backup
	s.source.control.Link.Keyspace = s.target.control.Link.Keyspace + 1
	s.runUntil("the source is fenced", func() bool { return s.source.control.Phase == replication.PhaseFenced })
}
