package store_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// putPages writes pageCount values, each of which fills a page.
func (c *testCluster) putPages(prefix string, pageCount int) {
	for index := range pageCount {
		c.do(newPut(fmt.Sprint(prefix, index), strings.Repeat("v", 1<<20)))
	}
}

// The round trip alone exceeds the lag that a promote allows on a fast link.
func TestMigrationCompletesOverDelayedLink(t *testing.T) {
	s := startSite(t)
	s.link.gate.SetDelay(80 * time.Millisecond)
	s.source.putPages("seeded", 3)
	s.openLink(1 << 30)
	s.source.putPages("mirrored", 3)
	s.waitUntilFollowing()
	s.promote()
	s.source.requireValue("promoted", "value", s.target.do(newPut("promoted", "value")).Revision)
	s.requireSameContent()
}

func TestRepliesCarryConsecutiveExtraPages(t *testing.T) {
	s := startSite(t)
	s.stopBridge()
	s.source.putPages("seeded", 4)
	s.openLink(1 << 30)
	s.source.putPages("mirrored", 4)
	node, ctx := s.source.nodes[0], s.source.newContext()

	batch, err := node.ReadChanges(ctx, &replication.ReadChangesRequest{SeedID: s.seedID, ExtraPageCount: 2})
	testsupport.RequireNoError(t, err)
	chunk, err := node.ReadSeed(ctx, &replication.ReadSeedRequest{SeedID: s.seedID, ExtraPageCount: 2})
	testsupport.RequireNoError(t, err)
	if len(batch.Following) != 2 || len(chunk.Following) != 2 {
		t.Fatalf("%d batches and %d chunks follow the first, expected 2 of each", len(batch.Following),
			len(chunk.Following))
	}
	last := batch.Changes[len(batch.Changes)-1].Position.Sequence
	for index, next := range batch.Following {
		if len(next.Changes) != 1 || next.Changes[0].Position.Sequence != last+1 {
			t.Fatalf("batch %d has %d changes from sequence %d, expected one at %d", index, len(next.Changes),
				next.Changes[0].Position.Sequence, last+1)
		}
		last++
	}
	if actual := chunk.GetFinal().Next.ChunkIndex; actual != 3 {
		t.Fatalf("the cursor after 3 chunks has index %d", actual)
	}
}

// A busy machine only slows the clock further.
func TestKnownIssueLongRoundTripSlowsTheLeaseClock(t *testing.T) {
	const oneWayDelay, window = time.Second, 4 * time.Second
	s := startSite(t)
	s.seed()
	s.promote()
	s.target.do(&kv.Request{Grant: &kv.GrantRequest{TTLSeconds: 600}})
	s.link.gate.SetDelay(oneWayDelay)
	time.Sleep(2 * oneWayDelay)
	startTime, startClock := time.Now(), s.target.nodes[0].GetView().LeaseClock
	time.Sleep(window)
	advance := time.Duration(s.target.nodes[0].GetView().LeaseClock - startClock)
	testsupport.ExpectFailure(t, "bug-slow-link-lease-clock", advance < time.Since(startTime)*85/100,
		"the lease clock advanced by %v in %v", advance, window)
}

func TestLeaseClockKeepsTimeOverDelayedLink(t *testing.T) {
	const window = 2 * time.Second
	s := startSite(t)
	s.seed()
	s.promote()
	s.target.do(&kv.Request{Grant: &kv.GrantRequest{TTLSeconds: 600}})
	s.link.gate.SetDelay(200 * time.Millisecond)
	// A busy machine can stall the clock in some windows, but a release that follows each tick slows it in all.
	testsupport.WaitUntil(t, testTimeout, "the lease clock runs at 85% of real time", func() bool {
		startTime, startClock := time.Now(), s.target.nodes[0].GetView().LeaseClock
		time.Sleep(window)
		return time.Duration(s.target.nodes[0].GetView().LeaseClock-startClock) >= time.Since(startTime)*85/100
	})
}
