package consensus

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/zorvanne/cutover/internal/codec"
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
