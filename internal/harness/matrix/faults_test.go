//go:build faults

package matrix_test

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/bench"
	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/matrix"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/test/testsupport"
)

var matrixSeed = flag.Uint64("matrix-seed", 1, "seed that selects the generated cases")

// speedRules are left to "cutover matrix", because their outcome depends on the machine.
var speedRules = []history.Rule{
	history.RuleWriteLatency, history.RuleP99WriteLatency, history.RuleReadLatency, history.RuleStaleness,
	history.RuleFaultLatency,
}

const (
	faultDurationMS = 4000
	// maxStalledExpiryDelayMS is the expiry delay that no stall excuses: lease.MaxExpiryDelay, and the outage of one
	// fault.
	maxStalledExpiryDelayMS = 32_000
)

// isExpiryDelayedByStalls reports whether violation is of the expiry delay, and that is within its limit without the
// machine's stalls. The limit of split-ownership, which is about the failover of locks, holds in spite of stalls.
func isExpiryDelayedByStalls(
	t *testing.T, caseName string, report *bench.Report, violation history.Violation, stalls *testsupport.StallMeter,
) bool {
	if violation.Rule != history.RuleLeaseExpiry || caseName == "split-ownership" ||
		report.MaxLeaseExpiryDelayMS > maxStalledExpiryDelayMS {
		return false
	}
	data, err := os.ReadFile(filepath.Join(report.Directory, bench.HistoryDirectory, "manifest.json"))
	testsupport.RequireNoError(t, err)
	var manifest history.Manifest
	testsupport.RequireNoError(t, json.Unmarshal(data, &manifest))
	// An earlier stall can have caused a deferral.
	start := manifest.LoadStart.Add(time.Duration(violation.OffsetS*float64(time.Second)) - lease.MaxExpiryDelay)
	stalled := stalls.SumStalls(start, manifest.LoadEnd)
	t.Logf("%s, with %v of stalls", violation.Message, stalled)
	return report.MaxLeaseExpiryDelayMS-float64(stalled.Milliseconds()) <= *manifest.Limits.MaxLeaseExpiryDelayMS
}

func TestSeededPartOfTheMatrix(t *testing.T) {
	const scale, coresPerCase = 0.01, 5
	names := []string{
		"split-ownership", "retention-limit", "mirror-lag", "herd-unpaced", "herd-paced", "target-destroyed",
		"source-wiped", "source-restored", "site-restored", "matrix-001", "matrix-002", "matrix-003",
		"gateway-faults",
	}
	all, err := matrix.ListCases(scenarioDirectory, scale, *matrixSeed)
	testsupport.RequireNoError(t, err)
	var cases []matrix.Case
	for _, name := range names {
		cases = append(cases, all[slices.IndexFunc(all, func(c matrix.Case) bool { return c.Name == name })])
	}
	directory, err := bench.CreateDirectory("")
	testsupport.RequireNoError(t, err)
	t.Logf("a failure keeps its files in %s", directory)
	stalls := testsupport.StartStallMeter(t)
	results, err := matrix.Run(t.Context(), cases, matrix.Options{
		Binary: os.Args[0], Directory: directory, Scale: scale, Parallelism: max(1, runtime.GOMAXPROCS(0)/coresPerCase),
		Progress: t.Output(),
	})
	testsupport.RequireNoError(t, err)
	for _, result := range results {
		report, err := bench.LoadReport(filepath.Join(directory, result.Name, "report.json"))
		testsupport.RequireNoError(t, err)
		if !report.InvariantsPassed {
			t.Errorf("%s: %s", result.Name, result.Failure)
		}
		t.Logf("%s: %d leases expired, at most %v ms late", result.Name, report.ExpiredLeaseCount,
			report.MaxLeaseExpiryDelayMS)
		for _, violation := range report.Violations {
			if !slices.Contains(speedRules, violation.Rule) &&
				!isExpiryDelayedByStalls(t, result.Name, report, violation, stalls) {
				t.Errorf("%s: %s: %s", result.Name, violation.Rule, violation.Message)
			}
		}
		for _, fault := range result.Faults {
			if max(fault.WriteMS, fault.ReadMS) >= faultDurationMS {
				t.Errorf("%s: a request waited until the end of %+v", result.Name, fault)
			}
		}
	}
	if !t.Failed() {
		testsupport.RequireNoError(t, os.RemoveAll(directory))
	}
}
