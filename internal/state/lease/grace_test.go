package lease

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

const sampleInterval = 100 * time.Millisecond

// graceCluster has one Grace for each node. Node leader ticks.
type graceCluster struct {
	nodes  [2]Grace
	leader int
	sample ClockSample
	now    time.Time
}

func newRunningCluster() *graceCluster {
	c := &graceCluster{now: time.Unix(1000, 0)}
	c.run(time.Second, true)
	c.sample.HasLeases = true
	return c
}

// run returns by how much the clock advances in duration, in whole milliseconds.
func (c *graceCluster) run(duration time.Duration, canCommit bool) time.Duration {
	start := c.sample.Clock
	for range duration / sampleInterval {
		c.now = c.now.Add(sampleInterval)
		for index := range c.nodes {
			c.nodes[index].RecordSample(c.sample, c.now)
		}
		if canCommit && c.sample.HasLeases {
			c.sample.Clock += replication.LeaseTime(c.nodes[c.leader].LimitTick(Tick{Elapsed: sampleInterval},
				c.now).Elapsed)
		}
	}
	return time.Duration(c.sample.Clock - start).Truncate(time.Millisecond)
}

func TestGraceFollowsOnlyAStallOrARestartWithLeases(t *testing.T) {
	stall := func(c *graceCluster) { c.run(3*time.Second, false) }
	for name, test := range map[string]struct {
		prepare  func(*graceCluster)
		hasGrace bool
	}{
		"the first lease":       {func(*graceCluster) {}, false},
		"a short stall":         {func(c *graceCluster) { c.run(1500*time.Millisecond, false) }, false},
		"a long stall":          {stall, true},
		"a stall of one minute": {func(c *graceCluster) { c.run(time.Minute, false) }, true},
		"the leader waits for the release of its last tick": {func(c *graceCluster) {
			c.run(time.Second, true)
			c.now = c.now.Add(3 * time.Second)
		}, true},
		"another leader after the stall": {func(c *graceCluster) { stall(c); c.leader = 1 }, true},
		"a second stall in the grace": {func(c *graceCluster) {
			stall(c)
			c.run(2*time.Second, true)
			stall(c)
		}, true},
		"a stall without leases": {func(c *graceCluster) {
			c.sample.HasLeases = false
			stall(c)
			c.sample.HasLeases = true
		}, false},
		"every node restarts": {func(c *graceCluster) { c.nodes = [2]Grace{} }, true},
		"a restarted follower becomes the leader": {func(c *graceCluster) {
			c.nodes[1] = Grace{}
			c.run(2*sampleInterval, true)
			c.leader = 1
		}, false},
		"the mirror delivers a restart's bump": {func(c *graceCluster) { c.sample.Branch.ID++ }, true},
		"a running source takes authority back": {func(c *graceCluster) {
			c.sample.Branch = replication.Branch{ID: 1, IsLossless: true}
		}, false},
		"a running leader was unverified": {func(c *graceCluster) {
			c.run(time.Second, true)
			c.sample.IsUnverified = true
			c.run(time.Second, false)
			c.sample.IsUnverified = false
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c, duration := newRunningCluster(), GraceDuration-2*sampleInterval
			test.prepare(c)
			expected := map[bool]time.Duration{false: duration}[test.hasGrace]
			if actual := c.run(duration, true); actual != expected {
				t.Errorf("the clock advanced by %v in %v, expected %v", actual, duration, expected)
			}
			c.run(4*sampleInterval, true)
			if actual := c.run(time.Second, true); actual != time.Second {
				t.Errorf("after the grace the clock advanced by %v in 1s", actual)
			}
		})
	}
}

func TestChangesOfLeaderNeitherEndNorProlongAGrace(t *testing.T) {
	c := newRunningCluster()
	c.run(3*time.Second, false)
	var advance time.Duration
	for range 10 {
		c.leader = 1 - c.leader
		advance += c.run(time.Second, true)
	}
	if expected := 10*time.Second - GraceDuration; (advance - expected).Abs() > 2*sampleInterval {
		t.Errorf("the clock advanced by %v under 10 leaders of 1s each, expected %v", advance, expected)
	}
}
