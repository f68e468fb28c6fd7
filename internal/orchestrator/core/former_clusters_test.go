package core

import (
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
)

// findFormerSourceFence returns the fence that any site's FormerClusters yield for the source's present state.
func (s *simulation) findFormerSourceFence() *replication.Command {
	s.pollNodes(s.now, 0, true)
	for _, site := range s.state.Sites {
		for _, former := range site.FormerClusters {
			if former.Cluster.Equal(s.source.Cluster) {
				return s.state.FindFormerClusterFence(former, s.views[RoleSource])
			}
		}
	}
	return nil
}

// submitNextPlan submits actions with a plan that leads from the target to a third cluster, under the site name
// siteName.
func (s *simulation) submitNextPlan(siteName string, actions ...Action) {
	nextPlan := newTestPlan(1)
	planned := &nextPlan.Sites[0]
	planned.Name, planned.Source, planned.Target = siteName, planned.Target, s.newSpareCluster().Cluster
	planned.Target.Name = "third"
	for _, action := range actions {
		s.state, _ = s.state.Apply(Entry{
			Submission: &Submission{
				ID: OperationID(action), Plan: nextPlan, Sites: []string{siteName}, Step: Step{Action: action},
			},
		})
	}
}

func TestRetiredSourceIsFencedUnderTheNextPlan(t *testing.T) {
	for _, siteName := range []string{"site-1", "renamed"} {
		for _, actions := range [][]Action{{ActionSeed}, {ActionResume}, {ActionPause}, {ActionSeed, ActionCancel}} {
			s := newSimulation(t, 1)
			backup := s.source.control
			s.runSteps("run --retire")
			s.submitNextPlan(siteName, actions...)
			s.restoreLog(s.state)
			if fence := s.findFormerSourceFence(); fence != nil {
				t.Errorf("%s %v: the retired source gets %+v, expected no fence", siteName, actions, fence)
			}
			s.source.control = backup
			if fence := s.findFormerSourceFence(); fence == nil || fence.Fence.LaterEpoch != 4 {
				t.Errorf("%s %v: the restored source gets %+v, expected a fence for epoch 4", siteName, actions, fence)
			}
		}
	}
}

func TestReplacedSourceIsFencedDuringAMigration(t *testing.T) {
	s := newSimulation(t, 1)
	backup := s.source.control
	s.runSteps("run")
	replaced := newTestPlan(1)
	replaced.Sites[0].Source.Endpoints = s.newSpareCluster().Endpoints
	s.state, _ = s.state.Apply(Entry{
		Submission: &Submission{
			ID: "a", Plan: replaced, Sites: []string{s.Name}, Step: Step{Action: ActionResume}, ReplacePlan: true,
		},
	})
	s.source.control = backup
	if s.findFormerSourceFence() == nil {
		t.Error("the restored source gets no fence")
	}
}

func TestFormerClusterIsFencedOnlyWithProof(t *testing.T) {
	for name, modify := range map[string]func(*simulation){
		"another keyspace": func(s *simulation) { s.source.control.Link.Keyspace, s.source.instance = 8, 8 },
		"a later epoch":    func(s *simulation) { s.source.control.Configuration.Epoch = 9 },
		"the decided primary": func(s *simulation) {
			site := s.state.Sites[s.Name]
			site.Site.Target, site.Record.Keyspace = s.source.Cluster, s.source.control.Link.Keyspace
			site.Record.Transition.To = replication.Configuration{Epoch: 9, Primary: s.source.Name}
			s.state = s.state.replaceSite(site)
		},
	} {
		s := newSimulation(t, 1)
		backup := s.source.control
		s.runSteps("run --retire")
		s.submitNextPlan(s.Name, ActionResume)
		s.source.control = backup
		modify(s)
		if fence := s.findFormerSourceFence(); fence != nil {
			t.Errorf("%s gets %+v, expected no fence", name, fence)
		}
	}
}

func TestRefusedPlansAddNoFormerCluster(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run --retire")
	for _, site := range newTestPlan(3).Sites[1:] {
		mistyped, id := newTestPlan(1), OperationID(site.Name)
		mistyped.Sites[0].Source = site.Source
		s.state, _ = s.state.Apply(Entry{
			Submission: &Submission{ID: id, Plan: mistyped, Sites: []string{s.Name}, Step: Step{Action: ActionSeed}},
		})
		s.commitDecision(Decision{
			Term: s.state.Term, Site: s.Name, Version: s.state.Sites[s.Name].Version, Record: s.getRecord(),
			Outcome: OutcomeRefused,
		})
	}
	if actual := s.state.Sites[s.Name].FormerClusters; !slices.EqualFunc(actual, []*fakeCluster{s.source},
		func(former FormerCluster, expected *fakeCluster) bool {
			return former.Cluster.Equal(expected.Cluster)
		}) {
		t.Errorf("the former clusters are %+v, expected only the retired source", actual)
	}
}

func TestOnlyAFreshAnswerOfAnotherClusterSuspendsPolls(t *testing.T) {
	other := &replication.Status{Cluster: "third"}
	for name, test := range map[string]struct {
		view     NodeView
		expected bool
	}{
		"another cluster":    {NodeView{Address: "a:1", Status: other}, true},
		"another address":    {NodeView{Address: "b:1", Status: other}, false},
		"a stale answer":     {NodeView{Address: "a:1", Status: other, Age: maxStatusAge + 1}, false},
		"no answer":          {NodeView{Address: "a:1"}, false},
		"the former cluster": {NodeView{Address: "a:1", Status: &replication.Status{Cluster: "old"}}, false},
	} {
		if actual := (Observation{RoleTarget: {test.view}}).HasOtherClusterAt("a:1", "old"); actual != test.expected {
			t.Errorf("%s: HasOtherClusterAt is %t, expected %t", name, actual, test.expected)
		}
	}
}
