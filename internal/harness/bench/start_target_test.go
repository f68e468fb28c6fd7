package bench_test

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/harness/bench"
	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const startTargetStep = "  - {action: start_target, timeout_s: 60}\n"

func addStartTarget(steps string) string {
	return strings.Replace(steps, "  - {action: seed", startTargetStep+"  - {action: seed", 1)
}

func TestStartTargetWithTLSAndStockEtcdClients(t *testing.T) {
	report := runBench(t, 0, writeScenario(t, "    client: etcd\n"+addStartTarget(migrationSteps)), "--tls")
	startOffset := report.Steps[1].OffsetS
	for _, node := range report.Nodes {
		ranEarlier := slices.ContainsFunc(node.Samples, func(sample bench.MemorySample) bool {
			return sample.OffsetS < startOffset
		})
		if ranEarlier != strings.Contains(node.Name, "source") {
			t.Errorf("%s ran before start_target: %v", node.Name, ranEarlier)
		}
	}
}

func TestControlRunNeverStartsTheTarget(t *testing.T) {
	report := runBench(t, 0, writeScenario(t, `steps:
  - {action: wait, duration_s: 2}
  - {action: start_target, timeout_s: 1, events: [{action: kill, target: new_cluster, duration_s: 0.1}]}
`), "--control")
	if report.WriteCount == 0 || report.Roles[testbed.RoleSource] == nil || report.Roles[testbed.RoleTarget] != nil {
		t.Errorf("the run has %d writes and roles %v, expected writes and no target", report.WriteCount, report.Roles)
	}
}

// lineHandler receives each progress line.
type lineHandler func(line []byte)

func (handle lineHandler) Write(line []byte) (int, error) {
	handle(line)
	return len(line), nil
}

func TestStartTargetWaitsForTheOperatorOfAnExistingTopology(t *testing.T) {
	bed := testsite.Start(t, testbed.Config{Binary: binary, Groups: []string{"group_1"}, DefersTarget: true})
	runScenario := func(path string, onRequest func()) *bench.Report {
		load, err := scenario.Load(path)
		testsupport.RequireNoError(t, err)
		report, err := bench.Run(t.Context(), bench.Options{
			Scenario: load, Scale: 1, Binary: binary, Directory: filepath.Join(t.TempDir(), "run"), Plan: bed.Plan,
			Progress: lineHandler(func(line []byte) {
				t.Logf("%s", line)
				if bytes.Contains(line, []byte("start the target, the bridges and the orchestrators now")) {
					onRequest()
				}
			}),
		})
		testsupport.RequireNoError(t, err)
		return report
	}
	unattended := runScenario(writeFile(t,
		"groups: {group_1: {client_count: 1}}\nsteps: [{action: start_target, timeout_s: 0.5}]"), func() {})
	if unattended.ViolationCounts[history.RuleStepTimeout] != 1 || !unattended.InvariantsPassed {
		t.Errorf("without a target the violations are %v, expected one step timeout", unattended.Violations)
	}
	steps := "compaction_interval_s: 0.3\nsteps:\n  - {action: wait, duration_s: 1.5}\n" + startTargetStep +
		"  - {action: seed, timeout_s: 60}\n"
	if report := runScenario(writeScenario(t, steps), bed.StartDeferred); !report.HasPassed() ||
		report.Steps[0].WriteCount == 0 {
		t.Errorf("the violations are %v, with %d writes before start_target", report.Violations,
			report.Steps[0].WriteCount)
	}
}
