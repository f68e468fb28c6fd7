package core

import (
	"strings"
	"testing"

	"github.com/zorvanne/cutover/kv"
)

func TestOversizedStepArgumentIsRefused(t *testing.T) {
	argument := strings.Repeat("10.0.0.1,", 100_000)
	step := Step{Action: ActionRecover, Primary: kv.ClusterName(argument)}
	submission := Submission{ID: "id", Plan: newTestPlan(1), Sites: []string{"site-1"}, Step: step}
	if err := submission.Validate(); err == nil || !strings.Contains(err.Error(), "900000 bytes") {
		t.Errorf("%s gave %v, expected an error with the size", step.Action, err)
	}
}
