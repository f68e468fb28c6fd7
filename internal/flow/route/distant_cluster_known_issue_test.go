package route

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

// Only a client without a pinned keyspace is affected. See journal/bugs/bug-distant-target-is-ignored.md.
// TestStartComparesADistantCluster covers a shorter round trip.
func TestKnownIssueStartIgnoresAClusterOver500MillisecondsAway(t *testing.T) {
	const roundTrip = 700 * time.Millisecond
	s := newSimulation(t, 1)
	// No connection to the target is established before roundTrip has passed.
	s.setCluster(1, simulatedNode{paused: true})
	s.runFor(roundTrip)
	testsupport.ExpectFailure(t, "bug-distant-target-is-ignored", s.router.HasStarted() && s.isServedBy(0),
		"the client uses the source's keyspace without comparing the target's")
}
