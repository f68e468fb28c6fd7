package core

import (
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
)

// A seed records both instances when it is decided, even that of a cluster which then stays empty.
func TestClusterThatNoSeedHasReachedIsNotFencedInItsNextUse(t *testing.T) {
	for role, prepare := range map[Role]func(*simulation){
		RoleTarget: func(s *simulation) {
			s.linkDown = true
			s.submitStep("seed")
			s.runUntil("a seed is decided", func() bool { return s.getRecord().Seed > 0 })
			s.runSteps("cancel")
		},
		RoleSource: func(s *simulation) {
			s.runSteps("run")
			s.source.eraseDisks()
			s.source.instance++
			s.runUntil("a seed is decided", func() bool {
				return s.getRecord().Instances[RoleSource] == s.source.instance
			})
		},
	} {
		s := newSimulation(t, 1)
		prepare(s)
		reused := s.getCluster(role)
		reused.control = replication.Control{
			Phase: replication.PhaseReady, Link: replication.Link{Keyspace: s.getRecord().Keyspace + 1},
			Configuration: replication.Configuration{Epoch: 1, Primary: reused.Name},
		}
		s.pollNodes(s.now, 0, true)
		output := NewMachine(s.Name, s.state.Term).Tick(Input{Now: s.now, State: s.state, Observation: s.views})
		for _, command := range output.Commands {
			if command.Execute != nil && command.Execute.Fence != nil {
				t.Errorf("with cluster %s in its next use the command is %+v, expected no fence", reused.Name, command)
			}
		}
		for _, former := range s.state.Sites[s.Name].listFormerClusters(SiteState{}) {
			if fence := (State{}).FindFormerClusterFence(former, s.views[role]); fence != nil {
				t.Errorf("outside the plan, cluster %s gets %+v, expected no fence", reused.Name, fence)
			}
		}
	}
}
