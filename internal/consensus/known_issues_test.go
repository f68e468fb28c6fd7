package consensus

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKnownIssueOverloadedLeaderCausesAnElection(t *testing.T) {
	const overloadDelay = 500 * time.Millisecond
	mustResign := func(followerDelay time.Duration) bool {
		m := newProgressModel(nil)
		m.delays = [...]time.Duration{0, overloadDelay, followerDelay, followerDelay, followerDelay, followerDelay}
		return m.mustResign(0, time.Minute, 1)
	}
	if mustResign(overloadDelay) {
		t.Fatal("the leader resigns although all nodes have the same delay")
	}
	testsupport.ExpectFailure(t, "bug-overload-adds-dials-and-elections", mustResign(overloadDelay/10),
		"an uneven overload causes an election")
}
