package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// sentMessages is what the loop has sent to one peer lately: an append since the last periodic heartbeat, and an
// acknowledgement since the last tick.
type sentMessages struct {
	// isControlDue sends the next heartbeat or response on the control link.
	isControlDue    bool
	append          appendPosition
	acknowledgement acknowledgementPosition
}

type appendPosition struct{ term, lastIndex, commitIndex uint64 }

type acknowledgementPosition struct{ term, index, acknowledgedGeneration uint64 }

// sendMessage chooses the connection for one of Raft's messages, and drops
// those that tell the peer nothing new. Raft sends an empty append for each
// heartbeat response while any entry is in flight, and acknowledges each one.
// If the original was lost, the next heartbeat causes another.
func (l *loop) sendMessage(message *raftpb.Message) {
	if !l.replica.admitOutgoing(message) {
		return
	}
	peer, lane := nodeID(message.GetTo()), purposeData
	sent := &l.sent[peer]
	switch message.GetType() {
	case raftpb.MsgApp:
		position := appendPosition{message.GetTerm(), getLastIndex(message), message.GetCommit()}
		if len(message.GetEntries()) == 0 && position == sent.append {
			return
		}
		sent.append = position
		l.throttle.add(message)
		l.sendAppends(peer)
		return
	case raftpb.MsgAppResp:
		position := acknowledgementPosition{message.GetTerm(), message.GetIndex(), l.replica.seen[peer].Generation}
		if message.GetReject() {
			position = acknowledgementPosition{}
		} else if position == sent.acknowledgement {
			return
		}
		sent.acknowledgement, l.answer.isReady = position, true
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		// The periodic ones keep the leader in office. The others confirm reads, and share a write with entries.
		if sent.isControlDue {
			sent.isControlDue, lane = false, purposeControl
		}
	case raftpb.MsgSnap:
		// The peer will fetch a checkpoint at or past the offer.
		l.retention.resumeIndexes[peer-1], lane = getSnapshotID(message.GetSnapshot()).Index, purposeControl
	default:
		lane = purposeControl
	}
	outgoing := envelope{Message: convertFromRaft(message), FinalCommit: l.replica.getFinalCommit(message.GetType())}
	if message.GetType() == raftpb.MsgHeartbeatResp {
		outgoing.Delay, outgoing.CanLead = time.Duration(l.node.delay.Load()), l.progress.canLead()
	} else if message.GetType() == raftpb.MsgHeartbeat {
		outgoing.LagIndex, outgoing.Delay = l.throttle.getLagIndex(), time.Duration(l.node.sharedSlowness.Load())
		if lane == purposeControl {
			outgoing.ResumeIndexes = slices.Clone(l.retention.resumeIndexes)
		}
	}
	l.send(peer, lane, outgoing)
}

func (l *loop) send(peer nodeID, lane purpose, outgoing envelope) {
	outgoing.PeerHeader = l.replica.getPeerHeader(peer, l.node.reporter.pollCount.Load())
	outgoing.Members, outgoing.PeerHeader.IsRecovering = l.replica.getRecordFor(peer), l.node.recovery.isActive()
	if !outgoing.PeerHeader.IsRecovering {
		outgoing.PeerHeader.CommittedTerm, outgoing.PeerHeader.CommittedIndex = 0, 0
	}
	outgoing.Incarnations, outgoing.Declarations = l.node.incarnations.list(), l.node.reporter.getDeclarations()
	outgoing.IsBusy = l.node.proposals.isFull.Load()
	l.node.transport.getLink(peer, lane).enqueue(outgoing)
}
