package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/zorvanne/cutover/kv"
)

const (
	slowWriteCount = 10
	// promisedWriteLatencyMS is the bound of P5. It applies during a cutover, promote
	// or rollback step, outside fault windows, if the scenario sets no limit of its own.
	promisedWriteLatencyMS = 2000
)

var (
	metricRules = [metricCount]Rule{RuleWriteLatency, RuleReadLatency, RuleStaleness}
	metricNames = [metricCount]string{"write latency", "read latency", "staleness"}
)

// meter takes the measurements of one shard, and checks each against its limit.
type meter struct {
	*violationLog
	byGroup, byStep   []tally
	slowestWrites     []SlowWrite
	acknowledgedCount int64
	// overloadCounts is parallel to run.overloads.
	overloadCounts [][overloadPartCount]int64
	// handoverAcknowledgements holds, by site, the times of the write replies during promote and rollback steps.
	handoverAcknowledgements [][]microseconds
	firstCompaction          *watch
	firstCompactionTime      microseconds
}

func newMeter(log *violationLog) *meter {
	return &meter{
		violationLog: log, byGroup: make([]tally, len(log.groups)), byStep: make([]tally, len(log.steps)),
		handoverAcknowledgements: make([][]microseconds, len(log.sites)), firstCompactionTime: never,
		overloadCounts: make([][overloadPartCount]int64, len(log.overloads)),
	}
}

// findSteps returns the range of the indexes of the steps that overlap during.
func (r *run) findSteps(during period) (first, end int) {
	first = sort.Search(len(r.steps), func(i int) bool { return r.steps[i].end >= during.start })
	for end = first; end < len(r.steps) && r.steps[end].start <= during.end; {
		end++
	}
	return first, end
}

func (r *run) overlapsAction(during period, actions ...string) bool {
	first, end := r.findSteps(during)
	return slices.ContainsFunc(r.Steps[first:end], func(step Step) bool {
		return slices.Contains(actions, step.Action)
	})
}

// updateTallies calls update for c's group and for each step that overlaps during.
func (m *meter) updateTallies(c *client, during period, update func(*tally)) {
	if c.group == nil {
		return
	}
	update(&m.byGroup[c.group.index])
	for index, end := m.findSteps(during); index < end; index++ {
		update(&m.byStep[index])
	}
}

func (m *meter) measureOperation(op *operation, c *client) {
	kind := metricWrite
	switch op.call.Type {
	case Page, Renew, Revoke:
		return
	case Get, Range:
		kind = metricRead
	}
	if c.group == nil || !m.load.overlaps(period{op.scheduled, op.scheduled}) {
		return
	}
	outcome := op.reply.Outcome
	isAnswered := outcome == OutcomeOK ||
		kind == metricWrite && (outcome == OutcomeConflict || outcome == OutcomeLeaseNotFound)
	if isAnswered && kind == metricWrite {
		m.countAcknowledgement(c.site, op.returned)
	}
	if isAnswered {
		m.countCompletion(kind, c.site, op.returned)
	}
	during := period{op.scheduled, op.returned}
	if op.returned >= c.crashed || c.isExcluded(during) {
		return
	}
	switch {
	case c.group.overloadWindows.overlaps(during):
	case isAnswered:
		m.addLatency(kind, op, c, during, op.returned-op.scheduled)
	default:
		m.updateTallies(c, during, func(t *tally) { t.failedCounts[kind]++ })
		if kind == metricRead {
			m.addViolation(RuleFailedRead, getReadSubject(op, c, op.call.Scope.Key), "%v failed",
				m.describeOperation(op, c))
		}
		latency := never
		if kind == metricWrite && m.Limits.MaxFailedWriteCount != nil && c.site.faultWindows.overlaps(during) {
			latency = op.returned - op.scheduled
		}
		m.addLatency(kind, op, c, during, latency)
	}
	if isAnswered && kind == metricRead && c.site.hasRevision(op.reply.Revision) {
		// The read lacks every write after its revision.
		stale := period{c.site.getObservedState(op.reply.Revision+1).firstAcknowledged + m.clockError, op.invoked}
		if stale.start < stale.end && !c.isExcluded(stale) {
			m.addStaleness(c, stale, op.reply.Revision+1, m.describeOperation(op, c))
		}
	}
}

func (m *meter) countAcknowledgement(at *site, now microseconds) {
	m.acknowledgedCount++
	if m.overlapsAction(period{now, now}, "promote", "rollback") {
		m.handoverAcknowledgements[at.index] = append(m.handoverAcknowledgements[at.index], now)
	}
}

func (m *meter) addLatency(kind metric, op *operation, c *client, during period, latency microseconds) {
	inFault, latencyMS := c.site.faultWindows.overlaps(during), latency.getMilliseconds()
	isOverP99Limit := kind == metricWrite && m.Limits.P99WriteLatencyMS != nil &&
		latencyMS > *m.Limits.P99WriteLatencyMS
	m.updateTallies(c, during, func(t *tally) {
		t.counts[kind]++
		if inFault {
			t.faultMaximum[kind] = max(t.faultMaximum[kind], latency)
			return
		}
		t.latencies[kind].addLatency(latency, tallyDigits)
		if isOverP99Limit {
			t.overP99LimitCount++
		}
	})
	m.timeline[(op.scheduled-m.load.start)/second].addLatency(kind, latency)
	if rule, limit := m.getLimit(kind, during, inFault); latencyMS > limit {
		about := subject{client: c, keys: op.call.Keys, revision: op.reply.Revision, time: op.scheduled}
		m.reportExcess(rule, about, kind, latencyMS, limit, m.describeOperation(op, c))
	}
	if kind == metricWrite &&
		(len(m.slowestWrites) < slowWriteCount || latencyMS > m.slowestWrites[slowWriteCount-1].LatencyMS) {
		slow := SlowWrite{
			LatencyMS: latencyMS, OffsetS: m.getOffset(op.scheduled), Step: -1, InFaultWindow: inFault,
			Operation: m.describeOperation(op, c)(),
		}
		if first, end := m.findSteps(during); first < end {
			slow.Step, slow.Action = first, m.Steps[first].Action
		}
		m.addSlowWrites(slow)
	}
}

