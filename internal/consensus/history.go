package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// maxFreshStartCount bounds checkpoint.freshStarts.
const maxFreshStartCount = 1024

var errAbandonedHistory = errors.New("this node has applied entries that its cluster has lost, most likely in a restore from a backup; " +
	"its data directory may hold the only copy of those writes, so keep a copy, and start the node with an empty one")

// isHistoryAbandoned reports whether the current leader's log, which has the entry theirs, lacks the entry applied.
// Terms never decrease along a log.
func isHistoryAbandoned(applied, theirs entryID) bool {
	return theirs.Index <= applied.Index && theirs.Term > applied.Term
}

// findAbandoningEntry returns the entry in a peer's envelope that is the most likely to satisfy isHistoryAbandoned
// for a node that has applied appliedIndex in currentTerm, or a zero entryID.
func findAbandoningEntry(received *envelope, appliedIndex, currentTerm uint64) entryID {
	message := received.Message
	switch {
	case received.ReadReply != 0:
		return entryID{Term: received.ReadTerm, Index: received.ReadIndex}
	case message == nil || message.Term < currentTerm || message.Type != raftpb.MsgApp && message.Type != raftpb.MsgSnap:
		return entryID{}
	case message.Index >= appliedIndex || len(message.Entries) == 0:
		return entryID{Term: message.LogTerm, Index: message.Index}
	}
	count := min(appliedIndex-message.Index, uint64(len(message.Entries)))
	return entryID{Term: message.Entries[count-1].Term, Index: message.Index + count}
}

// checkHistory returns errAbandonedHistory if the envelope or the checkpoint of received contradicts an entry that this node has committed.
func (l *loop) checkHistory(received event) error {
	appliedIndex := l.node.getHighestCommitIndex()
	if received.envelope != nil {
		return l.checkEntry(appliedIndex, findAbandoningEntry(received.envelope, appliedIndex, l.term))
	}
	if received.fetched != nil && received.fetched.checkpoint != nil {
		for _, theirs := range received.fetched.checkpoint.freshStarts {
			if err := l.checkEntry(appliedIndex, theirs); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *loop) checkEntry(appliedIndex uint64, theirs entryID) error {
	if theirs.Term == 0 || theirs.Index > appliedIndex {
		return nil
	}
	if term, err := l.node.storage.Term(appliedIndex); err == nil && isHistoryAbandoned(entryID{Term: term, Index: appliedIndex}, theirs) {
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
	state, _, _ := n.storage.InitialState() // never fails
	if changed != nil {
		state.Term, state.Vote = changed.Term, changed.Vote
	}
	commitIndex := n.getHighestCommitIndex()
	_, last := n.storage.getPosition()
	// The disk may still end with entries that Raft has replaced in memory.
	if term, err := n.storage.Term(last.Index); err == nil && term == last.Term {
		state.Commit = new(min(commitIndex, last.Index))
	}
	return state
}

// appendFreshStart returns checkpoint.freshStarts after the entry next, which follows previous. It does not modify starts.
func appendFreshStart(starts []entryID, previous, next entryID) []entryID {
	if !isFreshStep(previous.Term, next.Term) {
		return starts
	}
	return append(slices.Clip(starts[max(len(starts)+1-maxFreshStartCount, 0):]), next)
}
