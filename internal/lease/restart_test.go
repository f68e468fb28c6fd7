package lease

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestOnlyAClusterRestartWithLeasesHasAGrace(t *testing.T) {
	const clock = replication.LeaseTime(time.Hour)
	recoveredAt := time.Unix(1000, 0)
	for _, test := range []struct {
		name              string
		initialLeaseCount int
		laterClock        replication.LeaseTime
		hasJumped         bool
		elapsed           time.Duration
		expected          bool
	}{
		{"no node ticks", 1, clock, true, RestartGrace - 1, true},
		{"the grace has ended", 1, clock, true, RestartGrace, false},
		{"another node has ticked", 1, clock + 1, true, time.Second, false},
		{"only this node has restarted", 1, clock, false, time.Second, false},
		{"the cluster is new", 0, clock, true, time.Second, false},
	} {
		var restart Restart
		restart.IsInGrace(clock, test.initialLeaseCount, test.hasJumped, recoveredAt)
		if actual := restart.IsInGrace(test.laterClock, 1, test.hasJumped, recoveredAt.Add(test.elapsed)); actual != test.expected {
			t.Errorf("%s: IsInGrace is %t, expected %t", test.name, actual, test.expected)
		}
	}
}

// See journal/bug-lagging-standby-has-no-grace.md.
func TestKnownIssueMirroredGrantEndsTheGrace(t *testing.T) {
	var restart Restart
	recoveredAt := time.Unix(1000, 0)
	restart.IsInGrace(0, 0, false, recoveredAt)
	// The mirror then delivers a grant from before the crash and the primary's jump, and the standby is promoted.
	if !restart.IsInGrace(0, 1, true, recoveredAt.Add(time.Second)) {
		t.Skip("expected failure: a standby that lacked the grant at its restart has no grace")
	}
	t.Error("the standby has a grace; remove the known issue")
}
