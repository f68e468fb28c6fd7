package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/test/testsupport"
)

// logWrite extends a log through lastIndex with entries of entryTerm, while the node is in writeTerm. The first entry
// of a term is empty.
type logWrite struct{ writeTerm, entryTerm, lastIndex uint64 }

// buildReport returns the report of a restarted node whose log is the result of writes.
func buildReport(t *testing.T, owner nodeID, writes ...logWrite) report {
	var stored storedState
	var last entryID
	for _, write := range writes {
		for stored.term = write.writeTerm; last.Index < write.lastIndex; last = (entryID{
			Term: write.entryTerm, Index: last.Index + 1,
		}) {
			entry := &raftpb.Entry{Term: new(write.entryTerm), Index: new(last.Index + 1)}
			if last.Term == write.entryTerm {
				entry.Data = []byte("command")
			}
			stored.entries, stored.writeTerms = append(stored.entries, entry),
				append(stored.writeTerms, write.writeTerm)
		}
	}
	storage := newLogStorage(func() entryID { return entryID{} })
	testsupport.RequireNoError(t, storage.load(stored))
	return newReporter(1, identity{Instance: 1, IsComplete: true, Owner: owner}, storage,
		newTestTable(1, 5)).getReport()
}

func TestCommittedIndexNeedsAQuorumOfDistinctLogsInTheEntrysTerm(t *testing.T) {
	const clockTerm = 1_800_000_000_000
	newReport := func(owner nodeID, term, lastTerm, lastIndex uint64) report {
		return buildReport(t, owner, logWrite{term, lastTerm, lastIndex})
	}
	// extendQuorum returns three logs that held index 7 in term 2, and then had writes.
	extendQuorum := func(writes ...logWrite) (reports []report) {
		for owner := range nodeID(3) {
			reports = append(reports, buildReport(t, owner+1, append([]logWrite{{2, 2, 7}}, writes...)...))
		}
		return reports
	}
	joinedCopy := newReport(2, 2, 2, 9)
	joinedCopy.Identity.CopiedEnd = joinedCopy.Last
	for _, c := range []struct {
		name     string
		reports  []report
		expected uint64
	}{
		{"the third longest log", []report{
			newReport(1, 2, 2, 9), newReport(2, 2, 2, 7), newReport(3, 2, 2, 8), newReport(4, 2, 2, 5),
		}, 7},
		{"votes in the next term", []report{newReport(1, 3, 2, 9), newReport(2, 3, 2, 9), newReport(3, 2, 2, 9)}, 9},
		{"a copy that a later leader may have sent",
			[]report{newReport(1, 4, 2, 9), newReport(2, 2, 2, 9), newReport(3, 2, 2, 9)}, 0},
		{"one index in two terms", []report{newReport(1, 3, 3, 9), newReport(2, 2, 2, 9), newReport(3, 2, 2, 9)}, 0},
		{"copies of one directory", []report{newReport(1, 2, 2, 9), newReport(1, 2, 2, 9), newReport(3, 2, 2, 9)}, 0},
		{"a copy that has joined under its own name",
			[]report{newReport(1, 2, 2, 9), joinedCopy, newReport(3, 2, 2, 9)}, 0},
		{"directories without an owner", []report{newReport(0, 2, 2, 9), newReport(0, 2, 2, 9), newReport(0, 2, 2, 9)},
			9},
		{"a checkpoint", []report{{Checkpoint: entryID{Term: 2, Index: 6}}}, 6},
		{"a crash after failed elections", extendQuorum(logWrite{5, 2, 7}), 7},
		{"a crash with a new leader's entry on one disk",
			append(extendQuorum()[:2], extendQuorum(logWrite{3, 3, 8})[2]), 7},
		{"a tail that an ordinary term has committed", extendQuorum(logWrite{4, 2, 9}, logWrite{4, 4, 10}), 10},
		{"a late poll during the clock-derived election", extendQuorum(logWrite{clockTerm, 2, 7}), 7},
		{"a late poll or a crash before the restart command",
			extendQuorum(logWrite{clockTerm, 2, 9}, logWrite{clockTerm, clockTerm, 10}), 7},
		{"a crash after the restart command",
			extendQuorum(logWrite{clockTerm, 2, 9}, logWrite{clockTerm, clockTerm, 11}), 11},
	} {
		if actual := findCommittedEntry(5, entryID{}, c.reports).Index; actual != c.expected {
			t.Errorf("%s: the committed index is %d, expected %d", c.name, actual, c.expected)
		}
	}
}
