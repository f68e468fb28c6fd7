package consensus

import "testing"

func TestCommittedIndexNeedsAQuorumOfDistinctLogsInTheEntrysTerm(t *testing.T) {
	newReport := func(owner nodeID, term, lastTerm, lastIndex uint64) report {
		return report{Identity: identity{Owner: owner}, Term: term, Last: entryID{Term: lastTerm, Index: lastIndex}}
	}
	for _, c := range []struct {
		name         string
		reports      []report
		assumedCount int
		expected     uint64
	}{
		{"the third longest log", []report{newReport(1, 2, 2, 9), newReport(2, 2, 2, 7), newReport(3, 2, 2, 8), newReport(4, 2, 2, 5)}, 0, 7},
		{"a silent node that may hold more", []report{newReport(1, 2, 2, 9), newReport(2, 2, 2, 7), newReport(3, 2, 2, 8), newReport(4, 2, 2, 5)}, 1, 8},
		{"votes in the next term", []report{newReport(1, 3, 2, 9), newReport(2, 3, 2, 9), newReport(3, 2, 2, 9)}, 0, 9},
		{"a copy that a later leader may have sent", []report{newReport(1, 4, 2, 9), newReport(2, 2, 2, 9), newReport(3, 2, 2, 9)}, 0, 0},
		{"one index in two terms", []report{newReport(1, 3, 3, 9), newReport(2, 2, 2, 9), newReport(3, 2, 2, 9)}, 0, 0},
		{"copies of one directory", []report{newReport(1, 2, 2, 9), newReport(1, 2, 2, 9), newReport(3, 2, 2, 9)}, 0, 0},
		{"directories without an owner", []report{newReport(0, 2, 2, 9), newReport(0, 2, 2, 9), newReport(0, 2, 2, 9)}, 0, 9},
	} {
		if actual := findCommittedIndex(5, c.reports, c.assumedCount); actual != c.expected {
			t.Errorf("%s: the committed index is %d, expected %d", c.name, actual, c.expected)
		}
	}
}

func TestLatePollTakesTheProofOfAnEarlierOne(t *testing.T) {
	const storedIndex, clockTerm = 3690, 1_800_000_000_000
	newReport := func(owner nodeID, term uint64, last entryID, committedIndex uint64) report {
		return report{Identity: identity{Instance: 1, IsComplete: true, Owner: owner}, Term: term, Last: last, CommittedIndex: committedIndex}
	}
	stored := entryID{Term: 2, Index: storedIndex}
	for name, elected := range map[string]entryID{"in an election": stored, "after an election": {Term: clockTerm, Index: storedIndex + 2}} {
		reports := []report{newReport(2, 2, stored, 0)}
		for _, owner := range []nodeID{1, 3, 4} {
			reports = append(reports, newReport(owner, clockTerm, elected, storedIndex))
		}
		decision, err := decideJoin(5, 5, newReport(5, 2, stored, 0), reports)
		if err != nil || decision.committedIndex != storedIndex {
			t.Errorf("%s: the committed index is %d with error %v, expected %d", name, decision.committedIndex, err, storedIndex)
		}
	}
}
