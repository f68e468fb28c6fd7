package consensus

import (
	"net"
	"sync/atomic"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/test/testsupport"
)

// smallPacketConnection loses everything from the first write of over 1400 bytes on, if its dialer is degraded. TCP would repeat that packet without end.
type smallPacketConnection struct {
	net.Conn
	isDegraded func() bool
	isBlocked  atomic.Bool
}

func (c *smallPacketConnection) Write(data []byte) (int, error) {
	if len(data) > 1400 && c.isDegraded() {
		c.isBlocked.Store(true)
	}
	if c.isBlocked.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestLeaderWhoseEntriesDoNotArriveStepsDown(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	var degraded atomic.Pointer[testProcess]
	// The first node dials all its connections, and only a leader sends entries.
	c.wrapSocket = func(socket net.Conn) net.Conn {
		return &smallPacketConnection{Conn: socket, isDegraded: func() bool { return degraded.Load() != nil && degraded.Load().GetState().IsLeader }}
	}
	c.startAll()
	for leader := c.waitForLeader(); leader != 0; leader = c.waitForLeader() {
		_ = c.getProcess(leader).TransferLeadership(t.Context(), c.peers[0].Name)
	}
	degraded.Store(c.getProcess(0))
	c.writeCommand(2, 3000, proposalTimeout)
}

func TestLeaderThatReceivesNoCommandsStepsDown(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	var degraded atomic.Pointer[testProcess]
	// The last node accepts all its connections, so only the writes to it are lost.
	c.wrapSocket = func(socket net.Conn) net.Conn {
		return &smallPacketConnection{Conn: socket, isDegraded: func() bool { return degraded.Load() != nil && degraded.Load().GetState().IsLeader }}
	}
	c.startAll()
	for leader := c.waitForLeader(); leader != 2; leader = c.waitForLeader() {
		_ = c.getProcess(leader).TransferLeadership(t.Context(), c.peers[2].Name)
	}
	degraded.Store(c.getProcess(2))
	follower := 0
	testsupport.WaitUntil(t, testTimeout, "a large write through a follower is applied", func() bool {
		follower = 1 - follower
		_, isApplied := c.tryWrite(follower, 3000, electionTicks*tickInterval)
		return isApplied
	})
}

func TestInboundBlockNeedsRecentTimeoutsOfAQuorumOfHealthyFollowers(t *testing.T) {
	const silenceTicks = int(maxTimeoutTicks)
	for name, test := range map[string]struct {
		timeoutCount nodeID
		// The reports are missing for pauseTicks, or lack CanLead for slowTicks, shortly before the timeouts.
		pauseTicks, slowTicks int
		// laterReadyCount followers can lead during the laterTicks after the timeouts.
		laterTicks      int
		laterReadyCount nodeID
		expected        bool
	}{
		"quorum":           {timeoutCount: 3, laterTicks: dataTimeoutTicks - 1, laterReadyCount: 3, expected: true},
		"minority":         {timeoutCount: 2},
		"paused followers": {timeoutCount: 4, pauseTicks: followerReportTicks},
		"slow followers":   {timeoutCount: 4, slowTicks: 1},
		"old timeouts":     {timeoutCount: 4, laterTicks: dataTimeoutTicks, laterReadyCount: 4},
		"no successor":     {timeoutCount: 4, laterTicks: 1, laterReadyCount: 2},
	} {
		detector := newCommitStallDetector()
		runTicks := func(tickCount int, reportCount, readyCount nodeID) {
			for range tickCount {
				for follower := range reportCount {
					detector.recordReport(follower+2, follower < readyCount)
				}
				detector.tick(8, 8, 3)
			}
		}
		runTicks(silenceTicks, 4, 4)
		runTicks(test.pauseTicks, 0, 0)
		runTicks(test.slowTicks, 4, 0)
		runTicks(1, 4, 4)
		for follower := range test.timeoutCount {
			detector.recordDataTimeout(follower + 2)
		}
		runTicks(test.laterTicks, 4, test.laterReadyCount)
		if actual := detector.isInboundBlocked(3); actual != test.expected {
			t.Errorf("%s: isInboundBlocked = %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestCommitStallNeedsAQuorumOfFollowersThatCanLead(t *testing.T) {
	for readyCount, expected := range map[nodeID]bool{2: false, 3: true} {
		detector := newCommitStallDetector()
		for range maxCommitTicks + 1 {
			for follower := range nodeID(4) {
				detector.recordReport(follower+2, follower < readyCount)
			}
			detector.tick(9, 8, 3)
		}
		if actual := detector.tickCount >= maxCommitTicks; actual != expected {
			t.Errorf("with %d followers that can lead the stall is %t, expected %t", readyCount, actual, expected)
		}
	}
}

func TestDrainingBacklogIsNotACommitStall(t *testing.T) {
	const entryCount = 40
	storage, data := raft.NewMemoryStorage(), make([]byte, maxEntryBytes/4)
	for index := range uint64(entryCount) {
		testsupport.RequireNoError(t, storage.Append([]*raftpb.Entry{{Index: new(index + 1), Data: data}}))
	}
	for entriesPerSecond, expected := range map[int]bool{1: true, 8: false} {
		detector, isStalled := newCommitStallDetector(), false
		for tickCount := range 4 * maxCommitTicks {
			detector.recordReport(2, true)
			detector.recordReport(3, true)
			commitIndex := uint64(tickCount * entriesPerSecond / maxCommitTicks)
			detector.tick(entryCount, commitIndex, 2)
			isStalled = isStalled || detector.isStalled(storage, commitIndex)
		}
		if isStalled != expected {
			t.Errorf("at %d entries a second isStalled = %t, expected %t", entriesPerSecond, isStalled, expected)
		}
	}
}
