package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKnownIssueOneWayConnectionDelaysAWrite(t *testing.T) {
	var elapsed time.Duration
	synctest.Test(t, func(t *testing.T) {
		c := startHeartbeatClient(t, 0)
		c.sessions[0].connection.(*heartbeatConnection).isBlocked.Store(true)
		start := time.Now()
		_, err := c.Do(t.Context(), &kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte("key")}}})
		testsupport.RequireNoError(t, err)
		elapsed = time.Since(start)
	})
	testsupport.ExpectFailure(t, "bug-one-way-connection-stalls-requests", elapsed > 2*time.Second,
		"the put takes over 2 s (%v) although a new connection would work", elapsed)
}
