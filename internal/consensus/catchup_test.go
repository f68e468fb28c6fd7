package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	laggingPeer      = nodeID(2)
	testAppendBytes  = 64 << 10
	throttledEntries = 10000
)

var testEntries = []*raftpb.Entry{{Data: make([]byte, testAppendBytes-entryOverheadBytes)}}

// newAppend returns an append of testAppendBytes for laggingPeer that ends at index.
func newAppend(index uint64) *raftpb.Message {
	return &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), To: new(uint64(laggingPeer)), Index: new(index - 1), Entries: testEntries,
	}
}

// newBackloggedThrottle returns a throttle that holds entries 1 to throttledEntries, which were committed lagTicks ago.
func newBackloggedThrottle() *catchUpThrottle {
	throttle := newCatchUpThrottle(3)
	for range lagTicks {
		throttle.tick(throttledEntries, throttledEntries)
	}
	for index := range uint64(throttledEntries) {
		throttle.add(newAppend(index + 1))
	}
	countAdmitted(throttle)
	return throttle
}

func countAdmitted(throttle *catchUpThrottle) (count int64) {
	for throttle.takeNext(laggingPeer) != nil {
		count++
	}
	return count
}

func TestLaggingFollowerGainsAtTheSameRateUnderAnyLoad(t *testing.T) {
	const tickCount = 100
	for _, entriesPerTick := range []int64{0, 2, 50} {
		throttle, commitIndex, sentCount := newBackloggedThrottle(), uint64(throttledEntries), int64(0)
		for range tickCount {
			commitIndex += uint64(entriesPerTick)
			throttle.addCredit(entriesPerTick * testAppendBytes)
			throttle.tick(commitIndex+uint64(entriesPerTick), commitIndex)
			sentCount += countAdmitted(throttle)
		}
		gain, expected := sentCount-tickCount*entriesPerTick, tickCount*catchUpBytesPerTick/testAppendBytes
		if gain < expected || gain > expected+1 {
			t.Errorf("at %d entries a tick the follower gained %d entries, expected %d", entriesPerTick, gain, expected)
		}
	}
}

func TestThrottleAdmitsEverythingWhileCommitsStall(t *testing.T) {
	throttle := newBackloggedThrottle()
	for tickCount := 1; tickCount <= commitStallTicks; tickCount++ {
		throttle.tick(throttledEntries+1, throttledEntries)
		countAdmitted(throttle)
		if heldCount := len(throttle.followers[laggingPeer].messages); (heldCount == 0) !=
			(tickCount == commitStallTicks) {
			t.Fatalf("%d appends are held after %d ticks without a commit", heldCount, tickCount)
		}
	}
}

func TestThrottleHoldsNoRecentEntryAndNoSupersededAppend(t *testing.T) {
	throttle := newBackloggedThrottle()
	for range 3 {
		throttle.add(newAppend(5))
		throttle.add(&raftpb.Message{To: new(uint64(laggingPeer)), Index: new(uint64(5))})
	}
	if held := throttle.followers[laggingPeer].messages; len(held) != 1 || getLastIndex(held[0]) != 5 {
		t.Fatalf("%d appends are held after repeated probes, expected only the last probe", len(held))
	}
	throttle.dropAll()
	for index := range uint64(100) {
		throttle.add(newAppend(throttledEntries + 1 + index))
	}
	if count := countAdmitted(throttle); count != 100 {
		t.Fatalf("%d of 100 recent appends were admitted without credit", count)
	}
}

func TestReturningFollowerIsLaggingUntilItHasApplied(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	leader := c.waitForLeader()
	absent, busy := (leader+1)%3, (leader+2)%3
	c.nodes[absent].isIsolated.Store(true)
	testsupport.WaitUntil(t, testTimeout, "the follower is disconnected", func() bool {
		return len(c.getProcess(leader).ListConnectedPeers()) == 1
	})
	func() {
		for _, index := range []int{absent, busy} {
			c.getProcess(index).machine.mutex.Lock()
			defer c.getProcess(index).machine.mutex.Unlock()
		}
		for range 8 {
			c.writeCommand(leader, maxEntryBytes, 5*time.Second)
		}
		// The margin is for the ticks that a busy machine drops.
		time.Sleep(3 * time.Duration(lagTicks) * tickInterval)
		c.nodes[absent].isIsolated.Store(false)
		testsupport.WaitUntil(t, testTimeout, "the follower has received the log", func() bool {
			return c.getProcess(absent).GetState().CommitIndex >= c.getProcess(leader).GetState().CommitIndex
		})
		for index, expected := range map[int]bool{absent: true, busy: false, leader: false} {
			if actual := c.getProcess(index).GetState().IsLagging; actual != expected {
				t.Errorf("IsLagging of node %s is %v, expected %v", c.peers[index].Name, actual, expected)
			}
		}
	}()
	c.verify()
	if c.getProcess(absent).GetState().IsLagging {
		t.Error("the follower is lagging after a read barrier")
	}
}
