package consensus

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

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
	testsupport.ExpectFailure(t, "bug-overload-adds-dials-and-elections", mustResign(overloadDelay/5),
		"an uneven overload causes an election")
}
