package admission

import (
	"math/bits"
	"time"

	"github.com/zorvanne/cutover/kv"
)

const (
	// heartbeatSpacing is the share of the heartbeat interval that each session adds, so that their rate is bounded.
	heartbeatSpacing = 150 * time.Microsecond
	// maxBaseInterval lets a quiet watcher leave a failed node within 2 s. Only a node that is late anyway exceeds it.
	maxBaseInterval = time.Second
	// maxLoneLinkDelay leaves a gateway's clients half of the 2 s bound to move to another node.
	maxLoneLinkDelay = 300 * time.Millisecond
	// delayStep is the resolution of the times in a kv.Flow. Each change costs a message in every session.
	delayStep = 100 * time.Millisecond
)

// NodeLoad is what a node measures of itself.
type NodeLoad struct {
	// SessionCount, which may be 0, includes the idle sessions.
	ActiveSessionCount, SessionCount int64
	// Delay is how late its messages may be, for lack of CPU or through packet loss.
	Delay time.Duration
	// SharedDelay is the part of Delay that another node has too. Only that is a reason for a client to wait instead of
	// trying another.
	SharedDelay time.Duration
	// Slowness is what the nodes of a cluster compare. MachineSlowness is the part that also delays Raft, which does
	// not wait for admission.
	Slowness, MachineSlowness time.Duration
	// ReadDelay is the least time from a read's arrival to its reply. It is 0 unless the network has just been dropping
	// packets.
	ReadDelay time.Duration
	// LeavingShare, from 0 to 1, is the share of the clients that should use another node.
	LeavingShare float64
	// WasPaused is true shortly after a pause of this process alone. A queue's delay is then no reason for a client to
	// wait.
	WasPaused bool
}

// GetLinkDelay returns the delay that a gateway allows for before it ends its sessions on the node. It allows
// for some of a delay that no other node has, because all of those sessions then attach their watches again.
func (l NodeLoad) GetLinkDelay() time.Duration {
	return max(l.SharedDelay, min(l.Delay, maxLoneLinkDelay)).Truncate(delayStep)
}

// GetFlow returns what to tell client, which was last told previous.
func GetFlow(client kv.ClientID, previous kv.Flow, session SessionLoad, group GroupLoad, node NodeLoad) kv.Flow {
	// Idle sessions count, or a site's heartbeats would nearly triple while a move divides it between two clusters.
	interval := (time.Duration(max(node.ActiveSessionCount, node.SessionCount)) * heartbeatSpacing).Round(delayStep)
	delay := max(node.SharedDelay, node.ReadDelay/2)
	if !node.WasPaused {
		delay = max(delay, group.QueueDelay)
	}
	flow := kv.Flow{
		HeartbeatInterval: min(min(max(interval, kv.ActiveHeartbeatInterval), maxBaseInterval)+2*roundDelay(node.Delay),
			kv.MaxHeartbeatInterval),
		Delay: roundDelay(delay),
		// The high bits of an ID order a move, so the low ones select the clients of all its steps alike.
		ShouldLeave: float64(uint16(client)) < node.LeavingShare*(1<<16),
	}
	flow.SetCredits(
		getCredit(previous.GetCredit(true), session[WriteKind], group, WriteKind, node.ActiveSessionCount),
		getCredit(previous.GetCredit(false), session[ReadKind], group, ReadKind, node.ActiveSessionCount))
	return flow
}

// roundDelay rounds down to 0, or to delayStep times a power of 2.
func roundDelay(delay time.Duration) time.Duration {
	if delay < delayStep {
		return 0
	}
	return delayStep << (bits.Len64(uint64(delay/delayStep)) - 1)
}
