//go:build faults

package audit_test

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"
)

// etcdElectionTimeout is the shortest pause after which etcd has another leader.
const etcdElectionTimeout = 900 * time.Millisecond

type violation struct{ rule, detail string }

// checker rebuilds the one revision sequence from all watches, and compares every reply with it.
// Each reply names its revision, so linearizability needs no search: a reply must equal the
// state at its revision, and revisions must follow real time.
type checker struct {
	*record
	violations []violation
	revisions  map[int64][]entry
	// eventRevisions lists the keys of revisions from FirstRevision to FinalRevision, in order.
	eventRevisions []int64
	gaps           []gap
	// versions holds each key's events in revision order.
	versions map[string][]entry
	// keys lists the keys of versions in order.
	keys []string
	// valueRevisions holds the revisions at which each value was put.
	valueRevisions map[string][]int64
	firstSeenAt    map[int64]time.Duration
	// isRenumbered has the events that only give a key's version a new revision.
	isRenumbered map[entry]bool
}

func newChecker(r *record) *checker {
	return &checker{
		record: r, revisions: map[int64][]entry{}, versions: map[string][]entry{},
		valueRevisions: map[string][]int64{}, firstSeenAt: map[int64]time.Duration{},
	}
}

func checkRecord(r *record) []violation {
	c := newChecker(r)
	c.mergeWatches()
	c.findGaps()
	c.replayRevisions()
	c.checkFinalState()
	c.resolveStockConflicts()
	c.checkOperations()
	c.checkOrder()
	c.checkWatches()
	c.checkHolds()
	c.checkArrivalOrder()
	c.checkObservers()
	c.checkLeases()
	c.checkRenewals()
	c.checkSteps()
	return c.violations
}

func (c *checker) require(condition bool, rule, format string, arguments ...any) {
	if !condition {
		c.violations = append(c.violations, violation{rule, fmt.Sprintf(format, arguments...)})
	}
}

func (c *checker) mergeWatches() {
	for _, watch := range c.Watches {
		for _, batch := range watch.Batches {
			for _, event := range batch.Events {
				revision := event.ModRevision
				if seenAt, found := c.firstSeenAt[revision]; !found || batch.ReceivedAt < seenAt {
					c.firstSeenAt[revision] = batch.ReceivedAt
				}
				events := c.revisions[revision]
				if index := slices.IndexFunc(events, func(other entry) bool {
					return other.Key == event.Key
				}); index >= 0 {
					c.require(events[index] == event, "P1 one history", "%s received %+v, another watch %+v",
						watch.Client, event, events[index])
				} else {
					c.revisions[revision] = append(events, event)
				}
			}
		}
	}
}

func (c *checker) replayRevisions() {
	for _, revision := range c.eventRevisions {
		for _, event := range c.revisions[revision] {
			previous := c.getEntry(event.Key, revision)
			c.versions[event.Key] = append(c.versions[event.Key], event)
			if c.isRenumbered[event] {
				continue
			}
			if event.Version == 0 {
				c.require(previous.Version > 0, "P1 version chain", "%+v deletes a missing key", event)
				continue
			}
			c.require(event.Version == previous.Version+1 &&
				event.CreateRevision == cmp.Or(previous.CreateRevision, revision),
				"P1 version chain", "%+v follows %+v", event, previous)
			c.valueRevisions[event.Value] = append(c.valueRevisions[event.Value], revision)
			switch number, previousNumber := parseNumber(event.Value), parseNumber(previous.Value); {
			case event.Key == counterKey:
				c.require(number == previousNumber+1, "P6 counter", "%+v follows %+v", event, previous)
			case strings.HasPrefix(event.Key, resourcePrefix):
				c.require(number >= previousNumber, "P4 fenced resource", "%+v follows %+v", event, previous)
			}
		}
	}
	c.keys = slices.Sorted(maps.Keys(c.versions))
}

