package core

import (
	"slices"
	"testing"
	"time"
)

func TestRunningStepMovesTheGroupsOfAReplacedPlan(t *testing.T) {
	for _, step := range []string{"run", "move all"} {
		for _, groups := range [][]string{{"billing", "added"}, {"billing"}, {"added", "billing", "routing"}} {
			s := newSimulation(t, 1)
			s.runSteps("seed")
			id := s.submitStep(step)
			s.runUntil("the first group moves", func() bool { return s.getRoute("billing").MovingTo != "" })
			s.plan.Sites[0].Groups = groups
			s.runSteps("resume")
			s.expectOutcome(id, OutcomeDone, `"billing" is on new`)
			for _, group := range []string{"billing", "routing", "added"} {
				if actual, expected := s.getRoute(group).Home == s.target.Name,
					slices.Contains(groups, group); actual != expected {
					t.Errorf("%s with groups %v: group %s has moved: %t, expected %t", step, groups, group, actual,
						expected)
				}
			}
		}
	}
}

func TestGroupThatIsAddedAfterThePromoteMovesBeforeTheRetire(t *testing.T) {
	s := newSimulation(t, 1)
	groups := s.plan.Sites[0].Groups
	s.plan.Sites[0].Groups = groups[:1]
	id := s.submitStep("run --retire")
	s.runUntil("the promote is decided", func() bool { return len(s.listTransitions()) > 1 })
	s.plan.Sites[0].Groups = groups
	s.runSteps("resume")
	s.expectOutcome(id, OutcomeDone, `"routing" is on new; cluster old is retired`)
}

func TestSiteThatAReplacedPlanOmitsIsNotStarted(t *testing.T) {
	for keepsPlan, expected := range map[bool]Outcome{false: OutcomeInterrupted, true: OutcomeDone} {
		s := newSimulation(t, 2)
		sites, id := s.sites, s.submitStep("run")
		s.sites, s.plan.Sites, s.keepsPlan = sites[:1], s.plan.Sites[:1], keepsPlan
		s.runSteps("resume")
		s.sites = sites
		if progress := s.waitForOutcome("site-2", id); progress.Outcome != expected {
			t.Errorf("with keepsPlan %t the second site is %+v, expected %s", keepsPlan, progress, expected)
		}
	}
}

func TestAddedGroupsMoveInThePlansOrder(t *testing.T) {
	s := newSimulation(t, 1)
	id := s.submitStep("run")
	s.runUntil("the first group moves", func() bool { return s.getRoute("billing").MovingTo != "" })
	s.plan.Sites[0].Groups = []string{"billing", "second", "routing", "last"}
	s.runSteps("resume")
	s.expectOutcome(id, OutcomeDone, `"second" is on new; "routing" is on new; "last" is on new`)
}

func TestOmittedSiteHaltsNoLaterSite(t *testing.T) {
	s := newSimulation(t, 3)
	sites, id := s.sites, s.submitStep("run")
	s.sites, s.plan.Sites = []*fakeSite{sites[0], sites[2]}, slices.Delete(s.plan.Sites, 1, 2)
	s.runSteps("resume")
	if progress := s.waitForOutcome("site-3", id); progress.Outcome != OutcomeDone || s.getRecord().Operation != nil {
		t.Errorf("the third site is %+v, expected it to be done after the first", progress)
	}
}

func TestRunIsRefusedIfAQueuedSiteGainsAPredecessor(t *testing.T) {
	for name, indexes := range map[string][]int{"inserted": {0, 2}, "reordered": {0, 2, 1}} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 3)
			sites := s.sites
			s.sites = nil
			for _, index := range indexes {
				s.sites = append(s.sites, sites[index])
			}
			first := s.submitStep("run")
			s.sites = sites
			second := s.submitStep("run")
			for _, site := range []string{"site-1", "site-2", "site-3"} {
				if outcome := s.waitForOutcome(site, second).Outcome; outcome != OutcomeRefused {
					t.Errorf("%s: the second run is %s, expected refused", site, outcome)
				}
			}
			if outcome := s.waitForOutcome("site-3", first).Outcome; outcome != OutcomeDone {
				t.Errorf("the first run is %s, expected done", outcome)
			}
		})
	}
}

func TestRunIsRefusedUnlessEachPredecessorRunsOrHasFinishedTheQueuedStep(t *testing.T) {
	for _, isPromoted := range []bool{true, false} {
		s := newSimulation(t, 3)
		sites := s.sites
		if isPromoted {
			s.sites = sites[1:2]
			s.waitForOutcome("site-2", s.submitStep("run"))
			s.sites = []*fakeSite{sites[0], sites[2]}
			s.submitStep("run")
		} else {
			s.submitStep("run")
			s.sites = sites[1:2]
			s.submitStep("rollback all")
		}
		s.sites = sites
		s.expectOutcome(s.submitStep("run"), OutcomeRefused, "does not wait for site site-2")
	}
}

func TestRepeatedRunFollowsAfterAFinishedSiteHasForgottenIt(t *testing.T) {
	s := newSimulation(t, 3)
	s.runSteps("run")
	s.runFor(time.Second)
	if queued := s.state.Sites["site-3"].Record.Operation; !slices.Equal(queued.listPredecessors(),
		[]string{"site-2"}) {
		t.Fatalf("the third site's operation is %+v, expected it to wait only for the second", queued)
	}
	for range maxHistoryCount {
		s.submitStep("resume")
	}
	if progress := s.waitForOutcome("site-3", s.submitStep("run")); progress.Outcome != OutcomeDone {
		t.Errorf("the third site is %+v, expected done", progress)
	}
}
