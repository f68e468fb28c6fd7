package muxserver

import (
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func TestHeartbeatFollowsOnlyIdleTimeOnAnActiveSession(t *testing.T) {
	for _, interval := range []time.Duration{kv.ActiveHeartbeatInterval, time.Second, kv.MaxHeartbeatInterval} {
		checkHeartbeatTicks(t, interval)
	}
}

func checkHeartbeatTicks(t *testing.T, interval time.Duration) {
	// With isRunning set, only the test advances the ticks.
	h := Heartbeats{isRunning: true}
	s := &session{}
	s.heartbeat.Sender = s
	s.flow.Store(&kv.Flow{HeartbeatInterval: interval})
	tickCount := int64(interval/heartbeatTick) - 1
	h.SetActive(&s.heartbeat, true)
	var actual []int64
	for tick := int64(1); tick <= 6*tickCount; tick++ {
		if len(h.advanceTick()) > 0 {
			actual = append(actual, tick)
			s.heartbeat.sentTick.Store(tick)
		}
		switch tick {
		case tickCount + 5:
			s.heartbeat.sentTick.Store(tick)
		case 4 * tickCount:
			h.SetActive(&s.heartbeat, false)
		}
	}
	if expected := []int64{tickCount, 2*tickCount + 5, 3*tickCount + 5}; !slices.Equal(actual, expected) {
		t.Fatalf("heartbeats were sent at ticks %v, expected %v", actual, expected)
	}
	if s.heartbeat.isScheduled || h.continueRunning() {
		t.Fatal("an inactive session is still scheduled, or the ticks continue")
	}
}
