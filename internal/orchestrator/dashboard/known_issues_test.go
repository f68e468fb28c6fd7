package dashboard

import (
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKnownIssueFleetCountsPausedAndBlockedSitesAsDone(t *testing.T) {
	for name, test := range map[string]struct {
		action        core.Action
		writesBlocked string
	}{"paused": {core.ActionPause, ""}, "blocked": {core.ActionRun, "the primary has no quorum"}} {
		t.Run(name, func(t *testing.T) {
			finished := core.Progress{Step: core.Step{Action: test.action}, Outcome: core.OutcomeDone}
			figures := summarizeFleet([]Site{{Status: &core.SiteStatus{
				WritesBlocked: test.writesBlocked, Orchestration: &core.Orchestration{Finished: &finished},
			}}})
			testsupport.ExpectFailure(t, "bug-dashboard-looks-too-healthy",
				slices.Contains(figures, Figure{Label: "done", Value: "1", Class: "good"}),
				"the site is in the green total")
		})
	}
}
