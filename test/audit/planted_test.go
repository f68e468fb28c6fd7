//go:build faults

package audit_test

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

// The indexes of the operations in createValidRecord.
const (
	putIndex = iota
	swapIndex
	failedSwapIndex
	deleteIndex
	readIndex
	monotonicReadIndex
	unknownPutIndex
	guardedPutIndex
	transactionIndex
	pagedReadIndex
	historicalReadIndex
	compactedReadIndex
	serializableReadIndex
	watchStartIndex
	revokeIndex
	tryLockIndex
	conflictIndex
	stockConflictIndex
	proclaimIndex
	leaderReadIndex
	unauthorizedPutIndex
	keyReadIndex
	lateLeasePutIndex
)

const (
	lockKey, resourceKey    = busyLockName + "/1", resourcePrefix + "busy"
	leaderKey, candidateKey = electionName + "/2", electionName + "/1"
	// nextRevision follows the last revision of createValidRecord.
	nextRevision = 17
)

func createValidRecord() *record {
	const key, deadKey, keptKey = dataPrefix + "0", leasePrefix + "1", rootPrefix + "kept/1"
	events := []entry{
		{key, "0 put", 2, 2, 1}, {counterKey, "1 swap", 3, 3, 1}, {key, "", 0, 4, 0}, {key, "0 unknown", 5, 5, 1},
		{lockKey, "", 6, 6, 1},
		{resourceKey, "6 guarded", 7, 7, 1}, {deadKey, "0 dead", 8, 8, 1}, {keptKey, "0 kept", 9, 9, 1},
		{deadKey, "", 0, 10, 0},
		{transactionKey, "0 both", 11, 11, 1}, {transactionKey + copySuffix, "0 both" + copySuffix, 11, 11, 1},
		{lockKey, "", 0, 12, 0},
		{leaderKey, "0 leader", 13, 13, 1}, {candidateKey, "", 14, 14, 1}, {leaderKey, "13 proclaimed", 13, 15, 2},
		{candidateKey, "", 0, 16, 0}, {leaderKey, "", 0, 16, 0},
	}
	// These operations span all the others, so real time does not order them.
	createConcurrent := func(o operation) operation {
		o.Client, o.End, o.Outcome = "d", 50, cmp.Or(o.Outcome, outcomeAcknowledged)
		return o
	}
	newWatch := func() watchRecord {
		return watchRecord{
			Client: "watcher", Prefix: rootPrefix, StartRevision: 2, Cursor: nextRevision - 1,
			Batches:  []eventBatch{{100, slices.Clone(events)}},
			Previous: []entry{{}, {}, events[0]},
		}
	}
	return &record{
		Operations: []operation{
			{Client: "a", Kind: kindPut, Key: key, Value: "0 put", Start: 1, End: 2, Outcome: outcomeAcknowledged,
				Revision: 2, HadEffect: true, MustSucceed: true},
			{Client: "a", Kind: kindCompareAndSwap, Key: counterKey, Value: "1 swap", Start: 3, End: 4,
				Outcome: outcomeAcknowledged, Revision: 3, HadEffect: true},
			{Client: "b", Kind: kindCompareAndSwap, Key: counterKey, Value: "1 failed", Start: 3, End: 4,
				Outcome: outcomeAcknowledged, Revision: 3},
			{Client: "a", Kind: kindDelete, Key: key, Start: 5, End: 6, Outcome: outcomeAcknowledged, Revision: 4,
				HadEffect: true},
			{Client: "c", Kind: kindRead, Key: counterKey, Start: 7, End: 8, Outcome: outcomeAcknowledged, Revision: 4,
				Entries: []entry{events[1]}},
			{Client: "b", Kind: kindMonotonicRead, Key: resourceKey, Start: 7, End: 8, Outcome: outcomeAcknowledged,
				Revision: 3},
			{Client: "a", Kind: kindPut, Key: key, Value: "0 unknown", Start: 9, End: 10, Outcome: outcomeUnknown},
			{Client: "a", Kind: kindGuardedPut, Key: resourceKey, Value: "6 guarded", GuardKey: lockKey,
				ExpectedRevision: 6, Start: 11, End: 12, Outcome: outcomeAcknowledged, Revision: 7, HadEffect: true},
			createConcurrent(operation{
				Kind: kindTransaction, Key: transactionKey, Value: "0 both", Revision: 11, HadEffect: true,
				Entries: []entry{{}, events[9], events[10]},
			}),
			createConcurrent(operation{
				Kind: kindPagedRead, Key: dataPrefix, Revision: 3, Entries: []entry{events[0], events[1]},
			}),
			createConcurrent(operation{
				Kind: kindHistoricalRead, Key: counterKey, Start: 20, ReadRevision: 2, Revision: 2,
			}),
			createConcurrent(operation{
				Kind: kindHistoricalRead, Key: counterKey, ReadRevision: 2, Outcome: outcomeCompacted,
			}),
			createConcurrent(operation{Kind: kindSerializableRead, Key: counterKey, Revision: 2}),
			createConcurrent(operation{Kind: kindWatchStart, Start: 20, Revision: 7}),
			createConcurrent(operation{Kind: kindRevoke, Key: deadKey, Revision: 10}),
			createConcurrent(operation{Kind: kindTryLock, Key: lockKey, Revision: 6, HadEffect: true}),
			createConcurrent(operation{Kind: kindTryLock, Key: busyLockName + "/2", Revision: 6}),
			createConcurrent(operation{Kind: kindTryLock, Key: candidateKey}),
			createConcurrent(operation{
				Kind: kindProclaim, Key: leaderKey, Value: "13 proclaimed", GuardKey: leaderKey, ExpectedRevision: 13,
				Revision: 15, HadEffect: true,
			}),
			createConcurrent(operation{
				Kind: kindLeaderRead, Key: electionName + "/", Revision: 14, Entries: []entry{events[12]},
			}),
			createConcurrent(operation{
				Kind: kindPut, Key: key, Value: "0 unauthorized", IsUnauthorized: true, Outcome: outcomeUnknown,
			}),
			createConcurrent(operation{
				Kind: kindKeyRead, Key: key, Start: 20, Revision: 7, Entries: []entry{events[3]},
			}),
			createConcurrent(operation{
				Kind: kindPut, Key: deadKey, Value: "0 late", Lease: 1, Outcome: outcomeLeaseNotFound,
			}),
		},
		Watches: []watchRecord{newWatch(), newWatch()},
		Holds: []lockHold{
			{"a", busyLockName, 6, 10, 20}, {"b", busyLockName, 11, 21, 30}, {"d", electionName, 13, 15, 25},
		},
		Observers:   []observerRecord{{"a", []entry{events[12], events[14]}}},
		Compactions: []compactionRecord{{3, 30, 31, true}},
		Refusals:    []refusalRecord{{"retire", "billing", true, "1 of group billing"}},
		Steps:       []stepResult{{"promote", "done", operatorIdentity}, {"retire", "refused", operatorIdentity}},
		AuditLog: []stepResult{
			{"promote", "done", operatorIdentity}, {"promote", "decided", ""}, {"retire", "refused", operatorIdentity},
		},
		Leases:        []leaseRecord{{"a", deadKey, 90, true, 95}, {"a", keptKey, 0, false, 0}},
		Renewals:      []renewalRecord{{"a", 1, 1, shortTTL, shortTTL}, {"a", 0, 0, 0, 0}},
		FirstRevision: 2,
		FinalRevision: nextRevision - 1,
		FinalEntries:  []entry{events[3], events[1], events[5], events[9], events[10], events[7]},
	}
}