func (c *checker) checkFinalState() {
	remaining := c.listEntries(lockPrefix, c.FinalRevision)
	c.require(len(remaining) == 0, "no ownerless key", "%+v remain after all contenders have returned", remaining)
	expected := c.listEntries(rootPrefix, c.FinalRevision)
	c.require(slices.Equal(c.FinalEntries, expected), "P1 final state", "the target holds %+v, expected %+v",
		c.FinalEntries, expected)
}

// parseNumber returns the count or fencing token before the first space of value, or 0.
func parseNumber(value string) int64 {
	text, _, _ := strings.Cut(value, " ")
	number, _ := strconv.ParseInt(text, 10, 64)
	return number
}

// getEntry returns key at revision, or a zero entry if it did not exist.
func (c *checker) getEntry(key string, revision int64) entry {
	versions := c.versions[key]
	count := sort.Search(len(versions), func(i int) bool { return versions[i].ModRevision > revision })
	if count == 0 || versions[count-1].Version == 0 {
		return entry{}
	}
	return versions[count-1]
}

func (c *checker) listEntries(prefix string, revision int64) (entries []entry) {
	for index, _ := slices.BinarySearch(c.keys, prefix); index < len(c.keys) &&
		strings.HasPrefix(c.keys[index], prefix); index++ {
		if found := c.getEntry(c.keys[index], revision); found.Version > 0 {
			entries = append(entries, found)
		}
	}
	return entries
}

// mayBeCompacted reports whether a compaction past revision had been sent by time at.
func (c *checker) mayBeCompacted(revision int64, at time.Duration) bool {
	return slices.ContainsFunc(c.Compactions, func(sent compactionRecord) bool {
		return sent.Revision > revision && sent.Start <= at
	})
}

// evaluateCondition reports whether o has an effect if it executes on the state at revision.
func (c *checker) evaluateCondition(o *operation, revision int64) bool {
	switch o.Kind {
	case kindCompareAndSwap:
		return c.getEntry(o.Key, revision).ModRevision == o.ExpectedRevision
	case kindGuardedPut, kindProclaim:
		return c.getEntry(o.GuardKey, revision).CreateRevision == o.ExpectedRevision
	case kindDelete:
		return c.getEntry(o.Key, revision).Version > 0
	case kindTryLock:
		return !slices.ContainsFunc(c.listEntries(path.Dir(o.Key)+"/", revision), func(contender entry) bool {
			return contender.Key != o.Key
		})
	}
	return true
}

// matchesValue reports whether o writes value. A random value is a 64-bit hexadecimal number that no other key has.
func (c *checker) matchesValue(o *operation, value string) bool {
	if !o.HasRandomValue {
		return value == o.Value
	}
	_, err := strconv.ParseUint(value, 16, 64)
	return err == nil && !slices.ContainsFunc(c.valueRevisions[value], func(revision int64) bool {
		return c.revisions[revision][0].Key != o.Key
	})
}

