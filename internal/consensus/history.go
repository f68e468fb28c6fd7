package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// maxClockTermStartCount bounds checkpoint.clockTermStarts, which has two elements for each clock-derived term.
const maxClockTermStartCount = 2 * 1024

var errAbandonedHistory = errors.New(
	"this node has applied entries that its cluster has lost, most likely in a restore from a backup; " +
		"its data directory may hold the only copy of those writes, so keep a copy, and start the node with an " +
		"empty one")

// isHistoryAbandoned reports whether the current leader's log, which has the entry theirs, lacks the entry applied.
// That log reaches lastTerm. Terms never decrease along a log.
func isHistoryAbandoned(applied, theirs entryID, lastTerm uint64) bool {
	if theirs.Term < applied.Term {
		// The uncommitted entries of a backup can extend past the lost history.
		return theirs.Index >= applied.Index && lastTerm > applied.Term
	}
	return theirs.Index <= applied.Index && theirs.Term > applied.Term
}

// findAbandoningEntry returns the entry in a peer's envelope that is the most likely to satisfy isHistoryAbandoned
// for a node that has applied appliedIndex in currentTerm, or a zero entryID. leaderTerm is the term of its sender.
func findAbandoningEntry(received *envelope, appliedIndex, currentTerm uint64) (theirs entryID, leaderTerm uint64) {
	message := received.Message
	switch {
	case received.ReadReply != 0:
		return entryID{Term: received.ReadTerm, Index: received.ReadIndex}, received.ReadTerm
	case message == nil || message.Term < currentTerm ||
		message.Type != raftpb.MsgApp && message.Type != raftpb.MsgSnap:
		return entryID{}, 0
	case message.Index >= appliedIndex || len(message.Entries) == 0:
		return entryID{Term: message.LogTerm, Index: message.Index}, message.Term
	}
	count := min(appliedIndex-message.Index, uint64(len(message.Entries)))
	return entryID{Term: message.Entries[count-1].Term, Index: message.Index + count}, message.Term
}

// checkHistory returns errAbandonedHistory if the envelope or the checkpoint of received contradicts an entry that this
// node has committed. It also calls checkUnpolledEnd.
func (l *loop) checkHistory(received event) error {
	if err := l.checkUnpolledEnd(received); err != nil {
		return err
	}
	appliedIndex := l.node.getHighestCommitIndex()
	if received.envelope != nil {
		// l.term is 0 until Raft's first output.
		theirs, leaderTerm := findAbandoningEntry(received.envelope, appliedIndex, max(l.term, l.appender.queuedTerm))
		return l.checkEntry(appliedIndex, theirs, leaderTerm)
	}
	if received.fetched != nil && received.fetched.checkpoint != nil {
		for _, theirs := range received.fetched.checkpoint.clockTermStarts {
			if err := l.checkEntry(appliedIndex, theirs, received.fetched.checkpoint.id.Term); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *loop) checkEntry(appliedIndex uint64, theirs entryID, lastTerm uint64) error {
	if theirs.Term == 0 {
		return nil
	}
	if term, err := l.node.storage.Term(appliedIndex); err == nil &&
		isHistoryAbandoned(entryID{Term: term, Index: appliedIndex}, theirs, lastTerm) {
		return fmt.Errorf("%w: it applied index %d in term %d, but the leader has index %d in term %d",
			errAbandonedHistory, appliedIndex, term, theirs.Index, theirs.Term)
	}
	return nil
}

// getHighestCommitIndex returns the highest commit index of this process and of the earlier ones on its disk.
func (n *Node) getHighestCommitIndex() uint64 { return max(n.commitIndex.Load(), n.storedCommitIndex) }

// getStateToWrite returns the hard state for the next write to the log: the term and vote of changed, or the durable
// ones if that is nil. Its commit index is within the durable log, and serves only checkHistory after a restart.
func (n *Node) getStateToWrite(changed *raftpb.HardState) *raftpb.HardState {
	state := n.storage.getHardState()
	if changed != nil {
		state.Term, state.Vote = changed.Term, changed.Vote
	}
	commitIndex := max(n.acceptedCommitIndex.Load(), n.storedCommitIndex)
	_, last := n.storage.getPosition()
	// The disk may still end with entries that Raft has replaced in memory.
	if term, err := n.storage.Term(last.Index); err == nil && term == last.Term {
		state.Commit = new(min(commitIndex, last.Index))
	}
	return state
}

// appendClockTermStart returns checkpoint.clockTermStarts after the entry next, which follows previous. It does not
// modify starts.
func appendClockTermStart(starts []entryID, previous, next entryID) []entryID {
	if !isClockStep(previous.Term, next.Term) {
		return starts
	}
	return append(slices.Clip(starts[max(len(starts)+2-maxClockTermStartCount, 0):]), previous, next)
}
