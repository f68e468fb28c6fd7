package consensus

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/test/testsupport"
)

// The write never ends, so this holds for a disk of any latency.
func TestCommandsDoNotWaitForTheDiskOfTheirNode(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 5)
	c.startAll()
	leader := c.waitForLeader()
	for _, index := range []int{leader, (leader + 1) % 5} {
		c.write(index, 1)
		c.nodes[index].isDiskStalled.Store(true)
		c.write(index, 20)
	}
	c.verify()
}

// After a restart the leader probes every follower again.
func TestProbedFollowerDoesNotWaitForItsDisk(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 5)
	c.startAll()
	leader := c.waitForLeader()
	stalled, restarted := (leader+1)%5, (leader+2)%5
	c.nodes[stalled].isDiskStalled.Store(true)
	c.write(stalled, 1)
	c.stop(restarted)
	c.start(restarted)
	c.waitForRecovery(restarted)
	c.write(stalled, 20)
	c.verify()
}

func (c *testCluster) setDiskLatency(latency time.Duration) {
	for _, node := range c.nodes {
		node.diskLatency.Store(int64(latency))
	}
}

func TestEquallySlowDisksCauseNoHandover(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	leader := c.waitForLeader()
	stopLoad := c.startLoad()
	c.waitForWrites(10)
	// The followers' writes end while each of the leader's is stalled.
	const latency = diskStallTimeout * 3 / 2
	for index, node := range c.nodes {
		if index != leader {
			node.diskLatency.Store(int64(latency))
		}
	}
	time.Sleep(latency / 4)
	c.setDiskLatency(latency)
	time.Sleep(2 * latency)
	c.setDiskLatency(0)
	c.waitForWrites(10)
	stopLoad()
	c.verify()
	if strings.Contains(c.nodes[leader].log.String(), "giving up leadership") {
		t.Fatal("the leader resigned although its disk was no slower than the others")
	}
}

func TestDisksSlowerThanTheElectionTimeoutElectLeader(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	leader := c.waitForLeader()
	c.setDiskLatency(2*electionTicks*tickInterval + 100*time.Millisecond)
	c.stop(leader)
	c.waitForLeader()
}

func TestNodeReportsDiskThatQuorumHasOvertaken(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	follower := (c.waitForLeader() + 1) % 3
	stopLoad := c.startLoad()
	for _, isStalled := range []bool{true, false} {
		c.nodes[follower].isDiskStalled.Store(isStalled)
		testsupport.WaitUntil(t, testTimeout, "IsDiskStalled changes", func() bool {
			return c.getProcess(follower).GetState().IsDiskStalled == isStalled
		})
	}
	stopLoad()
	c.verify()
}

// A restart command needs a second election directly after the first.
func TestClusterWithSlowDisksRestarts(t *testing.T) {
	c := newRecordingCluster(t, 3)
	c.startAll()
	c.write(0, 1)
	c.stopAll()
	c.setDiskLatency(2*electionTicks*tickInterval + 50*time.Millisecond)
	c.startAll()
}

func TestSlowLogWriteInASharedOverloadCausesNoHandover(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	leader := c.waitForLeader()
	setDelays := func(delay time.Duration) {
		for index := range c.nodes {
			c.getProcess(index).SetDelay(delay, 0)
		}
		testsupport.WaitUntil(t, testTimeout, "the leader knows the delays", func() bool {
			return c.getProcess(leader).GetState().SharedSlowness == delay
		})
	}
	hasResigned := func() bool { return strings.Contains(c.nodes[leader].log.String(), "giving up leadership") }
	setDelays(time.Minute)
	c.nodes[leader].isDiskStalled.Store(true)
	c.write(leader, 1)
	time.Sleep(2 * diskStallTimeout)
	if hasResigned() {
		t.Fatal("the leader resigned for a log write that took less than the delay of all members")
	}
	setDelays(0)
	testsupport.WaitUntil(t, testTimeout, "the leader resigns without the overload", hasResigned)
	c.nodes[leader].isDiskStalled.Store(false)
	c.verify()
}
