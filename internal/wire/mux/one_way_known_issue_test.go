package mux

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKnownIssueOneWayLinkLastsFiveIdleTimeouts(t *testing.T) {
	const timeout = 400 * time.Millisecond // A gateway's 350 ms, and twice an announced delay of 25 ms.
	var detector idleDetector
	start := time.Unix(1000, 0)
	detector.initialize(start, 0)
	detector.timeout.Store(int64(timeout))
	// The node's frames keep arriving, but it receives nothing, and so sends no pong.
	now := start
	for now.Sub(start) < time.Minute && detector.checkServer(now, now, now, start) == 0 {
		now = now.Add(multiplexerPingInterval)
	}
	testsupport.ExpectFailure(t, "gateway-relay", now.Sub(start) > 2*time.Second,
		"the connection and its waiting requests last %v", now.Sub(start))
}
