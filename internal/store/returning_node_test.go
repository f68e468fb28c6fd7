package store_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestReturningNodeServesOnlyOnceItHasCaughtUp(t *testing.T) {
	c := startCluster(t, "old", codec.V1, false)
	absent := 1
	if c.getStatus(absent).IsLeader {
		absent = 2
	}
	c.nodes[absent].peerGate.SetBlocked(true)
	testsupport.WaitUntil(t, testTimeout, "the node is disconnected", func() bool {
		return len(c.getStatus(0).ConnectedPeers) == 1 && !c.getStatus(absent).Serving
	})
	var revision kv.Revision
	for index := range 24 {
		revision = c.do(newPut(fmt.Sprint("key", index), strings.Repeat("v", 512<<10))).Revision
	}
	// Only entries that are a second old count. The margin is for the ticks that a busy machine drops.
	time.Sleep(3 * time.Second)
	c.nodes[absent].peerGate.SetBlocked(false)
	testsupport.WaitUntil(t, testTimeout, "the node is serving", func() bool { return c.getStatus(absent).Serving })
	if actual := c.getStatus(absent).Position.Revision; actual < revision {
		t.Fatalf("the node is serving at revision %d, expected at least %d", actual, revision)
	}
}
