//go:build faults

package matrix_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/harness/bench"
	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/test/testsupport"
)

// runLeaseScenario runs bench through the command prefix, and checks the invariants and the expiry delay.
func runLeaseScenario(t *testing.T, path, scale string, prefix ...string) *bench.Report {
	directory := t.TempDir()
	reportPath := filepath.Join(directory, "report.json")
	arguments := slices.Concat(prefix, []string{
		os.Args[0], "bench", "--scenario", path, "--scale", scale, "--dir", directory, "--report", reportPath,
	})
	output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput()
	t.Logf("%s\nerror: %v", output, err)
	report, err := bench.LoadReport(reportPath)
	testsupport.RequireNoError(t, err)
	if !report.InvariantsPassed || report.ViolationCounts[history.RuleLeaseExpiry] > 0 {
		t.Errorf("the violations are %v, expected none of an invariant or of the expiry delay", report.ViolationCounts)
	}
	return report
}

func TestLateRenewalsOfOneGroupDelayNoOtherGroupsFailover(t *testing.T) {
	if report := runLeaseScenario(t, filepath.Join(scenarioDirectory, "flow-late-renewals.yaml"),
		"0.05"); report.ExpiredLeaseCount == 0 {
		t.Error("no lease expired, so the run tested no failover")
	}
}

func TestSaturatedClientNetworkLosesNoLease(t *testing.T) {
	const ttlMS = 10_000
	if output, err := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--net", "tc", "qdisc", "add",
		"dev", "lo", "root", "htb").CombinedOutput(); err != nil {
		testsupport.SkipUnsupported(t, "this machine cannot limit the network of a new namespace: %v: %s", err, output)
	}
	// Only a saturation that ends within the TTL plus lease.MaxExpiryDelay is certain to lose no lease.
	scenario, err := os.ReadFile(filepath.Join(scenarioDirectory, "flow-saturated-network.yaml"))
	testsupport.RequireNoError(t, err)
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	testsupport.RequireNoError(t,
		os.WriteFile(path,
			[]byte(strings.NewReplacer("duration_s: 45", "duration_s: 25", "duration_s: 50",
				"duration_s: 30").Replace(string(scenario))), 0o600))
	if report := runLeaseScenario(t, path, "0.02", "unshare", "--map-root-user",
		"--net"); report.MaxWriteLatencyMS < ttlMS {
		t.Errorf("the longest write took %v ms, "+
			"expected a saturated network to delay one by more than the TTL of %d ms", report.MaxWriteLatencyMS, ttlMS)
	}
}
