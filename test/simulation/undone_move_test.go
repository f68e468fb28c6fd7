package simulation

import (
	"testing"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

func TestStepIsNotDoneAfterARestoreUndidOneOfItsMoves(t *testing.T) {
	for _, step := range []core.Step{{Action: core.ActionRun}, {Action: core.ActionMove, Group: "all"}} {
		runSequence(t, func(s *site) {
			s.plan.Pace.ClientsPerSecond = new(10)
			s.requireSteps(core.ActionSeed)
			targetBackup, sourceBackup := s.saveDisks(s.target), s.saveDisks(s.source)
			id := s.orchestrator.submit(step)
			s.runUntil("the second group was moving", func() bool {
				return s.source.committed.Control.Routes.Get(groupNames[1]).MovingTo != ""
			})
			s.replaceDisks(s.source, sourceBackup)
			s.replaceDisks(s.target, targetBackup)
			s.heal()
			var progress core.Progress
			s.runUntil("the step ended", func() bool {
				s.followAlerts()
				progress, _ = s.orchestrator.state.Sites[siteName].FindProgress(id)
				return progress.Outcome != core.OutcomeRunning
			})
			if route := s.source.committed.Control.Routes.Get(groupNames[0]); progress.Outcome == core.OutcomeDone &&
				route.Home != s.target.Name {
				failf("%q is done, but the route of its first group is %+v: %s", step, route, progress.Message)
			}
		})
	}
}
