package mux

import (
	"slices"
	"testing"
)

func TestHeartbeatFollowsOnlySilenceOnAnActiveSession(t *testing.T) {
	var h heartbeats
	s := &serverSession{connection: &serverConnection{}}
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
