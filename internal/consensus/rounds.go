package consensus

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// readRetryInterval is how long a follower waits for a read index before it asks again.
	readRetryInterval = 100 * time.Millisecond
	// maxPendingReads bounds both a node's sealed batches and a leader's rounds.
	maxPendingReads = 16
)

// readID numbers a node's sealed batches. It starts at a random number, so that
// a reply to an earlier process matches nothing.
type readID uint64

// readRounds is the loop's state for read barriers. A node seals one batch for each
// request. A round of the leader serves every request that has arrived.
type readRounds struct {
	// sealed are the batches without a read index; the last one has the id lastID.
	// A read index for one batch also serves the earlier ones.
	sealed []chan struct{}
	lastID readID
	// requestTime is when lastID was requested, or zero if it is still to be.
	requestTime time.Time

	// waiting holds each node's newest request that is in no round yet.
	waiting map[nodeID]readID
	// confirming holds the rounds in flight; the last one has the number lastRound.
	confirming []map[nodeID]readID
	lastRound  uint64
}

func newReadRounds() readRounds {
	return readRounds{lastID: readID(generateID()), waiting: map[nodeID]readID{}}
}

// restart follows a change of leader or term, which discards Raft's pending
// reads. Every node that sees the change asks again.
func (r *readRounds) restart() {
	r.confirming, r.requestTime = nil, time.Time{}
}

func (r *readRounds) isRequestDue(now time.Time) bool {
	return len(r.sealed) > 0 && now.Sub(r.requestTime) >= readRetryInterval
}

// requestReadIndex requests a read index for new barriers, and reports whether it did.
func (l *loop) requestReadIndex(now time.Time) bool {
	rounds := &l.readRounds
	if len(rounds.sealed) < maxPendingReads {
		if batch := l.node.reads.seal(); batch != nil {
			rounds.sealed = append(rounds.sealed, batch)
			rounds.lastID++
			rounds.requestTime = time.Time{}
		}
	}
	if !rounds.isRequestDue(now) {
		return false
	}
	rounds.requestTime = now
	if l.isLeader() {
		rounds.waiting[l.leader] = rounds.lastID
	} else {
		l.send(l.leader, purposeData, envelope{ReadRequest: rounds.lastID})
	}
	return true
}

// startReadRound starts one round for the requests that a leader has, and reports whether it did.
func (l *loop) startReadRound() bool {
	rounds := &l.readRounds
	if len(rounds.waiting) == 0 || len(rounds.confirming) >= maxPendingReads || !l.canReadIndex() {
		return false
	}
	rounds.confirming = append(rounds.confirming, maps.Clone(rounds.waiting))
	clear(rounds.waiting)
	rounds.lastRound++
	l.replica.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, rounds.lastRound))
	return true
}

// canReadIndex makes a leader wait until it has committed any restart command, and one without
// peers until it has committed an entry in its term. Raft waits for that only if there are peers,
// and would otherwise answer with the commit index that the node restarted with.
func (l *loop) canReadIndex() bool {
	if !l.replica.isRestartSettled(l.term, l.node.commitIndex.Load()) {
		return false
	}
	if len(l.replica.others) > 0 {
		return true
	}
	term, err := l.node.storage.Term(l.node.commitIndex.Load())
	return err == nil && term == l.term
}

// countThrough returns how many of length consecutively numbered items, of which
// the last is last, have a number up to number; or 0 if number is not among them.
func countThrough(number, last uint64, length int) int {
	if number > last || last-number >= uint64(length) {
		return 0
	}
	return length - int(last-number)
}

// finishReadRound answers the requests of a round that a quorum has confirmed.
func (l *loop) finishReadRound(state raft.ReadState) {
	rounds := &l.readRounds
	count := countThrough(binary.BigEndian.Uint64(state.RequestCtx), rounds.lastRound, len(rounds.confirming))
	for _, requests := range rounds.confirming[:count] {
		for requester, id := range requests {
			if requester == l.replica.self {
				l.acceptReadIndex(id, state.Index)
			} else {
				l.send(requester, purposeData, envelope{ReadReply: id, ReadIndex: state.Index, ReadTerm: l.term})
			}
		}
	}
	rounds.confirming = slices.Delete(rounds.confirming, 0, count)
}

func (l *loop) acceptReadIndex(id readID, index uint64) {
	rounds := &l.readRounds
	count := countThrough(uint64(id), uint64(rounds.lastID), len(rounds.sealed))
	for _, batch := range rounds.sealed[:count] {
		l.node.reads.releaseAt(index, batch)
	}
	rounds.sealed = slices.Delete(rounds.sealed, 0, count)
}
