package consensus

import (
	"errors"
	"testing"
	"testing/synctest"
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

func TestKnownIssueSlowClockMakesThePredecessorASuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The clock shows a time one minute before the predecessor's start.
		table, predecessor := newTestIncarnations(1, 2, time.Now()), time.Now().Add(time.Minute)
		time.Sleep(2 * time.Minute) // No peer answers.
		table.admit(2, []incarnation{incarnation(predecessor.UnixNano()), 1})
		_, err := table.raiseIfSuperseded()
		testsupport.ExpectFailure(t, "bug-clock-correction-stops-node", errors.Is(err, errSuperseded),
			"the only process under its name stops: %v", err)
	})
}
