package cli

import (
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
)

func TestOnlyAHaltedSiteIsReportedAsNotStarted(t *testing.T) {
	newStatus := func(running, finished *core.Progress) *orchestrator.Status {
		return &orchestrator.Status{
			Sites: []core.SiteStatus{
				{Name: "later", Orchestration: &core.Orchestration{Running: running, Finished: finished}},
			},
		}
	}
	refused, earlier := &core.Progress{ID: "failed", Outcome: core.OutcomeRefused},
		&core.Progress{ID: "earlier", Outcome: core.OutcomeRunning}
	for name, test := range map[string]struct {
		status   *orchestrator.Status
		isHalted bool
	}{
		"inactive": {&orchestrator.Status{}, true},
		"queued": {
			newStatus(&core.Progress{ID: "failed", Outcome: core.OutcomeRunning}, nil), true,
		},
		"refused":                     {newStatus(nil, refused), true},
		"follows a running step":      {newStatus(earlier, nil), false},
		"refused during another step": {newStatus(earlier, refused), false},
		"followed a finished step":    {newStatus(nil, &core.Progress{ID: "failed", Outcome: core.OutcomeDone}), false},
		"no status":                   {nil, false},
	} {
		lines := describeLaterSites([]plan.Site{{Name: "later"}}, "failed", test.status)
		if !strings.Contains(lines, ": later") || strings.Contains(lines, "not started") != test.isHalted {
			t.Errorf("%s: got %q with isHalted = %t", name, lines, test.isHalted)
		}
	}
}

func TestSiteQueuedBehindARunningSiteIsNotReportedAsNotStarted(t *testing.T) {
	status := &orchestrator.Status{Sites: []core.SiteStatus{
		{Name: "b", Orchestration: &core.Orchestration{
			Running: &core.Progress{ID: "earlier", Outcome: core.OutcomeRunning},
		}},
		{Name: "c", Orchestration: &core.Orchestration{
			Running: &core.Progress{ID: "failed", Outcome: core.OutcomeRunning},
		}},
	}}
	lines := describeLaterSites([]plan.Site{{Name: "b"}, {Name: "c"}}, "failed", status)
	if !strings.Contains(lines, "may continue: b, c") {
		t.Errorf("got %q, expected that sites b and c may continue", lines)
	}
}