func (c *checker) checkOperations() {
	claimed, unknownDeleteCounts := map[int64]bool{}, map[string]int{}
	for i := range c.Operations {
		o := &c.Operations[i]
		c.require(!o.MustSucceed || o.Outcome == outcomeAcknowledged ||
			o.Outcome == outcomeCompacted, "P5 progress", "%+v", o)
		c.require(o.Outcome != outcomeFutureRevision, "P2 monotonic", "%+v, but its client had seen that revision", o)
		c.require(o.Revision <= c.FinalRevision, "P1 acknowledged write", "%+v is past final revision %d", o,
			c.FinalRevision)
		var executions []int64
		if o.Value != "" {
			executions = c.valueRevisions[o.Value]
		}
		c.require(o.Outcome != outcomeLeaseNotFound || o.Lease != 0, "incorrect error", "%+v names no lease", o)
		c.require(len(executions) <= 1, "P6 at most once", "%+v executed at %v", o, executions)
		c.require(!o.IsUnauthorized || o.Outcome != outcomeAcknowledged && len(executions) == 0, "authorization",
			"%+v executed at %v", o, executions)
		switch {
		case o.Outcome == outcomeUnknown || o.Kind == kindWatchStart:
			if o.Kind == kindDelete {
				unknownDeleteCounts[o.Key]++
			}
		case o.Outcome == outcomeCompacted:
			c.require(o.ReadRevision > 0 &&
				(c.mayBeCompacted(o.ReadRevision, o.End) || c.mayBeSkipped(o.ReadRevision) ||
					c.mayBeUncertain(o.ReadRevision)), "compaction", "%+v, but no compaction had passed that revision",
				o)
		case o.isRead():
			c.checkRead(o)
		case o.Kind == kindRevoke:
			c.require(c.getEntry(o.Key, o.Revision).Version == 0, "revocation", "%+v left its key", o)
		case o.Kind == kindTransaction && o.HadEffect:
			c.checkTransaction(o)
			executions = []int64{o.Revision}
		case o.HadEffect:
			events := c.revisions[o.Revision]
			c.require(len(events) == 1 && events[0].Key == o.Key && c.matchesValue(o, events[0].Value) &&
				!claimed[o.Revision], "P1 acknowledged write", "%+v, but that revision is %+v", o, events)
			executions = []int64{o.Revision}
		default:
			c.require(len(executions) == 0, "P6 no effect", "%+v executed at %v", o, executions)
			c.require(o.Outcome == outcomeRejected || o.Outcome == outcomeLeaseNotFound ||
				!c.evaluateCondition(o, o.Revision), "condition", "%+v, but its condition held", o)
		}
		for _, revision := range executions {
			claimed[revision] = true
			c.require(o.Kind != kindTransaction ||
				len(c.revisions[revision]) == 2 && slices.Equal(c.valueRevisions[o.Value+copySuffix], executions),
				"transaction", "%+v, but revision %d is %+v", o, revision, c.revisions[revision])
			c.require(c.evaluateCondition(o, revision-1), "condition",
				"%+v executed at %d, where its condition was false", o, revision)
		}
	}
	for key, versions := range c.versions {
		for _, event := range versions {
			if strings.HasPrefix(key, dataPrefix) && !claimed[event.ModRevision] && !c.isRenumbered[event] {
				if event.Version == 0 {
					unknownDeleteCounts[key]--
				}
				c.require(event.Version == 0 && unknownDeleteCounts[key] >= 0, "P6 no extra write",
					"no request explains %+v", event)
			}
		}
	}
}

func (c *checker) checkRead(o *operation) {
	expected := c.listEntries(o.Key, o.Revision)
	if o.Kind == kindLeaderRead && len(expected) > 0 {
		expected = []entry{c.getHolder(electionName, o.Revision)}
	}
	c.require(slices.Equal(o.Entries, expected), "read result", "%+v, expected %+v", o, expected)
	c.require(!c.isSkipped(o.Revision), "compaction", "%+v succeeded at a revision that a revision bump skipped", o)
	for _, compaction := range c.Compactions {
		isCompacted := compaction.IsAcknowledged && compaction.End < o.Start && compaction.Revision > o.Revision
		c.require(o.Kind != kindHistoricalRead || !isCompacted, "compaction", "%+v succeeded after %+v", o, compaction)
	}
}

// checkTransaction compares the reply, which after a retry is a recorded one, with the revisions around o.
func (c *checker) checkTransaction(o *operation) {
	c.require(slices.Contains(c.valueRevisions[o.Value], o.Revision), "P1 acknowledged write",
		"%+v, but that revision is %+v", o, c.revisions[o.Revision])
	expected := append([]entry{c.getEntry(o.Key, o.Revision-1)}, c.listEntries(o.Key, o.Revision)...)
	c.require(slices.Equal(o.Entries, expected), "transaction", "%+v, expected %+v", o, expected)
}

// observation says that a client knew revision at a time.
type observation struct {
	at       time.Duration
	client   string
	revision int64
}

