package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// getFinalCommit returns envelope.FinalCommit for a message of kind.
func (r *replica) getFinalCommit(kind raftpb.MessageType) *entryID {
	if kind != raftpb.MsgPreVote && kind != raftpb.MsgPreVoteResp && kind != raftpb.MsgVote &&
		kind != raftpb.MsgVoteResp {
		return nil
	}
	status := r.raft.BasicStatus()
	term, err := r.storage.Term(status.GetCommit())
	if err != nil || term == 0 || term != r.ledTerm || status.RaftState == raft.StateLeader {
		return nil
	}
	return &entryID{Term: term, Index: status.GetCommit()}
}

// recordFinalCommit takes an envelope.FinalCommit, which may be nil.
func (r *replica) recordFinalCommit(final *entryID) {
	if final != nil {
		r.finalCommit = getLaterEntry(r.finalCommit, *final)
	}
}

// dropUncommittedTail shortens the log of a candidate that has just won a clock-derived term, by the entries that
// nobody has committed. They would otherwise take effect at uncertain revisions. Their proposers repeat them after the
// restart command.
//
// The leader of the log's last term says how far it committed. A later leader commits only together with
// an entry of its own term, which the winner of an election would hold, unless that history is lost.
func (r *replica) dropUncommittedTail() {
	r.recordFinalCommit(r.getFinalCommit(raftpb.MsgVote))
	lastIndex, _ := r.storage.LastIndex() // MemoryStorage never fails here
	lastTerm, _ := r.storage.Term(lastIndex)
	keptIndex := max(r.finalCommit.Index, r.raft.BasicStatus().GetCommit(), r.getVerifiedIndex())
	if lastTerm != r.finalCommit.Term || keptIndex >= lastIndex || r.unsavedSnapshotCount > 0 {
		return
	}
	// Raft reads a candidate's whole log from storage, where an append removes all later entries.
	// On the disks, the new leader's first entry replaces them.
	if kept, err := r.storage.Entries(keptIndex, keptIndex+1, 0); err == nil {
		_ = r.storage.Append(kept) // MemoryStorage never fails here
	}
}
