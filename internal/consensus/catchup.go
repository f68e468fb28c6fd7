package consensus

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// A follower is lagging if it lacks an entry that was committed lagTicks ago.
	lagTicks = int(time.Second / tickInterval)
	// catchUpBytesPerSecond is the rate at which a lagging follower gains on the leader.
	catchUpBytesPerSecond = 16 << 20
	catchUpBytesPerTick   = catchUpBytesPerSecond * int64(tickInterval) / int64(time.Second)
	// After commitStallTicks without a commit, the quorum is taken to need the lagging followers.
	commitStallTicks = 10
)

// catchUpThrottle limits the rate of appends to lagging followers. It does no I/O.
// To Raft, an append that it holds is in flight, so maxInflightBytes bounds them.
type catchUpThrottle struct {
	// commitIndexes is a ring with the commit index at each of the last ticks; position is that of the oldest.
	commitIndexes [lagTicks]uint64
	position      int
	// stalledTickCount counts the consecutive ticks that had uncommitted entries and no new commit.
	stalledTickCount int
	// followers is indexed by nodeID.
	followers []heldAppends
}

// heldAppends is the token bucket of one follower.
type heldAppends struct {
	messages []*raftpb.Message
	// creditBytes is negative after an append that exceeded it.
	creditBytes int64
}

func newCatchUpThrottle(tableSize int) *catchUpThrottle {
	return &catchUpThrottle{followers: make([]heldAppends, tableSize+1)}
}

// getLagIndex returns the commit index of lagTicks ago.
func (t *catchUpThrottle) getLagIndex() uint64 { return t.commitIndexes[t.position] }

// getRecentIndex returns the commit index at the tick before the last.
func (t *catchUpThrottle) getRecentIndex() uint64 {
	return t.commitIndexes[(t.position+lagTicks-2)%lagTicks]
}

func (t *catchUpThrottle) tick(lastIndex, commitIndex uint64) {
	t.stalledTickCount++
	if commitIndex == lastIndex || commitIndex > t.commitIndexes[(t.position+lagTicks-1)%lagTicks] {
		t.stalledTickCount = 0
	}
	t.commitIndexes[t.position] = commitIndex
	t.position = (t.position + 1) % lagTicks
	t.addCredit(catchUpBytesPerTick)
}

// addCredit is called for each tick and each new entry, so that a follower gains at any write rate.
func (t *catchUpThrottle) addCredit(byteCount int64) {
	for id := range t.followers {
		follower := &t.followers[id]
		follower.creditBytes += byteCount
		if len(follower.messages) == 0 {
			follower.creditBytes = min(follower.creditBytes, maxEntryBytes)
		}
	}
}

// add takes one of Raft's appends. The caller then sends those that takeNext returns.
func (t *catchUpThrottle) add(message *raftpb.Message) {
	follower := &t.followers[message.GetTo()]
	if count := len(follower.messages); count > 0 {
		if message.GetIndex() < getLastIndex(follower.messages[count-1]) {
			// Raft has gone back to probe, so the follower would reject the held appends.
			follower.messages = nil
		} else if len(message.GetEntries()) == 0 {
			return
		}
	}
	follower.messages = append(follower.messages, message)
}

// takeNext returns the next append that may be sent to peer now, or nil.
func (t *catchUpThrottle) takeNext(peer nodeID) *raftpb.Message {
	follower := &t.followers[peer]
	if len(follower.messages) == 0 {
		return nil
	}
	message := follower.messages[0]
	if len(message.GetEntries()) > 0 && getLastIndex(message) <= t.getLagIndex() &&
		t.stalledTickCount < commitStallTicks {
		if follower.creditBytes <= 0 {
			return nil
		}
		follower.creditBytes -= sumEntrySizes(message)
	}
	follower.messages[0] = nil
	follower.messages = follower.messages[1:]
	return message
}

// dropAll follows a change of term or generation, after which Raft probes every follower again.
func (t *catchUpThrottle) dropAll() { clear(t.followers) }

// getLastIndex returns the index at which an append ends.
func getLastIndex(message *raftpb.Message) uint64 {
	return message.GetIndex() + uint64(len(message.GetEntries()))
}

// sendAppends sends the appends for peer that the throttle admits.
func (l *loop) sendAppends(peer nodeID) {
	for message := l.throttle.takeNext(peer); message != nil; message = l.throttle.takeNext(peer) {
		l.send(peer, purposeData, envelope{Message: convertFromRaft(message), LagIndex: l.throttle.getLagIndex()})
	}
}

// recordLagIndex takes the leader's envelope.LagIndex. Only a short log sets lagIndex: a quorum never
// has one, so an overload or a long command, which delays every applier, does not send all clients to the leader.
func (l *loop) recordLagIndex(received *envelope) {
	message := received.Message
	if !message.isFromLeader() || message.Term < l.term ||
		received.PeerHeader.AcknowledgedGeneration != l.replica.own.Generation {
		return
	}
	if lastIndex, _ := l.node.storage.LastIndex(); lastIndex < received.LagIndex || l.node.lacksCommittedEntries() {
		l.node.lagIndex.Store(received.LagIndex)
	}
}

// assumeLagAfterAbsence precedes the publication of a leader. The first messages after a partition may have waited
// in a connection since its start, so a returning follower is lagging until the leader has echoed a new generation.
func (l *loop) assumeLagAfterAbsence() {
	if l.leader == 0 {
		return
	}
	if l.leaderlessTickCount >= lagTicks && !l.isLeader() {
		l.node.lagIndex.Store(math.MaxUint64)
		l.startGeneration()
	}
	l.leaderlessTickCount = 0
}

func (n *Node) lacksCommittedEntries() bool { return n.reads.appliedIndex.Load() < n.lagIndex.Load() }

func (n *Node) isLagging() bool {
	return n.lacksCommittedEntries() || n.reads.appliedIndex.Load() < n.quorumLagIndex.Load()
}
