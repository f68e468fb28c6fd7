package consensus

import (
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/test/testsupport"
)

// stopUntilTrimmed stops a node, and writes until the leader's log no longer reaches it.
func (c *testCluster) stopUntilTrimmed(index int) {
	c.t.Helper()
	lastIndex, _ := c.getProcess(index).storage.LastIndex()
	c.stop(index)
	testsupport.WaitUntil(c.t, testTimeout, "the leader has trimmed its log", func() bool {
		leader := c.waitForLeader()
		c.write(leader, 1)
		firstIndex, _ := c.getProcess(leader).storage.FirstIndex()
		return firstIndex > lastIndex+50
	})
}

func TestCheckpointComesFromFollower(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.useSmallLimits()
	c.startAll()
	absent := (c.waitForLeader() + 1) % 3
	c.stopUntilTrimmed(absent)
	follower := 3 - absent - c.waitForLeader()
	c.start(absent)
	c.waitForRecovery(absent)
	if !strings.Contains(c.nodes[absent].log.String(), `"fetched a checkpoint" source=`+c.peers[follower].Name) {
		t.Errorf("the checkpoint did not come from follower %s", c.peers[follower].Name)
	}
	c.verify()
}

func TestCheckpointComesFromLeaderIfNoFollowerIsCurrent(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	leader := c.waitForLeader()
	receiver, stale := c.getProcess((leader+1)%3), (leader+2)%3
	c.write(stale, 1)
	// The follower has a checkpoint at MinimumIndex, but cannot apply the next entry, and so passes no read barrier.
	c.getProcess(stale).RequestCheckpoint()
	testsupport.WaitUntil(t, testTimeout, "the checkpoint is saved", func() bool {
		return c.getProcess(stale).GetState().CheckpointIndex > 0
	})
	c.getProcess(stale).machine.mutex.Lock()
	defer c.getProcess(stale).machine.mutex.Unlock()
	c.write(leader, 1)
	expectedIndex := c.getProcess(leader).GetState().AppliedIndex
	fetched, err := receiver.fetchCheckpoint(t.Context(), fetchRequest{leader: nodeID(leader + 1), minimumIndex: 1})
	testsupport.RequireNoError(t, err)
	if fetched == nil || fetched.id.Index < expectedIndex {
		t.Fatalf("fetched %+v, expected the leader's checkpoint at index %d", fetched, expectedIndex)
	}
}
