package bench_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	_ "github.com/zorvanne/cutover/internal/cli" // The test cache must depend on all code in the binary.
	"github.com/zorvanne/cutover/internal/harness/bench"
	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/test/testsupport"
)

var binary string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "cutover-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	binary = filepath.Join(directory, "cutover")
	if output, err := exec.Command("go", "build", "-o", binary, "../../../cmd/cutover").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build the binary: %v\n%s", err, output))
	}
	m.Run()
}

// runCommand runs the binary and checks its exit code.
func runCommand(t *testing.T, expectedCode int, arguments ...string) string {
	t.Helper()
	testsupport.SkipIfShort(t)
	command := exec.CommandContext(t.Context(), binary, arguments...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedCode {
		t.Fatalf("cutover %v: %v, expected exit code %d\n%s", arguments, err, expectedCode, output)
	}
	return string(output)
}

// runBench runs a scenario, checks that it leaves no process or node data, and returns its report.
func runBench(t *testing.T, expectedCode int, scenarioPath string, arguments ...string) *bench.Report {
	t.Helper()
	directory := t.TempDir()
	reportPath, pagePath := filepath.Join(directory, "report.json"), filepath.Join(directory, "report.html")
	t.Log(runCommand(t, expectedCode,
		append([]string{
			"bench", "--scenario", scenarioPath, "--dir", directory, "--report", reportPath, "--html", pagePath,
		}, arguments...)...))
	expectNoProcess(t, directory)
	if _, err := os.Stat(filepath.Join(directory, "data")); err == nil {
		t.Error("the node data was not removed")
	}
	report, err := bench.LoadReport(reportPath)
	if err != nil {
		t.Fatal(err)
	}
	expected := []string{"<strong>failed</strong>"}
	if report.HasPassed() {
		expected = []string{"<strong>passed</strong>", `class="writer source"`, `class="area" d="M0 `}
	}
	page, err := os.ReadFile(pagePath)
	for _, fragment := range expected {
		if !bytes.Contains(page, []byte(fragment)) {
			t.Errorf("the HTML report lacks %q; error: %v", fragment, err)
		}
	}
	return report
}

func expectNoProcess(t *testing.T, directory string) {
	t.Helper()
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if commandLine, _ := os.ReadFile(path); bytes.Contains(commandLine, []byte(directory)) {
			t.Errorf("a process is still running: %q", commandLine)
		}
	}
}

func writeScenario(t *testing.T, stepsAndLimits string) string {
	t.Helper()
	const load = `
keyspaces: {state: {key_count: 100}}
groups:
  group_1:
    client_count: 4
    operations: [{type: put, keyspace: state, rate_per_s: 100}, {type: get, keyspace: state, rate_per_s: 100}]
    watches: [{keyspace: state, scope: prefix, watch_count: 4}]
`
	return writeFile(t, load+stepsAndLimits)
}

