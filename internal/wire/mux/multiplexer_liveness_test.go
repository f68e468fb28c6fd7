package mux

import (
	"testing"
	"time"
)

func TestIdleTimeDetectorNeedsReadInputAndAnUnansweredPing(t *testing.T) {
	const timeout, tickLimit = 350 * time.Millisecond, 100
	for name, test := range map[string]struct {
		hasFrames, hasPongs bool
		inputLag, handshake time.Duration
		// expectedTick is the first that finds a failure. The first ping is at tick 0.
		expectedTick int
	}{
		"healthy":         {hasFrames: true, hasPongs: true, expectedTick: tickLimit},
		"unresponsive":    {expectedTick: 4},
		"unread input":    {inputLag: 2 * time.Second, expectedTick: 24},
		"long round trip": {handshake: 200 * time.Millisecond, expectedTick: 7},
		"one direction":   {hasFrames: true, expectedTick: 18},
	} {
		var detector idleDetector
		now := time.Unix(1000, 0)
		arrivedAt, pongAt, tick := now, now, 0
		detector.initialize(now, test.handshake)
		detector.timeout.Store(int64(timeout))
		for ; tick < tickLimit && detector.checkServer(now, now.Add(-test.inputLag), arrivedAt, pongAt) == 0; tick++ {
			if test.hasFrames {
				arrivedAt = now.Add(time.Millisecond)
			}
			if test.hasPongs {
				pongAt = arrivedAt
			}
			now = now.Add(multiplexerPingInterval)
		}
		if tick != test.expectedTick {
			t.Errorf("%s: the detector stopped at tick %d; expected %d", name, tick, test.expectedTick)
		}
	}
}
