package testsupport

import (
	"testing"
	"time"
)

func TestSumStallsCountsEachMomentOnce(t *testing.T) {
	origin := time.Now().Add(-time.Minute)
	getTime := func(seconds int) time.Time { return origin.Add(time.Duration(seconds) * time.Second) }
	m := &StallMeter{
		stalls: []stall{
			{getTime(2), getTime(3)}, {getTime(1), getTime(5)}, {getTime(4), getTime(6)}, {getTime(8), getTime(10)},
		},
		dueTimes: [2]time.Time{getTime(20), getTime(3600)},
	}
	for _, c := range []struct{ start, end, expected int }{
		{0, 1, 0}, {0, 15, 7}, {2, 4, 2}, {5, 9, 2}, {6, 8, 0}, {15, 23, 3},
	} {
		if sum := m.SumStalls(getTime(c.start), getTime(c.end)); sum != time.Duration(c.expected)*time.Second {
			t.Errorf("the stalls from %d s to %d s are %v, expected %d s", c.start, c.end, sum, c.expected)
		}
	}
}

func TestMeterReportsOnlyTheDelayOfItsProbes(t *testing.T) {
	m := StartStallMeter(t)
	WaitUntil(t, time.Minute, "an interval has no stall", func() bool {
		start := time.Now()
		time.Sleep(2 * diskProbeInterval)
		return m.SumStalls(start, time.Now()) == 0
	})
	m.mutex.Lock()
	start := time.Now()
	time.Sleep(4 * minStall)
	m.mutex.Unlock()
	if sum := m.SumStalls(start, time.Now()); sum < 3*minStall {
		t.Errorf("the stalls are %v after the probes were blocked for %v", sum, 4*minStall)
	}
}
