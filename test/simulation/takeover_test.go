package simulation

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/test/simulation/virtual"
)

func TestTakeoverReusesNoUnmirroredRevision(t *testing.T) {
	runSequence(t, func(s *site) {
		s.requireSteps(core.ActionSeed)
		s.source.isolated, s.target.isolated = true, true
		s.RunFor(time.Second)
		s.source.commitWrites(3)
		s.RunFor(time.Second)
		s.replaceDisks(s.source, backup{})
		s.RunFor(15 * time.Second)
		s.orchestrator.submit(core.Step{Action: core.ActionRecover, Primary: s.target.Name, Destroyed: s.source.Name})
		for deadline := s.Now + progressTimeout; !s.target.committed.IsAuthoritative(); s.RunFor(virtual.Resolution) {
			if s.Now > deadline {
				failf("no progress: the target has not taken over after %v", progressTimeout)
			}
		}
		// These writes precede every client's read.
		s.target.commitWrites(3)
		s.RunFor(time.Second)
	})
}
