//go:build faults

package audit_test

import (
	"maps"
	"slices"
	"testing"
	"time"
)

// A primary that may have lost history bumps its revision to its Unix time in microseconds, and by at least
// minBumpLength.
const minBumpLength = 1 << 16

// gap is one or more adjacent revision bumps from revision from, which has events, to revision to, which has none.
type gap struct{ from, to int64 }

// findGaps lists the revisions that have events, and requires that only a revision bump to a recent time, after a
// fault, separates two of them.
func (c *checker) findGaps() {
	c.eventRevisions = slices.DeleteFunc(slices.Sorted(maps.Keys(c.revisions)), func(revision int64) bool {
		return revision < c.FirstRevision || revision > c.FinalRevision
	})
	previous := c.FirstRevision - 1
	for _, revision := range append(slices.Clip(c.eventRevisions), c.FinalRevision+1) {
		if revision > previous+minBumpLength && time.Since(time.UnixMicro(revision)).Abs() < 24*time.Hour {
			c.require(c.FaultsSince != 0 && c.FaultsSince < revision, "P1 no gap",
				"the revision jumps from %d to %d, before any fault", previous, revision-1)
			c.gaps = append(c.gaps, gap{previous, revision - 1})
		} else {
			c.require(revision == previous+1 ||
				c.HasHiddenRevisions, "P1 no gap", "no watch received revisions %d to %d", previous+1, revision-1)
		}
		previous = revision
	}
}

// mayBeSkipped reports whether a revision bump may have skipped revision. Adjacent revision bumps look like one.
func (c *checker) mayBeSkipped(revision int64) bool {
	return slices.ContainsFunc(c.gaps, func(g gap) bool { return g.from < revision && revision < g.to })
}

// mayBeUncertain reports whether revision precedes a revision bump, and neither it nor a later one reached a client
// before the time of that revision bump, or of the restored backup. Its write was then in flight during a restart or
// that backup; see journal/bugs/bug-uncertain-revision-keeps-its-number.md.
func (c *checker) mayBeUncertain(revision int64) bool {
	index := slices.IndexFunc(c.gaps, func(g gap) bool { return revision <= g.from })
	if index < 0 || c.StartedAt == 0 {
		return false
	}
	bumpedAt := time.Duration(c.gaps[index].to-c.StartedAt) * time.Microsecond
	if revision <= c.LastBackupWrite {
		bumpedAt = min(bumpedAt, c.BackupAt)
	}
	for seenRevision, seenAt := range c.firstSeenAt {
		if seenRevision > revision && seenAt <= bumpedAt {
			return false
		}
	}
	return c.firstSeenAt[revision] > bumpedAt &&
		!slices.ContainsFunc(c.Operations, func(o operation) bool {
			return o.Revision >= revision && o.End <= bumpedAt
		})
}

// isSkipped reports whether a revision bump certainly skipped revision. Hidden revisions hide the ends of a gap, and
// neither etcd nor its gateways know of one.
func (c *checker) isSkipped(revision int64) bool {
	return !c.HasHiddenRevisions && slices.ContainsFunc(c.gaps, func(g gap) bool {
		return g.from < revision && revision < g.from+minBumpLength || g.to-minBumpLength < revision && revision < g.to
	})
}

