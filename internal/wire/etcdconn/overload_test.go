package etcdconn

import "testing"

func TestFullServerShedsOnlyConnectionsWithAnEqualShare(t *testing.T) {
	var load callLoad
	var greedy, light connection
	requireAdmitted := func(c *connection, callCount, expected int) {
		t.Helper()
		admittedCount := 0
		for range callCount {
			if load.tryBeginCall(c) {
				admittedCount++
			}
		}
		if admittedCount != expected {
			t.Fatalf("%d of %d calls were admitted, expected %d", admittedCount, callCount, expected)
		}
	}
	requireAdmitted(&greedy, 2*callLimit, callLimit)
	for range 10 {
		load.endCall(&greedy)
	}
	requireAdmitted(&greedy, 100, 10)
	requireAdmitted(&light, callLimit, callLimit/2)
}
