package headroom

import (
	"math"
	"testing"
	"time"
)

func TestPassTakesThreadsByItsSize(t *testing.T) {
	stalled := Reading{Latency: time.Minute, Limit: time.Millisecond}
	for name, test := range map[string]struct {
		pass                Pass
		reading             Reading
		expectedThreadCount int
		expectedShare       Share
	}{
		"a small standby":             {Pass{1 << 20, 32}, Reading{}, 1, 0.5},
		"the planned size":            {Pass{1 << 30, 32}, Reading{}, 1, 0.5},
		"five times that":             {Pass{5 << 30, 32}, Reading{}, 3, 2.5 / 3},
		"the upper limit":             {Pass{50 << 30, 32}, Reading{}, 4, 1},
		"half of the threads":         {Pass{50 << 30, 5}, Reading{}, 2, 1},
		"one processor":               {Pass{50 << 30, 1}, Reading{}, 1, 1},
		"a stall, at its lower bound": {Pass{4 << 30, 32}, stalled, 2, 0.05},
	} {
		threadCount, share := test.pass.GetThreadCount(), test.pass.GetShare(test.reading, 0)
		if threadCount != test.expectedThreadCount || math.Abs(float64(share-test.expectedShare)) > 1e-9 {
			t.Errorf("%s: %d threads at share %v, expected %d at %v", name, threadCount, share,
				test.expectedThreadCount, test.expectedShare)
		}
	}
}

func TestPassOnAStandbyYieldsWhenItsOwnWakeupsAreLate(t *testing.T) {
	for lateness, expected := range map[time.Duration]Share{time.Millisecond: 0.5, 5 * time.Millisecond: 0.1} {
		if actual := (Pass{1 << 30, 3}).GetShare(Reading{}, lateness); math.Abs(float64(actual-expected)) > 1e-9 {
			t.Errorf("the share is %v at a lateness of %v, expected %v", actual, lateness, expected)
		}
	}
}

// The runtime rounds the sleep of an idle process up to a millisecond, and the kernel adds to that.
func TestPassKeepsItsRateWithTheJitterOfAnIdleProcess(t *testing.T) {
	if actual := (Pass{1 << 30, 3}).GetShare(Reading{}, 2*time.Millisecond); actual != 0.5 {
		t.Errorf("the share is %v at a lateness of 2 ms, expected 0.5", actual)
	}
}