func TestCheckerJudgesRecordsWithGap(t *testing.T) {
	bumpEnd := time.Now().UnixMicro()
	first, second := entry{rootPrefix + "kept/2", "", bumpEnd + 1, bumpEnd + 1, 1},
		entry{rootPrefix + "kept/3", "", bumpEnd + 2, bumpEnd + 2, 1}
	addWatch := func(r *record, start int64, isCompacted bool, batches ...eventBatch) {
		r.Watches = append(r.Watches, watchRecord{
			Client: "late", Prefix: rootPrefix, StartRevision: start, IsCompacted: isCompacted, Batches: batches,
		})
	}
	batch := eventBatch{200, []entry{first, second}}
	for _, planted := range []struct {
		name, rule string
		plant      func(*record)
	}{
		{"valid", "", func(r *record) {
			addWatch(r, nextRevision, false, batch)
			addWatch(r, nextRevision+1, true)
			addWatch(r, bumpEnd, false, batch)
			r.Operations[compactedReadIndex].ReadRevision = nextRevision
		}},
		{"jump to another time", "P1 no gap", func(r *record) { r.FinalRevision = 2 * bumpEnd }},
		{"jump without a fault", "P1 no gap", func(r *record) { r.FaultsSince = 0 }},
		{"jump before the first fault", "P1 no gap", func(r *record) { r.FaultsSince = bumpEnd + 1_000_000 }},
		{"event missed after the gap", "P3 exactly once", func(r *record) {
			r.Watches[1].Batches[1].Events = []entry{second}
		}},
		{"event missed before the gap", "P3 exactly once", func(r *record) {
			addWatch(r, nextRevision-1, false, batch)
		}},
		{"watch continues from inside the gap", "P3 lost cursor", func(r *record) {
			addWatch(r, nextRevision+1, false, batch)
		}},
		{"watch from before the gap is compacted", "P3 explicit end", func(r *record) {
			addWatch(r, nextRevision, true)
		}},
		{"watch after a revision that was seen before the revision bump is compacted", "P3 explicit end",
			func(r *record) {
				r.StartedAt = bumpEnd - 1
				addWatch(r, nextRevision, true)
			}},
		{"read inside the gap", "compaction", func(r *record) {
			r.Operations[historicalReadIndex].Revision = nextRevision
		}},
		{"write lost in the gap", "P1 acknowledged write", func(r *record) {
			r.Operations = append(r.Operations, operation{
				Kind: kindPut, Key: counterKey, Value: "0 lost", End: 50, Outcome: outcomeAcknowledged,
				Revision: nextRevision, HadEffect: true,
			})
		}},
	} {
		r := createValidRecord()
		r.FaultsSince = bumpEnd - 1
		r.FinalRevision, r.FinalEntries = second.ModRevision, append(r.FinalEntries, first, second)
		for index := range r.Watches {
			r.Watches[index].Batches = append(r.Watches[index].Batches, batch)
		}
		planted.plant(r)
		requireRule(t, checkRecord(r), planted.name, planted.rule)
	}
}

func TestCheckerJudgesCompactionBeforeBump(t *testing.T) {
	bumpEnd := time.Now().UnixMicro()
	first := entry{rootPrefix + "kept/2", "", bumpEnd + 1, bumpEnd + 1, 1}
	lateWatch := watchRecord{Client: "late", Prefix: rootPrefix, StartRevision: 9, IsCompacted: true}
	for _, planted := range []struct {
		name, rule string
		plant      func(*record)
	}{
		{"valid", "", func(*record) {}},
		{"watch starts just after an uncertain revision", "", func(r *record) {
			r.Watches = append(r.Watches, lateWatch)
		}},
		{"revision that was in flight during the backup", "", func(r *record) {
			r.StartedAt, r.LastBackupWrite, r.Watches = bumpEnd-1, 9, append(r.Watches, lateWatch)
		}},
		{"revision that was written after the backup", "P3 explicit end", func(r *record) {
			r.StartedAt, r.LastBackupWrite, r.Watches = bumpEnd-1, 7, append(r.Watches, lateWatch)
		}},
		{"revision that was seen before the backup", "P3 explicit end", func(r *record) {
			r.StartedAt, r.LastBackupWrite, r.BackupAt, r.Watches = bumpEnd-1, 9, 190, append(r.Watches, lateWatch)
		}},
		{"earlier watch ends at the gap after receiving the uncertain events", "P3 explicit end", func(r *record) {
			r.Watches = append(r.Watches, watchRecord{
				Client: "early", Prefix: rootPrefix, StartRevision: 2, IsCompacted: true,
				Batches: r.Watches[0].Batches[:1],
			})
		}},
		{"a watch received a later revision before the revision bump", "P3 explicit end", func(r *record) {
			batch := eventBatch{-1, []entry{r.Watches[0].Batches[0].Events[7]}}
			r.Watches = append(r.Watches, watchRecord{
				Client: "fast", Prefix: rootPrefix + "kept/1", StartRevision: 9, Batches: []eventBatch{batch},
			}, lateWatch)
		}},
		{"a watch's cursor had passed the revision, without an event", "P3 explicit end", func(r *record) {
			r.Watches = append(r.Watches, watchRecord{
				Client: "idle", Prefix: rootPrefix + "none", StartRevision: 2, Cursor: 9, IsCompacted: true,
			})
		}},
	} {
		r := createValidRecord()
		r.FaultsSince, r.StartedAt = bumpEnd-1, bumpEnd
		r.FinalRevision, r.FinalEntries = first.ModRevision, append(r.FinalEntries, first)
		for index := range r.Watches {
			r.Watches[index].Batches = append(r.Watches[index].Batches, eventBatch{200, []entry{first}})
		}
		planted.plant(r)
		requireRule(t, checkRecord(r), planted.name, planted.rule)
	}
}

// requireRule requires a violation of rule, or none at all if rule is empty.
func requireRule(t *testing.T, violations []violation, name, rule string) {
	t.Helper()
	if found := slices.ContainsFunc(violations, func(found violation) bool {
		return found.rule == rule
	}); !found && (rule != "" || len(violations) > 0) {
		t.Errorf("%s: violations are %v, expected rule %q", name, violations, rule)
	}
}