func (c *checker) checkOrder() {
	var observations []observation
	for _, o := range c.Operations {
		observations = append(observations, observation{o.End, o.Client, o.Revision})
	}
	for _, watch := range c.Watches {
		for _, batch := range watch.Batches {
			observations = append(observations,
				observation{batch.ReceivedAt, watch.Client, batch.Events[len(batch.Events)-1].ModRevision})
		}
	}
	slices.SortFunc(observations, func(a, b observation) int { return cmp.Compare(a.at, b.at) })
	var highest observation
	minRevisions := map[string]int64{}
	for _, o := range slices.SortedFunc(slices.Values(c.Operations), func(a, b operation) int {
		return cmp.Compare(a.Start, b.Start)
	}) {
		for ; len(observations) > 0 && observations[0].at < o.Start; observations = observations[1:] {
			seen := observations[0]
			minRevisions[seen.client] = max(minRevisions[seen.client], seen.revision)
			if seen.revision > highest.revision {
				highest = seen
			}
		}
		// stateRevision is the revision of the state that o executed on.
		stateRevision := o.Revision
		switch executions := c.valueRevisions[o.Value]; {
		case o.HadEffect:
			stateRevision--
		case o.Outcome == outcomeUnknown && o.Value != "" && len(executions) > 0:
			stateRevision = executions[0] - 1
		case o.Outcome != outcomeAcknowledged || o.Kind == kindHistoricalRead:
			continue
		}
		c.require(stateRevision >= minRevisions[o.Client], "P2 monotonic", "%+v, after its client saw revision %d", o,
			minRevisions[o.Client])
		c.require(o.Kind == kindMonotonicRead || stateRevision >= highest.revision, "linearizable",
			"%+v, after %s saw revision %d at %s", o, highest.client, highest.revision, highest.at)
	}
}

func (c *checker) checkWatches() {
	for _, watch := range c.Watches {
		name := fmt.Sprintf("watch of %s on %s from %d", watch.Client, watch.Prefix, watch.StartRevision)
		c.require(watch.Error == "", "P3 explicit end", "%s ended with %s", name, watch.Error)
		var received, expected []entry
		var receivedAt []time.Duration
		last := watch.StartRevision - 1
		for _, batch := range watch.Batches {
			c.require(batch.Events[0].ModRevision > last, "P3 whole revisions",
				"%s: a batch starts at %d after revision %d", name, batch.Events[0].ModRevision, last)
			last = batch.Events[len(batch.Events)-1].ModRevision
			received = append(received, batch.Events...)
			receivedAt = append(receivedAt, slices.Repeat([]time.Duration{batch.ReceivedAt}, len(batch.Events))...)
		}
		c.checkProgress(name, &watch)
		last = max(last, watch.Cursor)
		hasUncertainStart := watch.IsCompacted && last == watch.StartRevision-1 && c.mayBeUncertain(last)
		c.require(!watch.IsCompacted || c.mayBeCompacted(last, math.MaxInt64) ||
			c.mayBeSkipped(last) && c.mayBeSkipped(last+1) || hasUncertainStart,
			"P3 explicit end", "%s was compacted at %d, but no compaction passed that", name, last)
		c.require(len(received) == 0 || !c.isSkipped(watch.StartRevision-1) || !c.isSkipped(watch.StartRevision),
			"P3 lost cursor", "%s received events, although a revision bump skipped its start", name)
		for index, previous := range watch.Previous[:min(len(watch.Previous), len(received))] {
			event := received[index]
			isDiscarded := previous.Version == 0 && c.mayBeCompacted(event.ModRevision-1, receivedAt[index])
			c.require(isDiscarded || previous == c.getEntry(event.Key, event.ModRevision-1), "P3 previous version",
				"%s received %+v as previous to %+v", name, previous, event)
		}
		firstIndex, _ := slices.BinarySearch(c.eventRevisions, watch.StartRevision)
		endIndex, _ := slices.BinarySearch(c.eventRevisions, last+1)
		for _, revision := range c.eventRevisions[firstIndex:endIndex] {
			for _, event := range slices.SortedFunc(slices.Values(c.revisions[revision]), func(a, b entry) int {
				return cmp.Compare(a.Key, b.Key)
			}) {
				isSkipped := event.Version == 0 && watch.SkipsDeletes || event.Version > 0 && watch.SkipsPuts
				if strings.HasPrefix(event.Key, watch.Prefix) && !isSkipped {
					expected = append(expected, event)
				}
			}
		}
		for len(received) > 0 && len(expected) > 0 && received[0] == expected[0] {
			received, expected = received[1:], expected[1:]
		}
		c.require(len(received)+len(expected) == 0, "P3 exactly once", "%s received %+v, expected %+v", name,
			received[:min(1, len(received))], expected[:min(1, len(expected))])
	}
}

