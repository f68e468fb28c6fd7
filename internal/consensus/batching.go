package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/flow/pacing"
)

const (
	// roundQuantum is the pacing.Window.Quantum of a leader: a round trip of 3 ms keeps three rounds in flight.
	roundQuantum = time.Millisecond
	// maxHeldRoundCount rounds of the leader may arrive before a follower answers without waiting for its disk.
	maxHeldRoundCount = 2
)

// leaderRounds paces a leader. A round is an entry with the commands of all nodes and a confirmation for all their
// reads, either of which may be absent. It shares one packet to each follower with the results of earlier rounds.
type leaderRounds struct {
	window   pacing.Window
	inFlight []leaderRound
}

type leaderRound struct {
	startTime time.Time
	// The round ends when index is committed and readRound confirmed. Either may be 0.
	index, readRound uint64
}

// removeFinished ends the rounds that commitIndex and confirmedReadRound cover.
func (r *leaderRounds) removeFinished(now time.Time, commitIndex, confirmedReadRound uint64) {
	r.inFlight = slices.DeleteFunc(r.inFlight, func(round leaderRound) bool {
		isFinished := round.index <= commitIndex && round.readRound <= confirmedReadRound
		if isFinished {
			r.window.RecordDuration(now.Sub(round.startTime))
		}
		return isFinished
	})
}

// followerAnswer makes a follower send one packet for each of the leader's rounds: the acknowledgement
// of the entry, with the confirmation and the commands and read request that have queued meanwhile.
type followerAnswer struct {
	// isReady means that an acknowledgement is queued.
	isReady bool
	// isAwaitingLeader means that the leader has sent nothing since this node's last commands or read request.
	isAwaitingLeader bool
	// These count the leader's appends with entries, and its heartbeats, since the last answer.
	appendCount, heartbeatCount int
}

// recordMessage takes the message of an envelope from the leader, which may be nil.
func (a *followerAnswer) recordMessage(message *peerMessage) {
	a.isAwaitingLeader = false
	if message != nil && len(message.Entries) > 0 {
		a.appendCount++
	} else if message != nil && message.Type == raftpb.MsgHeartbeat {
		a.heartbeatCount++
	}
}

// isDue reports whether to send now. If not, the end of the log write or the leader's next message is near.
func (a *followerAnswer) isDue(isWritingLog bool) bool {
	return a.isReady || max(a.appendCount, a.heartbeatCount) > maxHeldRoundCount || !a.isAwaitingLeader && !isWritingLog
}

// advanceLeader starts a round if there is work and the window admits one.
func (l *loop) advanceLeader(now time.Time) {
	if !l.proposeDueRestart() {
		return
	}
	rounds, reads := &l.leaderRounds, &l.readRounds
	rounds.removeFinished(now, l.node.commitIndex.Load(), reads.lastRound-uint64(len(reads.confirming)))
	hasCommands, hasFullEntry := l.node.proposals.getFill()
	if !hasCommands && len(reads.waiting) == 0 && !reads.isRequestDue(now) && !l.node.reads.isOpen() {
		return
	}
	if delay := rounds.window.RequestStart(now, len(rounds.inFlight)); delay > 0 && !hasFullEntry {
		l.roundTimer.Reset(delay)
		return
	}
	round := leaderRound{startTime: now}
	l.requestReadIndex(now)
	hasEntry := l.advanceProposals(now)
	if l.startReadRound() {
		round.readRound = reads.lastRound
	}
	l.flush()
	if hasEntry {
		round.index, _ = l.node.storage.LastIndex() // MemoryStorage never fails here
	}
	if hasEntry || round.readRound != 0 {
		rounds.inFlight = append(rounds.inFlight, round)
	}
}

// advanceFollower queues this node's requests if its answer is due, and otherwise returns the link that must not be
// flushed.
func (l *loop) advanceFollower(now time.Time, isTick bool) (held *link) {
	lastIndex, _ := l.node.storage.LastIndex() // MemoryStorage never fails here
	_, durable := l.node.storage.getPosition()
	if _, hasFullEntry := l.node.proposals.getFill(); !isTick && !hasFullEntry &&
		!l.answer.isDue(durable.Index < lastIndex) {
		return l.node.transport.getLink(l.leader, purposeData)
	}
	hasRead, hasCommands := l.requestReadIndex(now), l.advanceProposals(now)
	l.answer = followerAnswer{isAwaitingLeader: hasRead || hasCommands}
	return nil
}