func createRecordWithFilteredWatch() *record {
	r := createValidRecord()
	deletion := r.Watches[0].Batches[0].Events[2]
	r.Watches = append(r.Watches, watchRecord{
		Client: "filtered", Prefix: deletion.Key, StartRevision: 2, Cursor: nextRevision - 1, SkipsPuts: true,
		Batches: []eventBatch{{100, []entry{deletion}}}, Progress: []progressRecord{{100, 3}},
	})
	return r
}

func TestCheckerRejectsPlantedViolations(t *testing.T) {
	if violations := checkRecord(createRecordWithFilteredWatch()); len(violations) > 0 {
		t.Fatalf("the valid record has violations: %v", violations)
	}
	editEvents := func(r *record, edit func([]entry) []entry) {
		for _, watch := range r.Watches[:2] {
			watch.Batches[0].Events = edit(watch.Batches[0].Events)
		}
	}
	appendEvent := func(r *record, event entry) {
		r.FinalRevision++
		editEvents(r, func(events []entry) []entry { return append(events, event) })
	}
	setLockValues := func(r *record, hasRandomValue bool, value string, keys ...string) {
		r.Operations[tryLockIndex].HasRandomValue = hasRandomValue
		editEvents(r, func(events []entry) []entry {
			for index, event := range events {
				if event.Version > 0 && slices.Contains(keys, event.Key) {
					events[index].Value = value
				}
			}
			return events
		})
	}
	withLibraryLock := createValidRecord()
	setLockValues(withLibraryLock, true, "1f", lockKey)
	if violations := checkRecord(withLibraryLock); len(violations) > 0 {
		t.Fatalf("the record with a library lock has violations: %v", violations)
	}
	for _, planted := range []struct {
		name, rule string
		plant      func(*record)
	}{
		{"lost write", "P1 acknowledged write", func(r *record) { r.Operations[putIndex].Value = "0 lost" }},
		{"stock lock key with a value", "P1 acknowledged write", func(r *record) {
			setLockValues(r, false, "1f", lockKey)
		}},
		{"library lock key without a value", "P1 acknowledged write", func(r *record) {
			setLockValues(r, true, "", lockKey)
		}},
		{"library lock key with another key's value", "P1 acknowledged write", func(r *record) {
			setLockValues(r, true, "1f", lockKey, candidateKey)
		}},
		{"write past the final state", "P1 acknowledged write", func(r *record) {
			r.Operations[readIndex].Revision = nextRevision
		}},
		{"two histories", "P1 one history", func(r *record) { r.Watches[1].Batches[0].Events[0].Value = "0 other" }},
		{"missing revision", "P1 no gap", func(r *record) { r.FinalRevision++ }},
		{"skipped version", "P1 version chain", func(r *record) {
			appendEvent(r, entry{resourceKey, "6 skipped", 7, nextRevision, 3})
		}},
		{"key missing on the target", "P1 final state", func(r *record) { r.FinalEntries = r.FinalEntries[1:] }},
		{"monotonic read goes back", "P2 monotonic", func(r *record) { r.Operations[monotonicReadIndex].Revision = 2 }},
		{"read older than an event", "P2 monotonic", func(r *record) {
			r.Watches[0].Client, r.Watches[0].Batches[0].ReceivedAt = "b", 6
		}},
		{"stale read", "linearizable", func(r *record) { r.Operations[readIndex].Revision = 3 }},
		{"write visible before it was sent", "linearizable", func(r *record) {
			r.Operations[unknownPutIndex].Start = 13
		}},
		{"incorrect read", "read result", func(r *record) { r.Operations[readIndex].Entries = nil }},
		{"swap despite a mismatch", "condition", func(r *record) { r.Operations[swapIndex].ExpectedRevision = 2 }},
		{"swap fails despite a match", "condition", func(r *record) {
			r.Operations[failedSwapIndex].ExpectedRevision = 3
		}},
		{"guard ignored", "condition", func(r *record) { r.Operations[guardedPutIndex].ExpectedRevision = 5 }},
		{"missed event", "P3 exactly once", func(r *record) {
			r.Watches[1].Batches[0].Events = slices.Delete(r.Watches[1].Batches[0].Events, 2, 3)
		}},
		{"progress past an event", "P3 exactly once", func(r *record) { r.Watches[1].Batches = nil }},
		{"reordered events", "P3 exactly once", func(r *record) {
			slices.Reverse(r.Watches[1].Batches[0].Events[1:3])
		}},
		{"repeated batch", "P3 whole revisions", func(r *record) {
			r.Watches[1].Batches = slices.Repeat(r.Watches[1].Batches, 2)
		}},
		{"closed watch", "P3 explicit end", func(r *record) { r.Watches[1].Error = "closed" }},
		{"compacted without a compaction", "P3 explicit end", func(r *record) { r.Watches[1].IsCompacted = true }},
		{"two holders", "P4 one holder", func(r *record) { r.Holds[1].Start = 19 }},
		{"repeated token", "P4 token order", func(r *record) { r.Holds[1].Token = 6 }},
		{"write with an old token", "P4 fenced resource", func(r *record) {
			appendEvent(r, entry{resourceKey, "5 old", 7, nextRevision, 2})
		}},
		{"failed request", "P5 progress", func(r *record) { r.Operations[putIndex].Outcome = outcomeUnknown }},
		{"retry executed twice", "P6 at most once", func(r *record) {
			appendEvent(r, entry{dataPrefix + "0", "0 unknown", 5, nextRevision, 2})
		}},
		{"rejected write executed", "P6 no effect", func(r *record) {
			r.Operations[unknownPutIndex].Outcome = outcomeRejected
		}},
		{"delete executed twice", "P6 no extra write", func(r *record) {
			appendEvent(r, entry{r.Operations[deleteIndex].Key, "", 0, nextRevision, 0})
		}},
		{"lost increment", "P6 counter", func(r *record) {
			appendEvent(r, entry{counterKey, "1 again", 3, nextRevision, 2})
		}},
		{"early expiry", "P7 no early expiry", func(r *record) { r.Leases[0].ValidUntil = 101 }},
		{"early expiry after a short pause of etcd", "P7 no early expiry", func(r *record) {
			r.Leases[0].ValidUntil, r.MemberPauses = 101, []faultRecord{{Start: 1, End: 99}}
		}},
		{"early expiry during a pause of etcd", "P7 no early expiry", func(r *record) {
			r.Leases[0].ValidUntil, r.MemberPauses = 101, []faultRecord{{Start: -time.Second, End: 101}}
		}},
		{"early expiry long after a pause of etcd", "P7 no early expiry", func(r *record) {
			r.Leases[0].ValidUntil, r.MemberPauses = 101, []faultRecord{{Start: -time.Minute, End: -4 * time.Second}}
		}},
		{"renewed lease expires", "P7 renewed lease", func(r *record) { r.Leases[0].IsAbandoned = false }},
		{"dead lease survives", "P7 dead lease", func(r *record) { r.Leases[1].IsAbandoned = true }},
		{"half of a transaction", "transaction", func(r *record) {
			r.Operations[transactionIndex] = operation{
				Kind: kindTransaction, Key: transactionKey, Value: "0 both", Outcome: outcomeUnknown,
			}
			editEvents(r, func(events []entry) []entry { return slices.Delete(events, 10, 11) })
		}},
		{"reply from a second execution", "transaction", func(r *record) {
			r.Operations[transactionIndex].Entries[0] = r.Operations[transactionIndex].Entries[1]
		}},
		{"lost transaction", "P1 acknowledged write", func(r *record) {
			r.Operations[transactionIndex].Value = "0 lost"
		}},
		{"revision split between batches", "P3 whole revisions", func(r *record) {
			events := r.Watches[1].Batches[0].Events
			r.Watches[1].Batches = []eventBatch{{100, events[:10]}, {101, events[10:]}}
		}},
		{"incorrect previous version", "P3 previous version", func(r *record) {
			r.Watches[1].Previous[2].Value = "0 other"
		}},
		{"previous version missing without a compaction", "P3 previous version", func(r *record) {
			r.Watches[1].Previous[2] = entry{}
		}},
		{"watch from now starts in the past", "linearizable", func(r *record) {
			r.Operations[watchStartIndex].Revision = 6
		}},
		{"pages of two revisions", "read result", func(r *record) { r.Operations[pagedReadIndex].Revision = 2 }},
		{"read of a compacted revision", "compaction", func(r *record) {
			r.Operations[historicalReadIndex].Start = 32
		}},
		{"compacted read at the compaction revision", "compaction", func(r *record) {
			r.Operations[compactedReadIndex].ReadRevision = 3
		}},
		{"compacted read before the compaction", "compaction", func(r *record) {
			r.Operations[compactedReadIndex].End = 29
		}},
		{"seen revision is in the future", "P2 monotonic", func(r *record) {
			r.Operations[compactedReadIndex].Outcome = outcomeFutureRevision
		}},
		{"stale serializable read", "linearizable", func(r *record) { r.Operations[serializableReadIndex].Start = 20 }},
		{"revocation leaves a key", "revocation", func(r *record) { r.Operations[revokeIndex].Revision = 9 }},
		{"TryLock acquires a held lock", "condition", func(r *record) {
			r.Operations[tryLockIndex].Key, r.Operations[tryLockIndex].Revision = candidateKey, 14
		}},
		{"conflict on a free lock", "condition", func(r *record) { r.Operations[conflictIndex].Revision = 5 }},
		{"etcd conflict on a free lock", "condition", func(r *record) {
			r.Operations[stockConflictIndex].Key = lockKey
		}},
		{"conflict writes a key", "conflict writes nothing", func(r *record) {
			r.Operations[conflictIndex].Key, r.Operations[conflictIndex].Revision = candidateKey, 14
		}},
		{"waiter acts as the holder", "P4 arrival order", func(r *record) {
			r.Operations[proclaimIndex].GuardKey, r.Operations[proclaimIndex].ExpectedRevision = candidateKey, 14
		}},
		{"two leaders", "P4 one holder", func(r *record) { r.Holds[0].Name = electionName }},
		{"deposed leader proclaims", "condition", func(r *record) {
			r.Operations[proclaimIndex].ExpectedRevision = 12
		}},
		{"leader read returns a waiter", "read result", func(r *record) {
			r.Operations[leaderReadIndex].Entries[0] = entry{candidateKey, "", 14, 14, 1}
		}},
		{"observer yields a waiter", "observed leader", func(r *record) {
			r.Observers[0].Leaders[1] = entry{candidateKey, "", 14, 14, 1}
		}},
		{"observer yields an unwritten value", "observed leader", func(r *record) {
			r.Observers[0].Leaders[1].Value = "13 other"
		}},
		{"observer goes back", "observed order", func(r *record) { slices.Reverse(r.Observers[0].Leaders) }},
		{"cancelled acquisition leaves a key", "no ownerless key", func(r *record) {
			appendEvent(r, entry{cancelledLockName + "/1", "", nextRevision, nextRevision, 1})
		}},
		{"unauthorized write executed", "authorization", func(r *record) {
			r.Operations[unauthorizedPutIndex].Value = "0 unknown"
		}},
		{"unauthorized read answered", "authorization", func(r *record) {
			r.Operations[readIndex].IsUnauthorized = true
		}},
		{"stale read of one key", "linearizable", func(r *record) { r.Operations[keyReadIndex].Revision = 5 }},
		{"read of one key returns another", "read result", func(r *record) {
			r.Operations[keyReadIndex].Key = counterKey
		}},
		{"event after a cursor that covers it", "P3 progress order", func(r *record) {
			r.Watches[2].Progress[0].Revision = 4
		}},
		{"filter removes the other events", "P3 exactly once", func(r *record) {
			r.Watches[2].SkipsPuts, r.Watches[2].SkipsDeletes = false, true
		}},
		{"filter is ignored", "P3 exactly once", func(r *record) { r.Watches[1].SkipsDeletes = true }},
		{"lease not found for a put without one", "incorrect error", func(r *record) {
			r.Operations[lateLeasePutIndex].Lease = 0
		}},
		{"put executed despite lease not found", "P6 no effect", func(r *record) {
			r.Operations[lateLeasePutIndex].Value = "0 dead"
		}},
		{"valid lease is reported as ended", "P7 reported end", func(r *record) { r.Leases[0].ReportedEndedAt = 89 }},
		{"renewal answers another lease", "P7 renewal answer", func(r *record) { r.Renewals[0].AnsweredLease = 2 }},
		{"renewal of a lease that was never granted", "P7 renewal answer", func(r *record) {
			r.Renewals[1].TTL = shortTTL
		}},
		{"corrupt padding", "P1 acknowledged write", func(r *record) {
			r.Operations[putIndex].Value = markPadding("0 put", 100)
			editEvents(r, func(events []entry) []entry {
				padded := []byte(addPadding(r.Operations[putIndex].Value))
				padded[50]++
				events[0].Value = removePadding(padded)
				return events
			})
		}},
		{"write lost among hidden revisions", "P1 acknowledged write", func(r *record) {
			r.HasHiddenRevisions = true
			editEvents(r, func(events []entry) []entry { return slices.Delete(events, 5, 6) })
		}},
		{"write that no watch received among hidden revisions", "P1 final state", func(r *record) {
			r.HasHiddenRevisions = true
			editEvents(r, func(events []entry) []entry { return slices.Delete(events, 3, 4) })
		}},
		{"retire with a dependent client", "refusal", func(r *record) { r.Refusals[0].IsRefused = false }},
		{"refusal does not list the client", "refusal", func(r *record) { r.Refusals[0].Message = "no leader" }},
		{"refused step is not logged", "audit log", func(r *record) { r.AuditLog = r.AuditLog[:2] }},
		{"step is logged without an identity", "audit log", func(r *record) { r.AuditLog[0].Identity = "" }},
	} {
		r := createRecordWithFilteredWatch()
		planted.plant(r)
		if violations := checkRecord(r); !slices.ContainsFunc(violations, func(found violation) bool {
			return found.rule == planted.rule
		}) {
			t.Errorf("%s: violations are %v, expected one of rule %q", planted.name, violations, planted.rule)
		}
	}
}