func (m *meter) addSlowWrites(writes ...SlowWrite) {
	m.slowestWrites = append(m.slowestWrites, writes...)
	slices.SortStableFunc(m.slowestWrites, func(a, b SlowWrite) int { return cmp.Compare(b.LatencyMS, a.LatencyMS) })
	m.slowestWrites = m.slowestWrites[:min(len(m.slowestWrites), slowWriteCount)]
}

// getLimit returns the limit, in milliseconds, on one measurement, and the rule that sets it.
func (m *meter) getLimit(kind metric, during period, inFault bool) (Rule, float64) {
	limit := [metricCount]*float64{m.Limits.MaxWriteLatencyMS, m.Limits.MaxReadLatencyMS, m.Limits.MaxStalenessMS}[kind]
	switch raised := m.Limits.MaxFaultLatencyMS; {
	case limit != nil && inFault && raised != nil && *raised > *limit:
		return RuleFaultLatency, *raised
	case limit != nil:
		return metricRules[kind], *limit
	case kind == metricWrite && !inFault && m.overlapsAction(during, "cutover", "promote", "rollback"):
		return RuleWriteLatency, promisedWriteLatencyMS
	}
	return metricRules[kind], math.Inf(1)
}

func (m *meter) reportExcess(rule Rule, about subject, kind metric, valueMS, limitMS float64, what fmt.Stringer) {
	m.addViolation(rule, about, "%s is %s, and the limit is %g ms: %v", metricNames[kind], formatMilliseconds(valueMS),
		limitMS, what)
}

// measureDelivery measures eventCount events of one revision.
func (m *meter) measureDelivery(w *watch, revision kv.Revision, eventCount int, now microseconds) {
	m.updateTallies(w.client, period{now, now}, func(t *tally) { t.counts[metricStaleness] += int64(eventCount) })
	m.measureWatchStaleness(w, revision, min(now, w.client.crashed))
}

// measureWatchStaleness records that w had not delivered revision before the given time.
// It reports false if the measurement is excluded, or the revision has no acknowledgement.
func (m *meter) measureWatchStaleness(w *watch, revision kv.Revision, until microseconds) bool {
	c := w.client
	writer := c.site.getObservedState(revision).writer
	// A write acknowledged before the watch opened overlaps its initial read.
	if writer == nil || c.group == nil || w.isSlowConsumer || writer.returned < max(w.opened, m.load.start) {
		return false
	}
	stale := period{writer.returned, until}
	if writer.client.shard != c.shard {
		stale.start += m.clockError
	}
	if c.isExcluded(stale) {
		return false
	}
	if stale.start < stale.end {
		m.addStaleness(c, stale, revision, m.describeWatch(w))
	}
	return true
}

// addStaleness records that what, a read or a watch, lacked revision throughout stale.
func (m *meter) addStaleness(c *client, stale period, revision kv.Revision, what description) {
	inFault, staleness := c.site.faultWindows.overlaps(stale), stale.end-stale.start
	m.updateTallies(c, stale, func(t *tally) {
		if inFault {
			t.faultMaximum[metricStaleness] = max(t.faultMaximum[metricStaleness], staleness)
		} else {
			t.maxStaleness = max(t.maxStaleness, staleness)
		}
	})
	if rule, limit := m.getLimit(metricStaleness, stale, inFault); staleness.getMilliseconds() > limit {
		m.reportExcess(rule, subject{client: c, revision: revision, time: stale.start}, metricStaleness,
			staleness.getMilliseconds(), limit, what)
	}
}

func (m *meter) countCompactedWatch(w *watch, now microseconds) {
	if w.client.group == nil || w.isSlowConsumer || w.client.wasUnreachable(period{0, now}) {
		return
	}
	m.updateTallies(w.client, period{now, now}, func(t *tally) { t.compactedWatchCount++ })
	if m.firstCompaction == nil {
		m.firstCompaction, m.firstCompactionTime = w, now
	}
}

func (m *meter) addMeter(other *meter) {
	for i := range m.byGroup {
		m.byGroup[i].addTally(&other.byGroup[i])
	}
	for i := range m.byStep {
		m.byStep[i].addTally(&other.byStep[i])
	}
	for i, times := range other.handoverAcknowledgements {
		m.handoverAcknowledgements[i] = append(m.handoverAcknowledgements[i], times...)
	}
	for i, counts := range other.overloadCounts {
		for part, count := range counts {
			m.overloadCounts[i][part] += count
		}
	}
	m.addSlowWrites(other.slowestWrites...)
	m.acknowledgedCount += other.acknowledgedCount
	if other.firstCompactionTime < m.firstCompactionTime {
		m.firstCompaction, m.firstCompactionTime = other.firstCompaction, other.firstCompactionTime
	}
}
