package core

import (
	"cmp"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/base/quote"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// Action names what an operator asks for.
type Action string

// The actions.
const (
	ActionPreflight Action = "preflight"
	ActionSeed      Action = "seed"
	ActionVerify    Action = "verify"
	ActionMove      Action = "move"
	ActionPromote   Action = "promote"
	ActionRollback  Action = "rollback"
	ActionRetire    Action = "retire"
	ActionCancel    Action = "cancel"
	ActionPause     Action = "pause"
	ActionResume    Action = "resume"
	// ActionRecover is the operator's override, which may lose writes.
	ActionRecover Action = "recover"
	// ActionRun is the whole plan for one site.
	ActionRun Action = "run"
)

// Step is an action with its arguments.
type Step struct {
	Action Action `json:"action"`
	// Group is a group name or plan.AllGroups, for ActionMove and ActionRollback.
	Group string `json:"group,omitempty"`
	// Retire makes ActionRun end with a retire.
	Retire bool `json:"retire,omitempty"`
	// ActionRecover either makes the cluster named Primary take over, or erases a quarantined standby that alone holds
	// Discard.
	Primary kv.ClusterName `json:"primary,omitempty"`
	Discard RevisionRange  `json:"discard,omitzero"`
	// With Primary, the operator may state that the cluster named Destroyed will not run again,
	// and that no lease had a TTL above LongestTTL, which is replication.DefaultLongestTTL if 0.
	Destroyed  kv.ClusterName `json:"destroyed,omitempty"`
	LongestTTL time.Duration  `json:"longest_ttl_ns,omitempty"`
	// AbandonedEtcdHosts has no effect. A stored log may hold it, and its replay compares steps.
	AbandonedEtcdHosts string `json:"abandoned_etcd_hosts,omitempty"`
	// AbandonsSource lets ActionRetire drop a source that does not answer, or cannot forward its clients.
	AbandonsSource bool `json:"abandons_source,omitempty"`
}

// String returns the step as it is written on the command line.
func (s Step) String() string {
	switch {
	case s.getLongestTTL() != replication.DefaultLongestTTL:
		suffix := " --longest-ttl " + s.LongestTTL.String()
		s.LongestTTL = 0
		return s.String() + suffix
	case s.Destroyed != "":
		suffix := " --destroyed " + quote.FormatShellWord(string(s.Destroyed))
		s.Destroyed = ""
		return s.String() + suffix
	case s.AbandonsSource:
		s.AbandonsSource = false
		return s.String() + " --abandon-source"
	case strings.HasPrefix(s.Group, "-"):
		return string(s.Action) + " -- " + quote.FormatShellWord(s.Group)
	case s.Group != "":
		return string(s.Action) + " " + quote.FormatShellWord(s.Group)
	case s.Primary != "":
		return string(s.Action) + " --primary " + quote.FormatShellWord(string(s.Primary))
	case s.Discard != RevisionRange{}:
		return string(s.Action) + " --discard " + s.Discard.String()
	case s.Retire:
		return string(s.Action) + " --retire"
	}
	return string(s.Action)
}

// isSameAs reports whether a submission of other repeats s. It ignores the operator's statements, as a replica of
// v0.2.0 does, so both apply an entry alike. ReviewSubmission refuses a repetition with other statements.
func (s Step) isSameAs(other Step) bool {
	s.Destroyed, s.LongestTTL = other.Destroyed, other.LongestTTL
	return s == other
}

func (s Step) getLongestTTL() time.Duration {
	return cmp.Or(s.LongestTTL, replication.DefaultLongestTTL)
}

// OperationID identifies one submission of a step. The client picks it at random.
type OperationID string

// Outcome is the state of an operation.
type Outcome string

// The outcomes. All but OutcomeRunning are final.
const (
	OutcomeRunning Outcome = "running"
	OutcomeDone    Outcome = "done"
	// OutcomeRefused means that a gate failed before the step changed anything.
	OutcomeRefused Outcome = "refused"
	// OutcomeInterrupted means that a failure or another command ended the step early.
	OutcomeInterrupted Outcome = "interrupted"
)

// Progress describes an operation to the operator.
type Progress struct {
	ID      OperationID `json:"id"`
	Site    string      `json:"site"`
	Step    Step        `json:"step"`
	Outcome Outcome     `json:"outcome"`
	// Cause may accompany OutcomeRefused.
	Cause Cause `json:"cause,omitempty"`
	// Wave counts from 1 in a run with a Rollout. IsQueued is true while the operation waits for earlier sites.
	Wave     int  `json:"wave,omitempty"`
	IsQueued bool `json:"is_queued,omitempty"`
	// Message is the result, or the current activity and the reason for any wait.
	Message string `json:"message"`
	// TaskNumber counts from 1 to TaskCount while the operation runs.
	TaskNumber int `json:"task_number,omitempty"`
	TaskCount  int `json:"task_count,omitempty"`
	// Done and Total count Unit for the current activity. Total is 0 if it has no measure.
	Done  int64  `json:"done,omitempty"`
	Total int64  `json:"total,omitempty"`
	Unit  string `json:"unit,omitempty"`
	// Remaining estimates the rest of the current activity. It is 0 if unknown.
	Remaining time.Duration `json:"remaining_ns,omitempty"`
	// Instruction is set while the step waits for the operator.
	Instruction *Instruction `json:"instruction,omitempty"`
}

// DescribeOutcome returns Outcome, or a more specific term for a site that has not started.
func (p Progress) DescribeOutcome() string {
	switch {
	case p.IsQueued:
		return "queued"
	case p.Cause == CauseUnreachable:
		return "skipped"
	case p.Cause == CauseHalted:
		return "not started"
	}
	return string(p.Outcome)
}
