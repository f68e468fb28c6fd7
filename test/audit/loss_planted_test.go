//go:build faults

package audit_test

import (
	"slices"
	"testing"
	"time"
)

// The indexes of the operations and watches in createLossRecord.
const (
	keptPutIndex = iota
	lostPutIndex
	retriedPutIndex
	laterReadIndex
	lostReadIndex
)

const (
	lostWatchIndex = iota
	laterWatchIndex
	crossingWatchIndex
)

// createLossRecord returns a valid record in which revisions 2 to 4 are kept, and 5 to 7 are lost at time 100.
// The lost ones have the first attempt of a put that is retried afterwards.
func createLossRecord(base int64) *record {
	const key, retriedKey, leasedKey = dataPrefix + "0", dataPrefix + "retried", keptPrefix + "1"
	before := []entry{
		{dataPrefix + "1", "0 first", 2, 2, 1}, {leasedKey, "0 leased", 3, 3, 1}, {key, "0 kept", 4, 4, 1},
		{key, "0 lost", 4, 5, 2}, {retriedKey, "0 retried", 6, 6, 1}, {lockKey, "", 7, 7, 1},
	}
	after := []entry{{retriedKey, "0 retried", base + 1, base + 1, 1}, {key, "0 later", 4, base + 2, 2}}
	createPut := func(event entry, start, end time.Duration) operation {
		return operation{
			Client: "a", Kind: kindPut, Key: event.Key, Value: event.Value, Start: start, End: end,
			Outcome: outcomeAcknowledged, Revision: event.ModRevision, HadEffect: true,
		}
	}
	createRead := func(event entry, revision int64, start time.Duration) operation {
		return operation{
			Client: "b", Kind: kindRead, Key: key, Start: start, End: start + 1,
			Outcome: outcomeAcknowledged, Revision: revision, Entries: []entry{event},
		}
	}
	return &record{
		Operations: []operation{
			createPut(before[2], 10, 11), createPut(before[3], 20, 21), createPut(after[0], 30, 121),
			createRead(before[2], base+1, 130), createRead(before[3], 5, 22), createPut(before[0], 1, 2),
			createPut(after[1], 140, 141),
		},
		Watches: []watchRecord{
			{Client: "early", Prefix: rootPrefix, StartRevision: 2, Batches: []eventBatch{{90, before}},
				IsCompacted: true},
			{Client: "late", Prefix: rootPrefix, StartRevision: base + 1, Batches: []eventBatch{{150, after}}},
			{Client: "stalled", Prefix: key, StartRevision: 2,
				Batches: []eventBatch{{50, before[2:3]}, {150, after[1:]}}},
		},
		Holds:  []lockHold{{"a", busyLockName, 7, 80, 160}, {"b", busyLockName, base + 3, 170, 180}},
		Leases: []leaseRecord{{Client: "a", Key: leasedKey}},
		Losses: []lossRecord{{
			Name: "restore", MinKeptRevision: 3, MaxKeptRevision: 4, FailedAt: 100, ServedAt: 120,
			BaseRevision: base, BaseEntries: []entry{before[2], before[0]},
		}},
		FaultsSince: base - 1, FirstRevision: 2, FinalRevision: base + 2,
		FinalEntries: []entry{after[1], before[0], after[0]},
	}
}

