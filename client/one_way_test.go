package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestWriteLeavesAOneWayConnectionWithinTwoSeconds(t *testing.T) {
	var elapsed time.Duration
	synctest.Test(t, func(t *testing.T) {
		c := startHeartbeatClient(t, 0)
		c.sessions[0].connection.(*heartbeatConnection).isBlocked.Store(true)
		start := time.Now()
		_, err := c.Do(t.Context(), &kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte("key")}}})
		testsupport.RequireNoError(t, err)
		elapsed = time.Since(start)
	})
	if elapsed > 2*time.Second {
		t.Errorf("the put took %v, expected at most 2s", elapsed)
	}
}
