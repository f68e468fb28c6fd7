package consensus

import (
	"testing"
	"time"
)

// See journal/bug-overload-adds-dials-and-elections.md.
func TestKnownIssueOverloadedLeaderCausesAnElection(t *testing.T) {
	const overloadDelay = 500 * time.Millisecond
	mustResign := func(followerDelay time.Duration) bool {
		table := newDelayTable(3)
		table.delays[2], table.delays[3] = followerDelay, followerDelay
		for range minTenureTicks + outlierTicks {
			table.tick(1, overloadDelay, overloadDelay, func(nodeID) bool { return true })
		}
		return table.mustResign()
	}
	if mustResign(overloadDelay) {
		t.Fatal("the leader resigns although all nodes have the same delay")
	}
	if !mustResign(overloadDelay / 5) {
		t.Fatal("the leader stays, expected the known issue that it hands over")
	}
	t.Skip("expected failure: an uneven overload causes an election")
}
