package consensus

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/test/testsupport"
)

// smallPacketConnection loses everything from the first write of over 1400 bytes on, if its dialer is degraded. TCP
// would repeat that packet without end.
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
		return &smallPacketConnection{Conn: socket, isDegraded: func() bool {
			return degraded.Load() != nil && degraded.Load().GetState().IsLeader
		}}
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
		return &smallPacketConnection{Conn: socket, isDegraded: func() bool {
			return degraded.Load() != nil && degraded.Load().GetState().IsLeader
		}}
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

func TestFollowerWhoseCommandsDoNotArriveReportsAStall(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	var isDegraded atomic.Bool
	// The first node dials all its connections.
	c.wrapSocket = func(socket net.Conn) net.Conn {
		return &smallPacketConnection{Conn: socket, isDegraded: isDegraded.Load}
	}
	c.startAll()
	follower := c.getProcess(0)
	testsupport.WaitUntil(t, testTimeout, "the follower reports a stall", func() bool {
		state := follower.GetState()
		isDegraded.Store(!state.IsLeader)
		if state.IsLeader {
			_ = follower.TransferLeadership(t.Context(), "")
		} else if state.Leader != "" {
			c.tryWrite(0, 3000, electionTicks*tickInterval)
		}
		return state.IsDegraded
	})
	isDegraded.Store(false)
	testsupport.WaitUntil(t, testTimeout, "the stall has ended", func() bool { return !follower.GetState().IsDegraded })
}

// slowProxyConnection accepts every write at once, as a proxy with a large buffer does, and passes on
// slowProxyBytesPerSecond while isSlow returns true.
type slowProxyConnection struct {
	net.Conn
	writes chan []byte
}

const slowProxyBytesPerSecond = 100 << 10

func newSlowProxyConnection(ctx context.Context, socket net.Conn, isSlow func() bool) net.Conn {
	c := &slowProxyConnection{Conn: socket, writes: make(chan []byte, 1<<16)}
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case data := <-c.writes:
				if isSlow() {
					time.Sleep(time.Duration(len(data)) * time.Second / slowProxyBytesPerSecond)
				}
				_, _ = socket.Write(data) // the reader sees the failure too
			}
		}
	}()
	return c
}

func (c *slowProxyConnection) Write(data []byte) (int, error) {
	for packet := range slices.Chunk(slices.Clone(data), 1400) {
		c.writes <- packet
	}
	return len(data), nil
}

func TestLeaderBehindASlowProxyStepsDown(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	var isSlow atomic.Bool
	// The first node dials all its connections, and the followers send each other almost nothing.
	c.wrapSocket = func(socket net.Conn) net.Conn { return newSlowProxyConnection(t.Context(), socket, isSlow.Load) }
	c.startAll()
	for leader := c.waitForLeader(); leader != 0; leader = c.waitForLeader() {
		_ = c.getProcess(leader).TransferLeadership(t.Context(), c.peers[0].Name)
	}
	isSlow.Store(true)
	testsupport.WaitUntil(t, testTimeout, "the leader is degraded and has stepped down", func() bool {
		state := c.getProcess(0).GetState()
		if state.IsLeader {
			c.tryWrite(0, slowProxyBytesPerSecond, 100*time.Millisecond)
		}
		return state.IsDegraded && !state.IsLeader
	})
}
