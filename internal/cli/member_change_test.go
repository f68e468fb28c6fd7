package cli

import (
	"testing"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
)

func TestMemberNamesReplacePlanOnceNoEarlierAddressRemains(t *testing.T) {
	running := &core.Orchestration{Site: plan.Site{Source: plan.Cluster{Endpoints: []string{"n1:2379"}}}}
	for expected, actual := range map[string]string{
		"cutover resume":                formatResumeCommand(running, true, []string{"n1:2379", "n2:2379"}),
		"cutover resume --replace-plan": formatResumeCommand(running, true, []string{"n2:2379"}),
		"cutover resume (with --replace-plan if no earlier address remains)": formatResumeCommand(nil, false, nil),
	} {
		if actual != expected {
			t.Errorf("the command is %q, expected %q", actual, expected)
		}
	}
}
