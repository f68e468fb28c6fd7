package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

// pongConnection is a heartbeatConnection that answers pings.
type pongConnection struct{ *heartbeatConnection }

func (pongConnection) GetLastPong() time.Time { return time.Now() }

func TestKnownIssueSlowFollowerDelaysARead(t *testing.T) {
	var elapsed time.Duration
	synctest.Test(t, func(t *testing.T) {
		c := startHeartbeatClient(t, 0)
		c.mutex.Lock()
		slow := c.sessions[0].connection.(*heartbeatConnection)
		slow.isBlocked.Store(true)
		c.sessions[0].connection = pongConnection{slow}
		c.mutex.Unlock()
		start := time.Now()
		_, err := c.GetRevision(t.Context())
		testsupport.RequireNoError(t, err)
		elapsed = time.Since(start)
	})
	testsupport.ExpectFailure(t, "bug-slow-follower-holds-requests", elapsed > 2*time.Second,
		"the read takes over 2 s (%v) although another node would answer", elapsed)
}
