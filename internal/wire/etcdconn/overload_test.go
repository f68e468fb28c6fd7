package etcdconn

import (
	"testing"
	"time"
)

// beginCalls returns how many of callCount calls were admitted.
func beginCalls(load *callLoad, c *connection, callCount int, now time.Time) (admittedCount int) {
	for range callCount {
		if load.tryBeginCall(c, now) {
			admittedCount++
		}
	}
	return admittedCount
}

func TestBurstIsAdmittedAndAStandingBacklogIsShed(t *testing.T) {
	var load callLoad
	var greedy, light connection
	start := time.Now()
	requireAdmitted := func(c *connection, callCount int, elapsed time.Duration, expected int) {
		t.Helper()
		if count := beginCalls(&load, c, callCount, start.Add(elapsed)); count != expected {
			t.Fatalf("%d of %d calls were admitted after %s, expected %d", count, callCount, elapsed, expected)
		}
	}
	endCallsUntil := func(callCount int) {
		for load.callCount > callCount {
			load.endCall(&greedy)
		}
	}
	requireAdmitted(&greedy, 2*burstCallLimit, 0, burstCallLimit)
	endCallsUntil(sustainedCallLimit - 10)
	requireAdmitted(&greedy, 100, burstDuration, 10)
	requireAdmitted(&light, 100, burstDuration, 100)
	endCallsUntil(sustainedCallLimit / 2)
	requireAdmitted(&greedy, sustainedCallLimit, 2*burstDuration, sustainedCallLimit)
}
