package route

import (
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKnownIssueOverloadAddsDials(t *testing.T) {
	for name, injectTrigger := range map[string]func(node *simulatedNode){
		"a renewal times out": func(node *simulatedNode) { node.isStuck = true },
		"one node is slower":  func(node *simulatedNode) { node.flow.ShouldLeave = true },
	} {
		t.Run(name, func(t *testing.T) {
			s := startOverloadedSimulation(t, 1, false)
			s.renewUntilAnswered()
			s.requireTrue(s.dialCount == 0, "%d dials before the trigger, expected none", s.dialCount)
			injectTrigger(s.getActiveNode())
			s.renewUntilAnswered()
			testsupport.ExpectFailure(t, "bug-overload-adds-dials-and-elections", s.dialCount > 0,
				"the client dials another node")
		})
	}
}
