package mux

import (
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func TestHeartbeatFollowsOnlySilenceOnAnActiveSession(t *testing.T) {
	// Release v0.1.0 asks for no interval, and expects 600 ms.
	for interval, expectedTickCount := range map[time.Duration]int64{0: 119, -time.Second: 119, 900 * time.Millisecond: 179, time.Hour: 599} {
		checkHeartbeatTicks(t, &kv.Hello{ActiveInterval: interval}, expectedTickCount)
	}
}

func checkHeartbeatTicks(t *testing.T, hello *kv.Hello, heartbeatTickCount int64) {
	var h heartbeats
	s := &serverSession{connection: &serverConnection{}, heartbeat: heartbeatState{tickCount: countHeartbeatTicks(hello)}}
	h.setActive(s, true)
	var actual []int64
	for tick := int64(1); tick <= 6*heartbeatTickCount; tick++ {
		if len(h.advanceTick()) > 0 {
			actual = append(actual, tick)
		}
		switch tick {
		case heartbeatTickCount + 5:
			s.connection.sentTick.Store(tick)
		case 4 * heartbeatTickCount:
			h.setActive(s, false)
		}
	}
	if expected := []int64{heartbeatTickCount, 2*heartbeatTickCount + 5, 3*heartbeatTickCount + 5}; !slices.Equal(actual, expected) {
		t.Fatalf("heartbeats were sent at ticks %v, expected %v", actual, expected)
	}
	if s.heartbeat.isScheduled {
		t.Fatal("an inactive session is still scheduled")
	}
}
