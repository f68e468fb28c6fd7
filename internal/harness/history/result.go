package history

import (
	"math"

	"github.com/zorvanne/cutover/kv"
)

// InfiniteMS is the latency of a request that never succeeded. JSON has no infinity.
const InfiniteMS = math.MaxFloat64

// Result is the verdict on a history, with the figures of the report.
// Times named *_s are seconds, and offsets count from Manifest.LoadStart.
type Result struct {
	InvariantsPassed bool `json:"invariants_passed"`
	LimitsPassed     bool `json:"limits_passed"`
	// Violations holds the earliest violations of each rule, and ViolationCounts counts all of them.
	Violations      []Violation  `json:"violations"`
	ViolationCounts map[Rule]int `json:"violation_counts"`

	// Figures are over all groups, except that the p99 of writes is that of the worst group.
	Figures
	PromoteWriteGapMS     float64 `json:"promote_write_gap_ms"`
	RollbackWriteGapMS    float64 `json:"rollback_write_gap_ms"`
	MaxLeaseExpiryDelayMS float64 `json:"max_lease_expiry_delay_ms"`
	AchievedWritesPerS    float64 `json:"achieved_writes_per_s"`
	MigrationDurationS    float64 `json:"migration_duration_s"`

	Groups        []GroupResult `json:"groups"`
	Steps         []StepResult  `json:"steps"`
	SlowestWrites []SlowWrite   `json:"slowest_writes"`
	Timeline      []Second      `json:"timeline"`
	Overloads     []Overload    `json:"overloads"`

	RecordCount         int64 `json:"record_count"`
	RevisionCount       int64 `json:"revision_count"`
	RevisionGapCount    int64 `json:"revision_gap_count"`
	UnknownOutcomeCount int64 `json:"unknown_outcome_count"`
	ExpiredLeaseCount   int64 `json:"expired_lease_count"`
	// UnresolvedRevisionCount counts the revisions, up to the final scans, that no client
	// saw in full. It is 0 if the observer missed nothing. Keys that those revisions may
	// have changed are checked less strictly.
	UnresolvedRevisionCount int64 `json:"unresolved_revision_count"`
}

// HasPassed reports whether both the invariants and the limits hold.
func (r *Result) HasPassed() bool { return r.InvariantsPassed && r.LimitsPassed }

// Figures are the measurements of a run, a group or a step, after the exclusions.
// Only the fields named for faults, and the counts, include measurements that
// overlap a fault window.
type Figures struct {
	WriteCount         int64   `json:"write_count"`
	P50WriteLatencyMS  float64 `json:"p50_write_latency_ms"`
	P99WriteLatencyMS  float64 `json:"p99_write_latency_ms"`
	P999WriteLatencyMS float64 `json:"p999_write_latency_ms"`
	MaxWriteLatencyMS  float64 `json:"max_write_latency_ms"`
	ReadCount          int64   `json:"read_count"`
	P50ReadLatencyMS   float64 `json:"p50_read_latency_ms"`
	P99ReadLatencyMS   float64 `json:"p99_read_latency_ms"`
	MaxReadLatencyMS   float64 `json:"max_read_latency_ms"`
	WatchEventCount    int64   `json:"watch_event_count"`
	MaxStalenessMS     float64 `json:"max_staleness_ms"`
	// MaxFaultLatencyMS is the highest of the three figures after it.
	MaxFaultLatencyMS      float64 `json:"max_fault_latency_ms"`
	MaxFaultWriteLatencyMS float64 `json:"max_fault_write_latency_ms"`
	MaxFaultReadLatencyMS  float64 `json:"max_fault_read_latency_ms"`
	MaxFaultStalenessMS    float64 `json:"max_fault_staleness_ms"`
	FailedWriteCount       int64   `json:"failed_write_count"`
	FailedReadCount        int64   `json:"failed_read_count"`
	LostLeaseCount         int64   `json:"lost_lease_count"`
	CompactedWatchCount    int64   `json:"compacted_watch_count"`
}

// GroupResult holds the figures of one group at one site.
type GroupResult struct {
	Site  string `json:"site"`
	Group string `json:"group"`
	Figures
}

// StepResult holds the figures of the measurements that overlap one step.
type StepResult struct {
	Action    string  `json:"action"`
	Target    string  `json:"target"`
	OffsetS   float64 `json:"offset_s"`
	DurationS float64 `json:"duration_s"`
	Figures
}

// SlowWrite is one of the slowest measured writes. Step indexes Result.Steps, or is -1.
type SlowWrite struct {
	LatencyMS     float64 `json:"latency_ms"`
	OffsetS       float64 `json:"offset_s"`
	Step          int     `json:"step"`
	Action        string  `json:"action"`
	InFaultWindow bool    `json:"in_fault_window"`
	Operation     string  `json:"operation"`
}

// Second holds the requests scheduled in one second, fault windows included.
type Second struct {
	OffsetS           int     `json:"offset_s"`
	WriteCount        int64   `json:"write_count"`
	P99WriteLatencyMS float64 `json:"p99_write_latency_ms"`
	MaxWriteLatencyMS float64 `json:"max_write_latency_ms"`
	ReadCount         int64   `json:"read_count"`
	P99ReadLatencyMS  float64 `json:"p99_read_latency_ms"`
	MaxReadLatencyMS  float64 `json:"max_read_latency_ms"`
	// CompletedWriteCount and CompletedReadCount count the requests answered in this second instead, with no
	// exclusions.
	CompletedWriteCount int64 `json:"completed_write_count"`
	CompletedReadCount  int64 `json:"completed_read_count"`
}

// Violation is one broken rule. Message names the operations involved.
type Violation struct {
	Rule Rule `json:"rule"`
	// Promise is P1 to P7, or empty for a limit that backs no promise.
	Promise string `json:"promise,omitempty"`
	// Invariant is 1 to 5, or 0 for a limit.
	Invariant int         `json:"invariant,omitempty"`
	Site      string      `json:"site,omitempty"`
	Client    string      `json:"client,omitempty"`
	Key       string      `json:"key,omitempty"`
	Revision  kv.Revision `json:"revision,omitempty"`
	OffsetS   float64     `json:"offset_s"`
	Message   string      `json:"message"`
}
