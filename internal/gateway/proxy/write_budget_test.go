package proxy

import (
	"testing"
	"time"
)

func TestReadLoopLeavesTheRestOfABurstToWorkers(t *testing.T) {
	var b writeBudget
	now := time.Unix(1000, 0)
	for window := range 3 {
		tokenCount := 0
		for range 100 {
			if b.takeToken(now) {
				tokenCount++
			}
			now = now.Add(directWriteWindow / 100)
		}
		if tokenCount != maxDirectWriteCount {
			t.Errorf("window %d had %d direct writes, expected %d", window, tokenCount, maxDirectWriteCount)
		}
	}
}
