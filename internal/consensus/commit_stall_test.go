package consensus

import (
	"net"
	"sync/atomic"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/codec"
	"github.com/zorvanne/cutover/internal/testsupport"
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
