package consensus

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestOnlyLastingOutlierResigns(t *testing.T) {
	const low, high = 10 * time.Millisecond, 500 * time.Millisecond
	for _, testCase := range []struct {
		name                   string
		followerDelays         []time.Duration
		normalTicks, lateTicks int
		expected               bool
	}{
		{"an outlier", []time.Duration{low, low, low, high}, minTenureTicks, outlierTicks, true},
		{"a short delay", []time.Duration{low, low, low, low}, minTenureTicks, outlierTicks - 1, false},
		{"a new leader", []time.Duration{low, low, low, low}, 0, minTenureTicks - 1, false},
		{"a late majority", []time.Duration{low, low, high / 2, high}, minTenureTicks, outlierTicks, false},
	} {
		table := newDelayTable(5)
		copy(table.delays[2:], testCase.followerDelays)
		for index := range testCase.normalTicks + testCase.lateTicks {
			ownDelay := high
			if index < testCase.normalTicks {
				ownDelay = low
			}
			table.tick(1, high, ownDelay, func(nodeID) bool { return true })
		}
		if actual := table.mustResign(); actual != testCase.expected {
			t.Errorf("%s: mustResign returned %t", testCase.name, actual)
		}
	}
}

func TestLateLeaderHandsOverToTheFollowerWithTheLowestDelay(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	leader := c.waitForLeader()
	for offset, delay := range []time.Duration{time.Second, 20 * time.Millisecond, 10 * time.Millisecond} {
		c.getProcess((leader+offset)%3).SetDelay(delay, delay)
	}
	for index := range c.nodes {
		testsupport.WaitUntil(t, testTimeout, "the shared slowness is known", func() bool { return c.getProcess(index).GetState().SharedSlowness == 20*time.Millisecond })
	}
	if actual, expected := c.waitForLeader(leader), (leader+2)%3; actual != expected {
		t.Errorf("node %s took over, expected %s", c.peers[actual].Name, c.peers[expected].Name)
	}
}

func TestLeaderThatIsMostlyPausedResigns(t *testing.T) {
	for _, testCase := range []struct {
		name                      string
		pause, run, followerDelay time.Duration
		pauseCount                int
		expected                  bool
	}{
		{"throttled", 800 * time.Millisecond, 30 * time.Millisecond, 0, 15, true},
		{"one long pause", time.Minute, tickInterval, 0, 1, false},
		{"occasional pauses", 800 * time.Millisecond, time.Second, 0, 15, false},
		{"equally late followers", 800 * time.Millisecond, 30 * time.Millisecond, 400 * time.Millisecond, 15, false},
	} {
		table, hasResigned := newDelayTable(3), false
		table.delays[2], table.delays[3] = testCase.followerDelay, testCase.followerDelay
		for range testCase.pauseCount {
			table.recordStep(testCase.pause)
			for range testCase.run / tickInterval {
				table.tick(1, 0, 0, func(nodeID) bool { return true })
				hasResigned = hasResigned || table.mustResign()
				table.recordStep(tickInterval)
			}
		}
		if hasResigned != testCase.expected {
			t.Errorf("%s: mustResign returned %t", testCase.name, hasResigned)
		}
	}
}
