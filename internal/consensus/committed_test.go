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