func TestCheckerJudgesRecordsWithDeclaredLosses(t *testing.T) {
	base := time.Now().UnixMicro()
	getEvent := func(r *record, revision int) entry { return r.Watches[lostWatchIndex].Batches[0].Events[revision-2] }
	appendEvent := func(r *record, event entry) {
		batch := &r.Watches[laterWatchIndex].Batches[0]
		batch.Events, r.FinalRevision = append(slices.Clip(batch.Events), event), event.ModRevision
		r.Watches = r.Watches[:crossingWatchIndex]
	}
	repeatLostPut := func(r *record) {
		r.FinalEntries[0] = entry{dataPrefix + "0", "0 lost", 4, base + 3, 3}
		appendEvent(r, r.FinalEntries[0])
	}
	// renumberBase gives new revisions to the kept writes at revisions 4 and 2.
	renumberBase := func(r *record, later, earlier int64) {
		r.Watches, r.Losses[0].MayRenumber = r.Watches[:crossingWatchIndex], true
		entries := r.Losses[0].BaseEntries
		entries[0].CreateRevision, entries[0].ModRevision, entries[1].CreateRevision, entries[1].ModRevision = later,
			later, earlier, earlier
		r.Watches[laterWatchIndex].Batches[0].Events[1].CreateRevision, r.FinalEntries[0].CreateRevision = later, later
		r.Operations[laterReadIndex].Entries[0], r.FinalEntries[1] = entries[0], entries[1]
	}
	// restoreLostBranch adds a second loss, which continues from revision 5 of the branch that the first has lost.
	restoreLostBranch := func(r *record, baseEntry entry) {
		second := base + 1_000_000
		event := entry{dataPrefix + "2", "0 second", second + 1, second + 1, 1}
		entries := []entry{baseEntry, getEvent(r, 2)}
		r.Losses = append(r.Losses, lossRecord{
			MinKeptRevision: 5, MaxKeptRevision: 5, FailedAt: 200, ServedAt: 220, BaseRevision: second,
			BaseEntries: entries,
		})
		r.Operations = append(r.Operations,
			operation{Kind: kindPut, Key: event.Key, Value: event.Value, Start: 230, Outcome: outcomeUnknown})
		r.Watches = append(r.Watches,
			watchRecord{Prefix: rootPrefix, StartRevision: second + 1, Batches: []eventBatch{{240, []entry{event}}}})
		r.FinalRevision, r.FinalEntries = second+1, append(slices.Clip(entries), event)
	}
	for _, planted := range []struct {
		name, rule string
		plant      func(*record)
	}{
		{"valid", "", func(*record) {}},
		{"last write of a data directory is renumbered", "", func(r *record) { renumberBase(r, base, 2) }},
		{"all writes of a data directory are renumbered", "", func(r *record) { renumberBase(r, base, base-1) }},
		{"renumbering changes the order", "P1 declared loss", func(r *record) { renumberBase(r, base-1, base) }},
		{"renumbering reuses a lost revision", "P1 declared loss", func(r *record) { renumberBase(r, 6, 2) }},
		{"backup of a lost branch is restored", "", func(r *record) { restoreLostBranch(r, getEvent(r, 5)) }},
		{"backup of a lost branch has another's key", "P1 declared loss", func(r *record) {
			restoreLostBranch(r, r.FinalEntries[0])
		}},
		{"write before the backup is lost", "P1 declared loss", func(r *record) {
			r.Losses[0].MinKeptRevision, r.Losses[0].BaseEntries = 4, r.Losses[0].BaseEntries[1:]
		}},
		{"write after the backup is kept", "P1 declared loss", func(r *record) {
			r.Losses[0].BaseEntries[0] = getEvent(r, 5)
		}},
		{"kept state is of no single revision", "P1 declared loss", func(r *record) {
			r.Losses[0].MaxKeptRevision, r.Losses[0].BaseEntries = 7, append(r.Losses[0].BaseEntries, getEvent(r, 6))
		}},
		{"kept write gets another revision", "P1 declared loss", func(r *record) {
			r.Losses[0].BaseEntries[0].ModRevision = base
		}},
		{"write after the restore is lost", "P1 final state", func(r *record) { r.FinalEntries[0] = getEvent(r, 4) }},
		{"branch starts at a lost revision", "revision reused", func(r *record) { r.Losses[0].BaseRevision = 6 }},
		{"two writes have one revision", "revision reused", func(r *record) {
			r.Operations[retriedPutIndex].Revision = 5
		}},
		{"lost token is assigned again", "P4 token order", func(r *record) { r.Holds[1].Token = 7 }},
		{"lost holder overlaps the next", "P4 one holder", func(r *record) { r.Holds[1].Start = 150 }},
		{"watch continues after a lost event", "P3 exactly once", func(r *record) {
			r.Watches[crossingWatchIndex].Batches[0].Events = []entry{getEvent(r, 4), getEvent(r, 5)}
		}},
		{"watch starts at a lost revision", "P3 lost cursor", func(r *record) {
			r.Watches = append(r.Watches, watchRecord{Prefix: counterKey, StartRevision: 6, Cursor: base + 2})
		}},
		{"watch misses a kept event", "P3 exactly once", func(r *record) {
			r.Watches[crossingWatchIndex].Batches = r.Watches[crossingWatchIndex].Batches[1:]
		}},
		{"watch misses the revocation of a lease", "P3 exactly once", func(r *record) {
			r.Watches = append(r.Watches, watchRecord{Prefix: keptPrefix, StartRevision: 4, Cursor: base + 2})
		}},
		{"watch misses an event that is lost later", "P3 exactly once", func(r *record) {
			r.Watches = append(r.Watches,
				watchRecord{Prefix: dataPrefix, StartRevision: 5, Cursor: 6, IsCompacted: true})
		}},
		{"watch is compacted after the restore", "P3 explicit end", func(r *record) {
			r.Watches[laterWatchIndex].IsCompacted = true
		}},
		{"read goes back to the backup's revision", "linearizable", func(r *record) {
			r.Operations[laterReadIndex].Revision = 4
		}},
		{"read returns a lost value", "read result", func(r *record) {
			r.Operations[laterReadIndex].Entries[0] = getEvent(r, 5)
		}},
		{"wrong read on the lost branch", "read result", func(r *record) {
			r.Operations[lostReadIndex].Entries[0] = getEvent(r, 4)
		}},
		{"lost revision is readable", "P2 lost revision", func(r *record) {
			r.Operations[lostReadIndex].Kind, r.Operations[lostReadIndex].Start = kindHistoricalRead, 125
		}},
		{"kept write is repeated by its retry", "P6 at most once", func(r *record) {
			put := &r.Operations[keptPutIndex]
			put.End, put.Revision = 160, base+3
			appendEvent(r, entry{put.Key, put.Value, 4, put.Revision, 3})
		}},
		{"retry of a kept write is rejected", "P6 no effect", func(r *record) {
			put := &r.Operations[keptPutIndex]
			put.End, put.Revision, put.HadEffect, put.Outcome = 160, 0, false, outcomeRejected
		}},
		{"lost write takes effect again", "P6 no extra write", repeatLostPut},
		{"lease survives the restore", "P7 dead lease", func(r *record) {
			r.Losses[0].BaseEntries, r.FinalEntries = append(r.Losses[0].BaseEntries, getEvent(r, 3)),
				append(r.FinalEntries, getEvent(r, 3))
		}},
	} {
		r := createLossRecord(base)
		planted.plant(r)
		requireRule(t, checkLossRecord(r), planted.name, planted.rule)
	}
}