// checkProgress requires that no event follows a cursor that covers it.
func (c *checker) checkProgress(name string, watch *watchRecord) {
	for _, progress := range watch.Progress {
		index := sort.Search(len(watch.Batches), func(i int) bool {
			return watch.Batches[i].ReceivedAt >= progress.Before
		})
		if index < len(watch.Batches) {
			event := watch.Batches[index].Events[0]
			c.require(event.ModRevision > progress.Revision, "P3 progress order", "%s received %+v after cursor %d",
				name, event, progress.Revision)
		}
	}
}

func (c *checker) checkRenewals() {
	for _, renewal := range c.Renewals {
		c.require(renewal.AnsweredLease == renewal.Lease && renewal.TTL <= renewal.GrantedTTL, "P7 renewal answer",
			"%+v", renewal)
	}
}

// mayBeRevokedByStaleLeader reports whether the end of a lease that a client saw at time at may be etcd's own defect:
// the primary's leader resumes from a pause, and revokes the leases that have expired in its memory, although its
// successor has renewed them. TestResumedLeaderRevokesRenewedLeasesOnPlainEtcd in test/etcdmirror shows that.
func (c *checker) mayBeRevokedByStaleLeader(at time.Duration) bool {
	const maxDeliveryDelay = 3 * time.Second
	return slices.ContainsFunc(c.MemberPauses, func(pause faultRecord) bool {
		return pause.End-pause.Start >= etcdElectionTimeout && at >= pause.End && at <= pause.End+maxDeliveryDelay
	})
}

func (c *checker) checkLeases() {
	for _, lease := range c.Leases {
		versions := c.versions[lease.Key]
		isExpired := len(versions) > 0 && versions[len(versions)-1].Version == 0
		c.require(lease.IsAbandoned || !isExpired, "P7 renewed lease", "%+v expired", lease)
		c.require(!lease.IsAbandoned || isExpired || len(versions) == 0, "P7 dead lease", "%+v never expired", lease)
		if isExpired {
			seenAt := c.firstSeenAt[versions[len(versions)-1].ModRevision]
			if c.mayBeRevokedByStaleLeader(seenAt) {
				continue
			}
			c.require(seenAt >= lease.ValidUntil, "P7 no early expiry", "%+v expired before %s", lease, seenAt)
		}
		c.require(lease.ReportedEndedAt == 0 || lease.ReportedEndedAt >= lease.ValidUntil, "P7 reported end",
			"%+v was valid after it was reported as ended", lease)
	}
}

func (c *checker) checkSteps() {
	for _, refusal := range c.Refusals {
		c.require(refusal.IsRefused && strings.Contains(refusal.Message, refusal.ExpectedText), "refusal", "%+v",
			refusal)
	}
	remaining := c.AuditLog
	for number, step := range c.Steps {
		index := slices.Index(remaining, step)
		c.require(index >= 0, "audit log", "step %d, %+v, is not among the remaining records %+v", number, step,
			remaining)
		remaining = remaining[index+1:]
	}
}
