package cluster

import (
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

func TestLeaderIsAbandonedOnlyIfItIsUnresponsiveBeyondTheLoad(t *testing.T) {
	const late = 2 * MaxRecentAge
	for name, test := range map[string]struct {
		modify   func(leader, first, second *NodeView)
		expected []rank
	}{
		"healthy": {func(_, _, _ *NodeView) {}, []rank{rankLeader, rankFollower, rankFollower}},
		"leader cut off": {func(leader, _, _ *NodeView) {
			leader.Age = late
		}, []rank{rankUnresponsive, rankFollower, rankFollower}},
		"leader exited": {func(leader, _, _ *NodeView) {
			leader.Err = kv.ErrUnavailable
		}, []rank{rankUnresponsive, rankFollower, rankFollower}},
		"leader busy": {func(leader, _, _ *NodeView) {
			leader.Age, leader.Delay = late, MaxRecentAge/2
		}, []rank{rankLeader, rankFollower, rankFollower}},
		"cluster busy": {func(leader, first, second *NodeView) {
			leader.Age, first.Delay, second.Delay = late, MaxRecentAge/2, MaxRecentAge/2
		},
			[]rank{rankLeader, rankFollower, rankFollower}},
		"one follower busy": {func(leader, first, _ *NodeView) {
			leader.Age, first.Delay = late, MaxRecentAge
		}, []rank{rankUnresponsive, rankFollower, rankFollower}},
		"first reply after a pause": {func(leader, first, second *NodeView) {
			leader.Age, first.Delay, second.Age = late, late, late
		},
			[]rank{rankLeader, rankFollower, rankFollower}},
		"busy leader deposed": {func(leader, first, second *NodeView) {
			leader.Age, leader.Delay, first.Status.IsLeader, first.Status.Term, second.Status.Term = late, MaxRecentAge,
				true, 2, 2
		}, []rank{rankImpaired, rankLeader, rankFollower}},
		"stalled disk and catch-up": {func(leader, first, _ *NodeView) {
			leader.Status.LogWriteAge, first.Status.IsLagging = late, true
		},
			[]rank{rankImpaired, rankImpaired, rankFollower}},
	} {
		nodes := make([]NodeView, 3)
		for index := range nodes {
			nodes[index].Status = &replication.Status{Leader: "first", IsLeader: index == 0, Term: 1}
		}
		test.modify(&nodes[0], &nodes[1], &nodes[2])
		if actual := rankNodes(View{nodes}); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: ranks are %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestDelayRisesAtOnceAndDecays(t *testing.T) {
	delay := updateDelay(0, pollInterval+200*time.Millisecond, pollInterval)
	for range delayHalfLife / pollInterval {
		delay = updateDelay(delay, pollInterval, pollInterval)
	}
	if delay.Round(time.Millisecond) != 100*time.Millisecond {
		t.Errorf("a delay of 200ms is %v after %v, expected half", delay, delayHalfLife)
	}
}
