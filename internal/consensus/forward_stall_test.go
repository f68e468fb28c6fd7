package consensus

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/test/testsupport"
)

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
		if isDegraded.Store(!state.IsLeader); state.IsLeader {
			_ = follower.TransferLeadership(t.Context(), "")
		} else if state.Leader != "" {
			c.tryWrite(0, 3000, electionTicks*tickInterval)
		}
		return state.IsForwardingStalled
	})
	isDegraded.Store(false)
	testsupport.WaitUntil(t, testTimeout, "the stall has ended", func() bool { return !follower.GetState().IsForwardingStalled })
}

func TestForwardStallNeedsTheLeaderToCloseOnlyTheDataConnection(t *testing.T) {
	control, data, timedOut := new(linkConnection), new(linkConnection), &linkConnection{hasTimedOut: true}
	nextControl, nextData := new(linkConnection), new(linkConnection)
	for name, test := range map[string]struct {
		ticks    [][2]*linkConnection
		expected bool
	}{
		"data connection replaced": {[][2]*linkConnection{{control, data}, {control, nil}, {control, nextData}}, true},
		"first connections":        {[][2]*linkConnection{{control, nil}, {control, data}}, false},
		"leader exits":             {[][2]*linkConnection{{control, data}, {control, nil}}, false},
		"both replaced":            {[][2]*linkConnection{{control, data}, {control, nextData}, {nextControl, nextData}}, false},
		"leader was silent":        {[][2]*linkConnection{{control, timedOut}, {control, nextData}}, false},
	} {
		var detector forwardStallDetector
		var actual bool
		for _, connections := range test.ticks {
			actual = detector.tick(connections[0], connections[1])
		}
		if actual != test.expected {
			t.Errorf("%s: the stall is %t, expected %t", name, actual, test.expected)
		}
	}
}
