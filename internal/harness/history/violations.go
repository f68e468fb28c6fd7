package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/zorvanne/cutover/kv"
)

// Rule names one check.
type Rule string

// The rules of the invariants. Each comment says when the rule is broken.
const (
	// RuleRevisionClaimedTwice: two acknowledged writes have one revision.
	RuleRevisionClaimedTwice Rule = "revision_claimed_twice"
	// RuleUnexplainedRevision: no write or lease end accounts for a revision that is neither reserved nor in a gap.
	RuleUnexplainedRevision Rule = "unexplained_revision"
	// RuleWriteOrder: a write is ordered before a revision that some client had seen before it was sent.
	RuleWriteOrder Rule = "write_order"
	// RuleWriteResult: the result of a swap or the count of a delete does not fit the state at its revision.
	RuleWriteResult Rule = "write_result"
	// RuleReadResult: a read differs from the state at its revision in content, order, completeness or limit.
	RuleReadResult Rule = "read_result"
	// RuleScanResult: a cluster's scan is missing, lacks a write, or differs from the model or the other cluster's.
	RuleScanResult Rule = "scan_result"
	// RuleHistoryMismatch: a replayed revision has different events on two etcd clusters. The harness finds this.
	RuleHistoryMismatch Rule = "history_mismatch"
	// RuleAnomaly: a client received something impossible, such as a key of no keyspace.
	RuleAnomaly Rule = "anomaly"
	// RuleDuplicateWrite: a write took effect twice, or after a reply that said it had no effect.
	RuleDuplicateWrite Rule = "duplicate_write"
	// RuleRevisionRegression: a read is older than a revision that its client had seen.
	RuleRevisionRegression Rule = "revision_regression"
	// RuleStaleRead: a linearizable read is older than a revision that any client had seen.
	RuleStaleRead Rule = "stale_read"
	// RuleMissedEvent: a watch skips a change, or splits a revision.
	RuleMissedEvent Rule = "missed_event"
	// RuleEventOrder: a watch repeats or reorders a change.
	RuleEventOrder Rule = "event_order"
	// RuleEventContent: a watch alters or invents a change.
	RuleEventContent Rule = "event_content"
	// RuleWatchEnd: a watch ends with an error other than compacted, or is not drained.
	RuleWatchEnd Rule = "watch_end"
	// RuleLockHolder: two holders with unexpired leases overlap, or an acquire or release does not fit the state.
	RuleLockHolder Rule = "lock_holder"
	// RuleFencingToken: a token decreases, belongs to no acquisition, or is stale while its lease is unexpired.
	RuleFencingToken Rule = "fencing_token"
	// RuleEarlyLeaseExpiry: a lease ends less than its TTL after its last acknowledged renewal was sent.
	RuleEarlyLeaseExpiry Rule = "early_lease_expiry"
	// RuleLostLease: a lease is lost, and its client had not crashed or been paused or partitioned since renewing it.
	// An etcd client's first keepalive that takes over 5 s counts, unless it overlaps two simultaneous faults.
	RuleLostLease Rule = "lost_lease"
	// RuleLeaseState: an ended lease has a key, or a lease ID is not granted exactly once.
	RuleLeaseState Rule = "lease_state"
)

// The rules of the limits, named after the scenario's fields. RuleStepTimeout, RuleFailedRead and RuleDrainTimeout
// always apply. The last is broken by a request or a watch that is still outstanding DrainTimeout after the load.
const (
	RuleStepTimeout     Rule = "step_timeout"
	RuleWriteLatency    Rule = "max_write_latency_ms"
	RuleP99WriteLatency Rule = "p99_write_latency_ms"
	RuleReadLatency     Rule = "max_read_latency_ms"
	RuleStaleness       Rule = "max_staleness_ms"
	RuleFaultLatency    Rule = "max_fault_latency_ms"
	RuleFailedRead      Rule = "failed_read"
	RuleDrainTimeout    Rule = "drain_timeout"
	RuleLeaseExpiry     Rule = "max_lease_expiry_delay_ms"
	RuleCompactedWatch  Rule = "max_compacted_watch_count"
	RuleFailedWrite     Rule = "max_failed_write_count"
)

var ruleClasses = map[Rule]struct {
	promise   string
	invariant int
}{
	RuleRevisionClaimedTwice: {"P1", 1},
	RuleUnexplainedRevision:  {"P1", 1},
	RuleWriteOrder:           {"P1", 1},
	RuleWriteResult:          {"P1", 1},
	RuleReadResult:           {"P1", 1},
	RuleScanResult:           {"P1", 1},
	RuleHistoryMismatch:      {"P1", 1},
	RuleAnomaly:              {"P1", 1},
	RuleDuplicateWrite:       {"P6", 1},
	RuleRevisionRegression:   {"P2", 2},
	RuleStaleRead:            {"P2", 2},
	RuleMissedEvent:          {"P3", 3},
	RuleEventOrder:           {"P3", 3},
	RuleEventContent:         {"P3", 3},
	RuleWatchEnd:             {"P3", 3},
	RuleLockHolder:           {"P4", 4},
	RuleFencingToken:         {"P4", 4},
	RuleEarlyLeaseExpiry:     {"P7", 5},
	RuleLostLease:            {"P7", 5},
	RuleLeaseState:           {"P7", 5},
	RuleWriteLatency:         {"P5", 0},
	RuleReadLatency:          {"P5", 0},
	RuleFaultLatency:         {"P5", 0},
	RuleFailedRead:           {"P5", 0},
	RuleFailedWrite:          {"P5", 0},
	RuleLeaseExpiry:          {"P7", 0},
	RuleCompactedWatch:       {"P3", 0},
}

// maxViolationsPerRule bounds the violations that a Result describes; it counts them all.
const maxViolationsPerRule = 10

