package store

import (
	"testing"
	"time"
)

func TestBridgeIsReplacedOnlyIfTheLagGrows(t *testing.T) {
	const duration = 2500 * time.Millisecond
	for name, test := range map[string]struct {
		initialLag, lagChange time.Duration
		// expectedFirst is when the first of expectedCount replacements happens.
		expectedCount int
		expectedFirst time.Duration
	}{
		"current":                      {0, 0, 0, 0},
		"stall, with a backoff":        {0, heldReadInterval, 5, minLagGrowth + heldReadInterval},
		"backlog shrinks":              {time.Minute, -heldReadInterval, 0, 0},
		"backlog stalls":               {time.Minute, heldReadInterval, 2, maxLagGrowth + heldReadInterval},
		"link is slower than the load": {time.Minute, heldReadInterval / 2, 1, 2*maxLagGrowth + heldReadInterval},
	} {
		var arbiter readerArbiter
		active, held, lag := "first", "second", test.initialLag
		count, first := 0, time.Duration(0)
		for elapsed := time.Duration(0); elapsed < duration; elapsed += heldReadInterval {
			now := time.Unix(1000, 0).Add(elapsed)
			if !arbiter.admitReader(now, active, lag) {
				t.Fatalf("%s: the active bridge was held", name)
			}
			if arbiter.admitReader(now, held, lag) {
				active, held, count = held, active, count+1
				if count == 1 {
					first = elapsed
				}
			}
			lag += test.lagChange
		}
		if count != test.expectedCount || first != test.expectedFirst {
			t.Errorf("%s: %d replacements from %v on, expected %d from %v on", name, count, first, test.expectedCount,
				test.expectedFirst)
		}
	}
}

func TestActiveBridgeIsReportedWhileItCalls(t *testing.T) {
	var arbiter readerArbiter
	now := time.Now()
	arbiter.admitReader(now, "first", 0)
	arbiter.admitReader(now, "second", 0)
	for elapsed, expected := range map[time.Duration]string{time.Millisecond: "first", time.Second: ""} {
		if actual := arbiter.getActiveBridge(now.Add(elapsed)); actual != expected {
			t.Errorf("%v after a call the active bridge is %q, expected %q", elapsed, actual, expected)
		}
	}
}