func writeFile(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// The first wait lets the timeline record the source as the writer. It spans several samples,
// because a pause of the machine makes one show that no node answers.
const migrationSteps = `steps:
  - {action: wait, duration_s: 3}
  - {action: seed, timeout_s: 60}
  - {action: cutover, target: all, timeout_s: 60}
  - {action: promote, timeout_s: 60}
  - {action: retire, timeout_s: 60}
  - {action: wait, duration_s: 0.5}
limits: {max_write_latency_ms: 60000}
`

func TestEveryFieldEndToEnd(t *testing.T) {
	report := runBench(t, 0, "testdata/every-field.yaml")
	if len(report.Steps) != 12 || len(report.Groups) != 4 || report.CompactionCount == 0 ||
		report.UnresolvedRevisionCount != 0 {
		t.Errorf("got %d steps, %d groups, %d compactions and %d unresolved revisions",
			len(report.Steps), len(report.Groups), report.CompactionCount, report.UnresolvedRevisionCount)
	}
	for _, group := range report.Groups {
		if group.Site == "site-2" && (group.WriteCount == 0 || group.ReadCount == 0 || group.WatchEventCount == 0) {
			t.Errorf("a group had no load: %+v", group)
		}
	}
	if len(report.Overloads) != 1 || report.Overloads[0].CompletedPerS[1] == 0 ||
		report.Roles["generator"].ProcessCount != 4 {
		t.Errorf("got overloads %+v and %+v, expected one overload and a generator for each group and site",
			report.Overloads, report.Roles["generator"])
	}
	if usage := report.Roles["source"]; usage.ProcessCount != 10 || usage.CPUSeconds <= 0 ||
		usage.PeakMemoryBytes <= 0 {
		t.Errorf("usage of the source nodes = %+v", usage)
	}
}

func TestStockEtcdClientsEndToEnd(t *testing.T) {
	t.Parallel()
	report := runBench(t, 0, writeScenario(t, `    client: etcd
    leases: [{keyspace: state, lease_count: 4, ttl_s: 30}]
`+migrationSteps))
	if group := report.Groups[0]; group.WriteCount == 0 || group.ReadCount == 0 || group.WatchEventCount == 0 {
		t.Errorf("the group had no load: %+v", group)
	}
}

func TestGatewaysCarryLibraryAndStockGroups(t *testing.T) {
	t.Parallel()
	report := runBench(t, 0, writeScenario(t, `  stock:
    client: etcd
    client_count: 4
    operations: [{type: put, keyspace: state, rate_per_s: 100}]
`+migrationSteps), "--gateways", "2", "--tls")
	// Each of the 300 requests a second takes at least two segments on each side of a gateway.
	if usage := report.Roles["gateway"]; usage.ProcessCount != 2 || usage.LoadCPUSeconds <= 0 ||
		report.Steps[0].PacketsPerS["gateway"] < 600 {
		t.Errorf("the gateways have usage %+v, and the packets a second are %v", usage, report.Steps[0].PacketsPerS)
	}
	if _, hasOwnRoute := report.ShedRequestCount["stock"]; !hasOwnRoute {
		t.Errorf("the routed groups are %v, expected one named stock", report.ShedRequestCount)
	}
}

func TestMigrationAndItsControlRun(t *testing.T) {
	// The wait lets a sample of the reverse mirror's lag start after the seed.
	path := writeScenario(t, strings.Replace(migrationSteps, "  - {action: retire",
		"  - {action: wait, duration_s: 4}\n  - {action: retire", 1))
	migration := runBench(t, 0, path)
	control := runBench(t, 0, path, "--control", "--match-report", filepath.Join(migration.Directory, "report.json"))
	if migration.MigrationDurationS == 0 || control.MigrationDurationS != 0 || control.WriteCount == 0 {
		t.Errorf("migration took %v s, and %v s in the control run, which has %d writes", migration.MigrationDurationS,
			control.MigrationDurationS, control.WriteCount)
	}
	if lag := migration.MirrorLags["target_to_source"]; lag.ChangeCount == 0 || lag.P99MS < 1 ||
		len(control.MirrorLags) != 0 {
		t.Errorf("the mirror lags are %+v, and %+v in the control run", migration.MirrorLags, control.MirrorLags)
	}
	// Each of the 200 requests a second takes at least two segments at each end, and only the long waits enclose
	// samples.
	before, after := migration.Steps[0].PacketsPerS, migration.Steps[4].PacketsPerS
	if min(before["source"], before["generator"], after["target"], after["bridge"]) < 200 ||
		after["orchestrator"] == 0 || len(migration.Hosts) != 1 {
		t.Errorf("packets a second are %v before the seed and %v in sync mode, on hosts %+v", before, after,
			migration.Hosts)
	}
	hasData := func(sample bench.MemorySample) bool { return sample.ResidentBytes > 0 && sample.DataBytes > 0 }
	if nodes := migration.Nodes; len(nodes) != 10 || !slices.ContainsFunc(nodes[0].Samples, hasData) {
		t.Errorf("the nodes' memory is %+v, expected 10 nodes and a sample with data", nodes)
	}
	for index, step := range control.Steps {
		if expected := migration.Steps[index].DurationS; step.Action != "wait" && step.DurationS < expected-0.001 {
			t.Errorf("control step %d took %v s, expected at least %v s", index, step.DurationS, expected)
		}
	}
}

func TestBrokenLimitsFailTheRun(t *testing.T) {
	for name, test := range map[string]struct {
		text          string
		expectedRules []history.Rule
	}{
		"limits": {`steps:
  - action: wait
    duration_s: 0.5
    events: [{action: kill, target: mirror, at_point: no.such.point, duration_s: 1}]
  - {action: pause, timeout_s: 60, events: [{action: kill, target: old_leader, offset_s: 0.1, duration_s: 3}]}
limits: {max_write_latency_ms: 0, max_leader_change_count: 0}
`, []history.Rule{history.RuleWriteLatency, "fault_point_reached", "max_leader_change_count"}},
		"timeout": {
			"steps: [{action: promote, timeout_s: 1.5}, {action: wait, duration_s: 600}]",
			[]history.Rule{history.RuleStepTimeout},
		},
		"unexpected success": {
			"steps: [{action: seed, timeout_s: 60, expect_refusal: true}]", []history.Rule{history.RuleStepTimeout},
		},
	} {
		t.Run(name, func(t *testing.T) {
			report := runBench(t, 1, writeScenario(t, test.text))
			if !report.InvariantsPassed || report.LimitsPassed {
				t.Errorf("invariants_passed = %v and limits_passed = %v", report.InvariantsPassed, report.LimitsPassed)
			}
			for _, rule := range test.expectedRules {
				if report.ViolationCounts[rule] == 0 {
					t.Errorf("no violation of %s in %v", rule, report.ViolationCounts)
				}
			}
		})
	}
}

func TestRemoteGeneratorsOnABackgroundTopology(t *testing.T) {
	testsupport.SkipIfShort(t)
	directory := t.TempDir()
	t.Cleanup(func() { _ = exec.Command(binary, "dev", "down", "--dir", directory).Run() })
	runCommand(t, 0, "dev", "up", "--dir", directory)
	runCommand(t, 0, "dev", "down", "--dir", directory)
	expectNoProcess(t, directory)
	for _, expected := range []string{"started 15 processes", "started 0 processes"} {
		if output := runCommand(t, 0, "dev", "up", "--dir", directory); !strings.Contains(output, expected) {
			t.Errorf("dev up printed %q, expected %q", output, expected)
		}
	}
	if output, expected := runCommand(t, 1, "dev", "up", "--dir", directory, "--sites", "2"),
		"holds a topology with --sites 1"; !strings.Contains(output, expected) {
		t.Errorf("dev up printed %q, expected %q", output, expected)
	}
	var endpoints map[string][]string
	data, _ := os.ReadFile(filepath.Join(directory, "endpoints.json"))
	if err := json.Unmarshal(data, &endpoints); err != nil || len(endpoints["source"]) != 5 ||
		len(endpoints["target"]) != 5 || endpoints["gateway"] == nil {
		t.Errorf("endpoints.json = %s: %v", data, err)
	}

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := listener.Addr().String()
	listener.Close()
	var generators []*exec.Cmd
	for range 2 {
		generator := exec.CommandContext(t.Context(), binary, "generator", "--connect", address)
		if err := generator.Start(); err != nil {
			t.Fatal(err)
		}
		generators = append(generators, generator)
	}
	scenarioPath, planPath := writeScenario(t, migrationSteps), filepath.Join(directory, "plan.yaml")
	report := runBench(t, 0, scenarioPath, "--plan", planPath, "--generators", "2", "--listen", address,
		"--clock-error", "1ms")
	if hosts := report.Steps[0].Hosts; len(hosts) != 2 || !strings.HasSuffix(hosts[1].Name, " 127.0.0.1") ||
		hosts[1].PacketsPerS == 0 || len(report.PacketsPerS) != 0 {
		t.Errorf("the hosts are %+v and the packets by role %v, "+
			"expected the harness's host, the generators' and no roles", hosts, report.PacketsPerS)
	}
	if manifest, err := os.ReadFile(filepath.Join(report.Directory, bench.HistoryDirectory, "manifest.json")); err !=
		nil || bytes.Contains(manifest, []byte("has_unknown_faults")) {
		t.Errorf("the manifest excuses every revision bump, or is unreadable: %v", err)
	}
	if report.WriteCount == 0 || slices.ContainsFunc(generators, func(generator *exec.Cmd) bool {
		return generator.Wait() != nil
	}) {
		t.Errorf("the run has %d writes, or a generator failed", report.WriteCount)
	}
}

func TestDemoScenarioIsValid(t *testing.T) {
	if demo, err := bench.LoadDemo(); err != nil || len(demo.GroupNames) != 4 {
		t.Errorf("LoadDemo returned %+v, %v", demo, err)
	}
	if demo, err := bench.LoadEtcdDemo(); err != nil || !demo.IsStockEtcd {
		t.Errorf("LoadEtcdDemo returned %+v, %v", demo, err)
	}
}
