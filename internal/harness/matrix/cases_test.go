package matrix_test

import (
	"reflect"
	"testing"

	"github.com/zorvanne/cutover/internal/harness/matrix"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/test/testsupport"
)

const scenarioDirectory = "../../../scenarios"

func TestCasesAreValidAndCoverEveryFaultOnEveryRoleInEveryPhase(t *testing.T) {
	cases, err := matrix.ListCases(scenarioDirectory, 0.25, 7)
	testsupport.RequireNoError(t, err)
	type cell struct {
		phase          matrix.Phase
		action, target string
		atPoint        bool
	}
	covered := map[cell]bool{}
	for _, c := range cases {
		parsed, err := scenario.Parse(c.Scenario)
		if err != nil {
			t.Fatalf("case %s: %v", c.Name, err)
		}
		for _, fault := range c.Faults {
			event := parsed.Steps[fault.StepIndex].Events[0]
			covered[cell{fault.Phase, string(event.Action), event.Target, event.AtPoint != ""}] = true
		}
	}
	for _, phase := range []matrix.Phase{"seed", "move", "promote", "sync", "rollback", "retire"} {
		for action, targets := range map[string][]string{
			"kill": {"one_gateway"}, "pause": {"one_gateway"}, "stop": {"one_gateway"},
			"partition": {"one_gateway", "gateway_link"},
		} {
			for _, target := range targets {
				if !covered[cell{phase, action, target, true}] || !covered[cell{phase, action, target, false}] {
					t.Errorf("%s of %s in phase %s is missing at a point or at a random time", action, target, phase)
				}
			}
		}
		for _, target := range []string{
			"old_leader", "old_follower", "new_leader", "new_follower", "mirror", "orchestrator",
		} {
			for _, action := range []string{"kill", "pause", "partition"} {
				if !covered[cell{phase, action, target, true}] || !covered[cell{phase, action, target, false}] {
					t.Errorf("%s of %s in phase %s is missing at a point or at a random time", action, target, phase)
				}
			}
			for _, action := range []string{"wipe", "restore_old_disk", "corrupt_disk"} {
				if target != "mirror" && !covered[cell{phase, action, target, false}] {
					t.Errorf("%s of %s in phase %s is missing", action, target, phase)
				}
			}
		}
	}
	repeated, err := matrix.ListCases(scenarioDirectory, 0.25, 7)
	testsupport.RequireNoError(t, err)
	if !reflect.DeepEqual(cases, repeated) {
		t.Error("one seed gave two different lists of cases")
	}
}

func TestEtcdCasesAreValidAndFailEachRoleInEachPhase(t *testing.T) {
	cases, err := matrix.ListEtcdCases(scenarioDirectory, 0.25, 7, false)
	testsupport.RequireNoError(t, err)
	covered := map[matrix.Fault]bool{}
	for _, c := range cases {
		if parsed, err := scenario.Parse(c.Scenario); err != nil || !parsed.IsStockEtcd {
			t.Fatalf("case %s is invalid or lacks stock_etcd: %v", c.Name, err)
		}
		for _, fault := range c.Faults {
			covered[fault.Fault] = true
		}
	}
	const phaseCount, roleCount, actionCount, loadFaultCount = 6, 5, 3, 7
	if expected := phaseCount * (roleCount*actionCount + 1 + loadFaultCount); len(covered) != expected {
		t.Errorf("the cases have %d distinct faults, expected %d", len(covered), expected)
	}
}