// subject says whom and what a violation concerns. Its fields are optional.
type subject struct {
	site     *site
	client   *client
	keys     []Key
	revision kv.Revision
	time     microseconds
}

// violationLog collects the violations that one goroutine finds.
type violationLog struct {
	*run
	counts     map[Rule]int
	violations []Violation
}

// newViolationLog must not be called concurrently.
func (r *run) newViolationLog() *violationLog {
	log := &violationLog{run: r, counts: map[Rule]int{}}
	r.logs = append(r.logs, log)
	return log
}

// addViolation formats its message only if the violation is kept, so arguments that
// are costly to describe should be a fmt.Stringer.
func (l *violationLog) addViolation(rule Rule, about subject, format string, arguments ...any) {
	l.counts[rule]++
	if l.counts[rule] > maxViolationsPerRule {
		return
	}
	violation := Violation{
		Rule: rule, Promise: ruleClasses[rule].promise, Invariant: ruleClasses[rule].invariant,
		Revision: about.revision, OffsetS: l.getOffset(about.time), Message: fmt.Sprintf(format, arguments...),
	}
	if about.client != nil {
		about.site, violation.Client = about.client.site, about.client.String()
	}
	if about.site != nil {
		violation.Site = about.site.name
	}
	if len(about.keys) > 0 {
		violation.Key = l.formatKeys(about.keys[:1])
	}
	l.violations = append(l.violations, violation)
}

// setVerdict merges all logs into result, invariants first and then by time.
func (r *run) setVerdict(result *Result) {
	result.ViolationCounts, result.Violations = map[Rule]int{}, []Violation{}
	all := slices.Clone(r.Violations)
	for index, violation := range all {
		if class, found := ruleClasses[violation.Rule]; found {
			all[index].Promise, all[index].Invariant = class.promise, class.invariant
		}
		result.ViolationCounts[violation.Rule]++
	}
	for _, log := range r.logs {
		all = append(all, log.violations...)
		for rule, count := range log.counts {
			result.ViolationCounts[rule] += count
		}
	}
	slices.SortFunc(all, func(a, b Violation) int {
		return cmp.Or(min(b.Invariant, 1)-min(a.Invariant, 1), cmp.Compare(a.OffsetS, b.OffsetS),
			cmp.Compare(a.Message, b.Message))
	})
	result.InvariantsPassed, result.LimitsPassed = true, true
	keptCounts := map[Rule]int{}
	for _, violation := range all {
		if violation.Invariant != 0 {
			result.InvariantsPassed = false
		} else {
			result.LimitsPassed = false
		}
		keptCounts[violation.Rule]++
		if keptCounts[violation.Rule] <= maxViolationsPerRule {
			result.Violations = append(result.Violations, violation)
		}
	}
}

// description is text that is built only when it is printed.
type description func() string

func (d description) String() string { return d() }

func (r *run) getOffset(t microseconds) float64 { return (t - r.load.start).getSeconds() }

func (r *run) formatTime(t microseconds) string { return fmt.Sprintf("%.6fs", r.getOffset(t)) }

func (r *run) formatKeys(keys []Key) string {
	const maxKeyCount = 4
	var names []string
	for _, key := range keys[:min(len(keys), maxKeyCount)] {
		names = append(names, string(r.Keyspaces.AppendKey(nil, key)))
	}
	if len(keys) > maxKeyCount {
		names = append(names, fmt.Sprintf("and %d more", len(keys)-maxKeyCount))
	}
	return strings.Join(names, " ")
}

func (r *run) formatScope(scope Scope) string { return string(r.Keyspaces.GetRange(scope).Key) }

func (r *run) describeItem(item Item) description {
	return func() string {
		key := r.formatKeys([]Key{item.Key})
		switch {
		case item.Version == 0 && item.ModRevision == 0:
			return key + " absent"
		case item.Version == 0:
			return fmt.Sprintf("%s deleted at revision %d", key, item.ModRevision)
		}
		value := fmt.Sprintf("write %d", item.Value)
		if item.Value == CorruptValue {
			value = "corrupt value"
		}
		return fmt.Sprintf("%s (%s, mod revision %d, create revision %d, version %d, lease %x)",
			key, value, item.ModRevision, item.CreateRevision, item.Version, item.Lease)
	}
}

func (r *run) describeOperation(op *operation, c *client) description {
	return func() string {
		target := r.formatKeys(op.call.Keys)
		if op.call.Type.isRead() {
			target = r.formatScope(op.call.Scope)
		}
		text := strings.TrimSpace(fmt.Sprintf("%v %d %s", op.call.Type, op.id, target))
		text += fmt.Sprintf(" of %v (sent %s, returned %s, %v", c, r.formatTime(op.invoked), r.formatTime(op.returned),
			op.reply.Outcome)
		if op.reply.Outcome.hasRevision() {
			text += fmt.Sprintf(" at revision %d", op.reply.Revision)
		}
		return text + ")"
	}
}

func (r *run) describeWrite(w *write) description {
	return func() string {
		return r.describeOperation(&operation{
			id: w.id, invoked: w.invoked, returned: w.returned,
			call: Invocation{Type: w.kind, Keys: w.keys}, reply: Reply{Outcome: w.outcome, Revision: w.revision},
		}, w.client)()
	}
}

func (r *run) describeObservation(seen observation) description {
	return func() string {
		source := fmt.Sprintf("operation %d of %v", seen.operation, seen.client)
		if seen.client == nil {
			source = "a scan"
		} else if seen.operation == 0 {
			source = fmt.Sprintf("a watch of %v", seen.client)
		}
		return fmt.Sprintf("%s had returned revision %d at %s", source, seen.revision, r.formatTime(seen.time))
	}
}
