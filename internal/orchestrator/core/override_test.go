package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func (s *simulation) overrideStandalone(primary, destroyed kv.ClusterName) (*StandaloneTakeover, error) {
	return NewStandaloneTakeover(s.now, s.Site, s.views,
		Step{Action: ActionRecover, Primary: primary, Destroyed: destroyed})
}

// restart makes the cluster unverified, with the first length changes of its log.
func (c *fakeCluster) restart(length int) {
	c.log = slices.Clone(c.log[:length])
	position := replication.Position{Sequence: replication.Sequence(length), Revision: kv.Revision(length + 1)}
	c.control.Restart = replication.Restart{ID: 1, Position: position}
}

func TestOverrideBesideAnUnreachablePrimaryNeedsTheStatement(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.source.hidden = true
	s.target.modifyStatus = func(status *replication.Status) { status.PeerContactAge += time.Millisecond }
	s.runFor(2 * time.Second)
	const step = "recover --primary new --destroyed old"
	s.expectOutcome(s.submitStep("recover --primary new"), OutcomeRefused, "cannot be fenced", "cutover "+step)
	s.expectOutcome(s.submitStep("recover --primary new --destroyed other"), OutcomeRefused, "cutover "+step)
	s.expectOutcome(s.submitStep(step), OutcomeRefused, "cluster old is not destroyed: cluster new reaches it")
	s.source.hidden, s.source.deadNodeCount = false, 4
	s.expectOutcome(s.submitStep(step), OutcomeRefused, "is not destroyed: its node at")
	s.expectTransitions("attach")

	s.source.down = true
	s.runSteps(step)
	if ttl := s.getRecord().Transition.LongestTTL; ttl != replication.DefaultLongestTTL {
		t.Errorf("LongestTTL = %s, expected %s", ttl, replication.DefaultLongestTTL)
	}
	audit := s.state.Sites[s.Name].Audit
	if last := audit[len(audit)-2:]; last[0].Step != step ||
		!strings.Contains(last[1].Message, "cluster old is destroyed") {
		t.Errorf("the audit log ends with %+v, expected the statement in both records", last)
	}
}

func TestRunningOverrideKeepsItsStatements(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.source.down = true
	s.submitStep("recover --primary new")
	s.expectOutcome(s.submitStep("recover --primary new --destroyed old"), OutcomeRefused, "is still running")
}

func TestOverrideInvalidatesAPendingTakeoverOfTheOtherCluster(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.source.control.Phase, s.target.delaysTakeovers = replication.PhaseFenced, true
	s.runFor(time.Second)
	s.expectOutcome(s.submitStep("recover --primary new"), OutcomeInterrupted, "has not taken over yet")
	pending := s.getRecord().Transition
	s.runSteps("recover --primary old")
	if err := s.target.control.CheckTransition(s.target.Name, pending); err == nil {
		t.Errorf("the target accepts %+v after the takeover by the source", pending)
	}
}

func TestStandaloneOverrideNeedsAFenceOrAnUncontradictedStatement(t *testing.T) {
	for _, witness := range []string{"cluster old", "the gateway", ""} {
		s := newSimulation(t, 1)
		s.runSteps("run")
		s.frozen, s.target.hidden, s.linkDown, s.source.control.Restart.ID = true, true, witness != "cluster old", 1
		s.runFor(time.Second)
		s.pollNodes(s.now.Add(time.Millisecond), time.Second, true)
		s.views[RoleGateway] = []NodeView{{Status: &replication.Status{ReachesOnlyTarget: witness == "the gateway"}}}
		if _, err := s.overrideStandalone("old", ""); err == nil ||
			!strings.Contains(err.Error(), "--destroyed new --without-orchestrator") {
			t.Errorf("without a statement the override returned %v, expected it to name the command", err)
		}
		override, err := s.overrideStandalone("old", "new")
		if (err == nil) != (witness == "") ||
			err != nil && !strings.Contains(err.Error(), "is not destroyed: "+witness) {
			t.Errorf("with witness %q the override returned %v", witness, err)
		}
		if err == nil && override.Takeover.Transition.LongestTTL == 0 {
			t.Errorf("the takeover is %+v, expected a LongestTTL", override.Takeover.Transition)
		}
	}
}

