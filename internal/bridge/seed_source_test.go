package bridge

import (
	"testing"
	"time"
)

func TestCopyReadsMostPagesFromTheExpectedNode(t *testing.T) {
	const pageCount, fast, slow = 1100, 10 * time.Millisecond, 110 * time.Millisecond
	for _, test := range []struct {
		name string
		// Node 0 is the leader, and node 1 the preferred follower.
		durations []time.Duration
		expected  int
	}{
		{"all are normal", []time.Duration{fast, normalPageDuration, fast}, 1},
		{"one follower is slow", []time.Duration{fast, slow, fast}, 2},
		{"all followers are slow", []time.Duration{fast, slow + fast, slow}, 2},
		{"all followers are far slower than the leader", []time.Duration{fast, time.Second, time.Second}, 0},
	} {
		durations, readCounts := pageDurations{}, map[int]int{}
		var total time.Duration
		for range pageCount {
			sources := []seedSource{{isLeader: true}, {index: 1}, {index: 2}}
			durations.sortSources(sources)
			index := sources[0].index
			durations.recordRead(index, 1, test.durations[index])
			readCounts[index]++
			total += test.durations[index]
		}
		t.Logf("%s: %v of simulated time", test.name, total)
		if readCounts[test.expected] < pageCount-20 {
			t.Errorf("%s: read counts are %v, expected nearly all on node %d", test.name, readCounts, test.expected)
		}
	}
}
