package core

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestRepeatedOverrideWithALongerTTLTakesOverAgain(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.source.down = true
	s.runFor(2 * time.Second)
	const step = "recover --primary new --destroyed old"
	s.runSteps(step, step)
	s.expectTransitions("attach takeover")
	s.runSteps(step+" --longest-ttl 10m0s", step+" --longest-ttl 10m0s", step)
	s.expectTransitions("attach takeover takeover")
	if ttl := s.getRecord().Transition.LongestTTL; ttl != 10*time.Minute {
		t.Errorf("LongestTTL = %s, expected 10m", ttl)
	}
}

func TestRepeatedStandaloneOverrideWithALongerTTLTakesOverAgain(t *testing.T) {
	s := newSimulation(t, 1)
	s.source.control.LockDelayTTL = time.Minute
	s.pollNodes(s.now, 0, true)
	for ttl, isRepeated := range map[time.Duration]bool{time.Second: false, time.Minute: false, time.Hour: true} {
		override, err := NewStandaloneTakeover(s.now, s.Site, s.views, Step{Primary: "old", LongestTTL: ttl})
		if err != nil || (override != nil) != isRepeated {
			t.Errorf("with a TTL of %s the override is %+v with error %v", ttl, override, err)
		}
	}
}

func TestOverrideIsRefusedUntilItStatesTheLongestLease(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.source.down = true
	s.target.modifyStatus = func(status *replication.Status) { status.LongestTTL = time.Hour }
	s.runFor(2 * time.Second)
	const step, effect = "recover --primary new --destroyed old --longest-ttl 1h0m0s", "refuses locks for 2h0m0s"
	if next := s.describeSite().Next; !strings.Contains(next, step) || !strings.Contains(next, effect) {
		t.Errorf("next is %q, expected %q and %q", next, step, effect)
	}
	s.expectOutcome(s.submitStep("recover --primary new --destroyed old"), OutcomeRefused, "a TTL of 1h0m0s", effect)
	s.runSteps(step)
}

func TestStatusNamesOnlyAStandaloneOverrideThatIsAccepted(t *testing.T) {
	for _, isPrimaryDown := range []bool{false, true} {
		s := newSimulation(t, 1)
		s.runSteps("seed")
		s.frozen, s.source.down = true, isPrimaryDown
		s.target.restart(len(s.target.log))
		s.runFor(2 * time.Second)
		s.pollNodes(s.now, 0, true)
		alerts := DescribeSite(s.Site, s.plan.Settings, s.views, OrchestratorView{}).Alerts
		if len(alerts) == 0 || strings.Contains(alerts[0].Next, "recover --primary new") != isPrimaryDown {
			t.Errorf("with isPrimaryDown = %t the alerts are %+v", isPrimaryDown, alerts)
		}
	}
}

func TestOverrideEndsAnUnfinishedRestoreOfTheOtherCluster(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.source.eraseDisks()
	s.source.control.Phase = replication.PhaseSeeding
	s.target.control.Phase = replication.PhaseFenced
	s.runFor(time.Second)
	if override, err := s.overrideStandalone("new", ""); err != nil || override.Fence == nil {
		t.Errorf("the standalone override is %+v with error %v, expected a command for the source", override, err)
	}
	s.submitStep("recover --primary new")
	s.runUntil("the takeover is decided", func() bool { return s.getRecord().Transition.Kind == replication.Takeover })
	if s.source.control.IsRestoring() {
		t.Error("the restore of the source can still be completed")
	}
}

func TestOverrideWaitsUntilTheClockHasPassedTheSiteEpoch(t *testing.T) {
	s := newSimulation(t, 1)
	s.now = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	s.runSteps("seed")
	ahead := replication.GetOverrideEpoch(s.now.Add(10*time.Second), 0, 0)
	s.source.down = true
	s.target.control.Phase = replication.PhaseFenced
	s.target.control.Configuration = replication.Configuration{Epoch: ahead, Primary: s.target.Name}
	s.configurations[ahead] = s.target.control.Configuration
	s.restoreLog(s.state)
	s.runFor(2 * time.Second)
	override, err := s.overrideStandalone("new", "old")
	testsupport.RequireNoError(t, err)
	checkEpoch := func(epoch replication.Epoch, sentAt time.Time) {
		if later := replication.GetOverrideEpoch(sentAt.Add(2*time.Second), 0, 0); epoch <= ahead || later <= epoch {
			t.Errorf("epoch %d follows %d, and an uninformed override 2 s later has %d", epoch, ahead, later)
		}
	}
	checkEpoch(override.Takeover.Transition.To.Epoch, s.now.Add(override.Delay))
	s.runSteps("recover --primary new --destroyed old")
	checkEpoch(s.getRecord().Transition.To.Epoch, s.now)
}