func TestStandaloneOverrideFencesAnAnsweringCluster(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run")
	s.target.restart(len(s.target.log))
	s.pollNodes(s.now, 0, true)
	if _, err := s.overrideStandalone("new", "old"); err == nil || !strings.Contains(err.Error(), "it answers") {
		t.Errorf("a false statement returned %v, expected a refusal", err)
	}
	override, err := s.overrideStandalone("new", "")
	testsupport.RequireNoError(t, err)
	if override.CheckFenced(s.getStatus(s.source, 0, s.now)) == nil {
		t.Error("CheckFenced accepts a ready cluster")
	}
	testsupport.RequireNoError(t, s.getCluster(override.Other).executeCommand(override.Fence))
	testsupport.RequireNoError(t, override.CheckFenced(s.getStatus(s.source, 0, s.now)))
}

func TestOverrideWithAnEarlierPlanNeedsTheStatement(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run --retire")
	// A later migration has moved the site to a third cluster. Only the target, which is down, records that.
	s.target.down, s.views = true, Observation{}
	s.pollNodes(s.now, 0, true)
	if _, err := s.overrideStandalone("old", ""); err == nil || !strings.Contains(err.Error(), "may be the primary") {
		t.Errorf("the override returned %v, expected a refusal", err)
	}
}

func TestPrimaryBehindTheWatermarkWaitsForTheOperator(t *testing.T) {
	for name, test := range map[string]struct {
		step      string
		lostCount int
	}{"async": {"seed", 10}, "standalone": {"preflight", 10}, "intact": {"seed", 0}} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.runSteps(test.step)
			s.target.down = true
			s.runFor(2 * time.Second)
			s.source.down = true
			s.runFor(time.Second)
			s.restoreLog(s.state) // Only the log has the watermark now.
			s.source.restart(len(s.source.log) - test.lostCount)
			s.source.down, s.target.down = false, false
			s.target.eraseDisks()
			s.runFor(5 * time.Second)
			if isResumed := s.source.control.IsUsable(); isResumed != (test.lostCount == 0) {
				t.Fatalf("isResumed = %t after the loss of %d changes", isResumed, test.lostCount)
			}
			if test.lostCount == 0 {
				return
			}
			alerts := s.describeSite().Alerts
			if len(alerts) == 0 || !strings.Contains(alerts[0].Message, "lacks changes") ||
				!strings.Contains(alerts[0].Next, "--primary old,") {
				t.Errorf("the alerts are %+v, expected the loss and the override", alerts)
			}
			s.runSteps("recover --primary old")
			// The watermark is void, so the new history can restart.
			s.source.restart(len(s.source.log))
			s.runUntil("the source has resumed", s.source.control.IsUsable)
		})
	}
}

// A node of feature version 3 would log the takeover without its LongestTTL, and so grant locks at once.
func TestOverrideIsRefusedWhileANodeCannotDelayLocks(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.source.down, s.target.control.Phase = true, replication.PhaseFenced
	s.target.modifyStatus = func(status *replication.Status) {
		if status.Node == "n4" {
			status.BuildVersion = version.Version3
		}
	}
	s.runFor(2 * time.Second)
	const step, expected = "recover --primary new --destroyed old", "node n4 of cluster new cannot delay locks"
	s.expectOutcome(s.submitStep(step), OutcomeRefused, expected)
	if _, err := s.overrideStandalone("new", "old"); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the override without an orchestrator returned %v, expected %q", err, expected)
	}
	s.target.modifyStatus = nil
	s.runSteps(step)
}

func TestGatewayOfThePreviousLinkIsNoWitnessOfTheNextTarget(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("resume")
	s.target.down = true
	s.runFor(time.Second)
	for linkedTarget, isWitness := range map[kv.ClusterName]bool{"old": false, "new": true} {
		site := &replication.Control{}
		site.Link.Members = []replication.Member{{Name: "earlier"}, {Name: linkedTarget}}
		s.views[RoleGateway] = []NodeView{{Status: &replication.Status{ReachesOnlyTarget: true, Site: site}}}
		f := newObservedSite(s.Site, s.plan.Settings, s.getRecord(), s.views)
		if witness := f.findWitness(f.source, "new"); (witness != "") != isWitness {
			t.Errorf("with a link to cluster %s the witness is %q, expected one: %t", linkedTarget, witness, isWitness)
		}
	}
}
