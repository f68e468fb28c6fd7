package etcdapi

import (
	"testing"
	"time"
)

func TestResumptionBeginsAfterWaitingNewWatches(t *testing.T) {
	const start, head = 5, 9
	var r resumption
	now := time.Now()
	r.recordCreate(0, head, now)
	for count := 1; count <= minLargeResumptionCount; count++ {
		if isCovered, expected := r.recordCreate(start, head, now),
			count == minLargeResumptionCount; isCovered != expected {
			t.Fatalf("isCovered is %t for resumed watch %d, expected %t", isCovered, count, expected)
		}
	}
}
