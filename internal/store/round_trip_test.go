package store

import (
	"testing"
	"time"
)

func TestRoundTripIgnoresOneSlowWindowAndFollowsTwo(t *testing.T) {
	var tracker roundTripTracker
	now := time.Now()
	for index, step := range []struct{ sample, expected time.Duration }{
		{5, 0}, {6, 5}, {90, 6}, {7, 7}, {80, 7}, {85, 80}, {3, 3},
	} {
		now = now.Add(roundTripWindow)
		tracker.recordSample(now, step.sample)
		if actual := tracker.getMinimum(); actual != step.expected {
			t.Fatalf("the minimum is %v after sample %d, expected %v", actual, index, step.expected)
		}
	}
}
