package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator/dashboard"
)

const reportVersion = 1

// The rules that the harness checks itself. Each counts as a limit.
const (
	ruleRunCompleted  history.Rule = "run_completed"
	ruleLeaderChanges history.Rule = "max_leader_change_count"
	ruleFaultPoint    history.Rule = "fault_point_reached"
	ruleFinalScan     history.Rule = "final_scan_completed"
	ruleGatewayBypass history.Rule = "gateway_bypass"
	ruleHistoryFork   history.Rule = "history_fork"
)

// Report is the verdict and the figures of one run. Its JSON form is stable.
type Report struct {
	Version int     `json:"version"`
	Seed    uint64  `json:"seed"`
	Scale   float64 `json:"scale"`
	Control bool    `json:"control"`
	// Directory holds the logs and the history, unless it was removed.
	Directory string `json:"directory,omitempty"`
	history.Result
	Resources
	// Steps extends Result.Steps, and replaces it in the JSON form.
	Steps         []StepReport `json:"steps"`
	LoadDurationS float64      `json:"load_duration_s"`
	// LeaderChangeCount counts the elections that any cluster completed during the load.
	LeaderChangeCount int64 `json:"leader_change_count"`
	CompactionCount   int64 `json:"compaction_count"`
	// ComparedRevisionCount counts the revisions that direct watches found equal on both of two etcd clusters.
	ComparedRevisionCount int64 `json:"compared_revision_count,omitempty"`
	// ShedRequestCount counts, by routed group, the copies of requests that a node or a gateway shed.
	ShedRequestCount  map[string]int64            `json:"shed_request_count"`
	GatewayBypass     GatewayBypass               `json:"gateway_bypass"`
	GeneratorLateness Lateness                    `json:"generator_lateness"`
	Roles             map[testbed.Role]*RoleUsage `json:"roles"`
	// MirrorLags, by direction, and Nodes are empty for an existing topology.
	MirrorLags map[string]MirrorLag `json:"mirror_lags"`
	Nodes      []NodeMemory         `json:"nodes"`
	CatchUps   []CatchUp            `json:"catch_ups"`

	// loadStart and sites are only for SaveHTML.
	loadStart time.Time
	sites     []dashboard.Site
}

// Lateness is how long after their scheduled times the generators sent requests.
// It is included in every latency.
type Lateness struct {
	P50MS float64 `json:"p50_ms"`
	P99MS float64 `json:"p99_ms"`
	MaxMS float64 `json:"max_ms"`
	// MaxInOverloadsMS covers the requests of overloads, which the other fields omit. If it reaches seconds, the
	// generators have delayed their own clients' renewals too.
	MaxInOverloadsMS float64 `json:"max_in_overloads_ms,omitempty"`
}

// RoleUsage is the resource usage of all processes of one role, across restarts.
type RoleUsage struct {
	ProcessCount int     `json:"process_count"`
	CPUSeconds   float64 `json:"cpu_seconds"`
	// LoadCPUSeconds leaves out the setup and the final scans.
	LoadCPUSeconds float64 `json:"load_cpu_seconds"`
	// PeakMemoryBytes is the sum of the processes' peaks, and MaxProcessMemoryBytes the highest of them.
	PeakMemoryBytes       int64 `json:"peak_memory_bytes"`
	MaxProcessMemoryBytes int64 `json:"max_process_memory_bytes"`
}

// recordUsage calls add with the current usage of each local process and the entry of its role.
func (r *run) recordUsage(add func(*RoleUsage, testbed.Usage)) {
	if r.report.Roles == nil {
		r.report.Roles = map[testbed.Role]*RoleUsage{}
	}
	addProcess := func(role testbed.Role, usage testbed.Usage) {
		if r.report.Roles[role] == nil {
			r.report.Roles[role] = &RoleUsage{}
		}
		add(r.report.Roles[role], usage)
	}
	addProcess(testbed.RoleHarness, testbed.ReadUsage(os.Getpid()))
	for _, child := range r.generators.children {
		addProcess(testbed.RoleGenerator, child.GetUsage())
	}
	for _, process := range r.listStartedProcesses() {
		addProcess(process.Role, process.GetUsage())
	}
}

// LoadReport reads a report that Save wrote.
func LoadReport(path string) (*Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var report Report
	if err := json.Unmarshal(data, &report); err != nil {
		return nil, fmt.Errorf("report %s: %w", path, err)
	}
	if report.Version != reportVersion {
		return nil, fmt.Errorf("report %s has version %d, expected %d", path, report.Version, reportVersion)
	}
	return &report, nil
}

// Save writes the report as JSON.
func (r *Report) Save(path string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// WriteSummary writes the resource usage, the main figures and the verdict.
func (r *Report) WriteSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nROLE\tPROCESSES\tCORES UNDER LOAD\tPEAK MEMORY\tPACKETS/S")
	for _, role := range slices.Sorted(maps.Keys(r.Roles)) {
		usage := r.Roles[role]
		packets := "-"
		if rate, isCounted := r.PacketsPerS[role]; isCounted {
			packets = fmt.Sprintf("%.0f", rate)
		}
		fmt.Fprintf(table, "%s\t%d\t%.2f\t%d MiB\t%s\n", role, usage.ProcessCount, usage.LoadCPUSeconds/r.LoadDurationS,
			usage.PeakMemoryBytes>>20, packets)
	}
	r.writeResources(table)
	r.writeNodeMemory(table)
	r.writeMirrorFigures(table)
	fmt.Fprintf(table, "\ngenerator lateness p99 %.1f ms, max %.1f ms; %d leader changes; %d compactions\n",
		r.GeneratorLateness.P99MS, r.GeneratorLateness.MaxMS, r.LeaderChangeCount, r.CompactionCount)
	if lateness := r.GeneratorLateness.MaxInOverloadsMS; lateness > 0 {
		fmt.Fprintf(table, "generator lateness in overloads: max %.1f ms\n", lateness)
	}
	if r.ComparedRevisionCount > 0 {
		fmt.Fprintf(table, "%d revisions are equal on both clusters\n", r.ComparedRevisionCount)
	}
	r.writeShedRequests(table)
	fmt.Fprintln(table)
	if err := table.Flush(); err != nil {
		return err
	}
	return r.WriteText(output)
}
