package consensus

// forwardStallTicks outlast both the next stall of a connection and the time for which a client stays on a node that is not serving.
const forwardStallTicks = 3 * int(maxTimeoutTicks) / 2

// forwardStallDetector finds a follower whose heartbeat responses reach the leader but whose commands do not, as with a wrong MTU.
// The leader then closes only the data connection for its silence, which a backlog does not cause. It does no I/O.
type forwardStallDetector struct {
	// control and data are the latest connections to the leader. data stays while its link is down.
	control, data      *linkConnection
	remainingTickCount int
}

// tick takes the current connections to the leader, either of which may be nil, and returns State.IsForwardingStalled.
func (d *forwardStallDetector) tick(control, data *linkConnection) bool {
	d.remainingTickCount = max(d.remainingTickCount-1, 0)
	switch {
	case control == nil || control != d.control:
		*d = forwardStallDetector{control: control, data: data}
	case data != nil && data != d.data:
		// Only the new connection shows that the leader has not exited. If this node timed out the old one, the fault may be the leader's.
		if d.data != nil && !d.data.hasTimedOut {
			d.remainingTickCount = forwardStallTicks
		}
		d.data = data
	}
	return d.remainingTickCount > 0
}

func (l *loop) detectForwardStall() {
	var control, data *linkConnection
	if links := l.node.transport.getLinks(); l.leader != 0 && !l.isLeader() {
		control, data = links[linkKey{l.leader, purposeControl}].current.Load(), links[linkKey{l.leader, purposeData}].current.Load()
	}
	if isStalled := l.forwardStall.tick(control, data); !l.node.isForwardingStalled.Swap(isStalled) && isStalled {
		l.node.logger.Warn("the leader has closed the connection that carries this node's commands; check the network and the MTU of this node and of the leader")
	}
}
