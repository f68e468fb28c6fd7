package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// maxAcceptedCount bounds report.Accepted.
const maxAcceptedCount = 16

// A restarted quorum commits the whole log of its leader. In a backup, that may include entries that a later leader had
// replaced. This file finds the last entry that was committed without an unverified node. Every history, also a lost
// one, holds that entry.
//
// A node accepts an entry of term t by writing it while its own term is at most t+1, and an entry that a quorum has
// accepted is committed. A leader of t+1 that lacks it would have got a vote from one of them before that node wrote
// it, and only that leader could then send it. Unverified nodes write only in clock-derived terms, so they accept
// nothing before the restart command, however often they restart.

// recordAcceptance adds entry to report.Accepted if this node has accepted it. writeTerm is the term in which it became
// durable.
func (s *logStorage) recordAcceptance(entry *raftpb.Entry, writeTerm uint64) {
	id := getEntryID(entry)
	if writeTerm > id.Term+1 {
		return
	}
	if len(entry.GetData()) == 0 {
		// The empty entry that starts a clock-derived term precedes the restart command.
		if previousTerm, err := s.Term(id.Index - 1); err != nil || previousTerm > id.Term ||
			isClockStep(previousTerm, id.Term) {
			return
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.accepted = append(slices.DeleteFunc(s.accepted, func(other entryID) bool { return other.Term == id.Term }), id)
	s.accepted = slices.Delete(s.accepted, 0, max(len(s.accepted)-maxAcceptedCount, 0))
}

func (s *logStorage) listAccepted() []entryID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.accepted)
}

// listAccepted returns the last entry of each recent term that the reporting node itself has accepted.
func (r report) listAccepted() []entryID {
	return slices.DeleteFunc(slices.Clone(r.Accepted), func(id entryID) bool {
		return !r.Identity.CopiedEnd.isBefore(id)
	})
}

// findCommittedEntry returns the last entry that reports prove to be committed, in a cluster that has had the same size
// voters since the entry membersEntry. Other voters decided the entries before it.
func findCommittedEntry(size int, membersEntry entryID, reports []report) (committed entryID) {
	for _, source := range reports {
		committed = getLaterEntry(committed, source.Checkpoint)
		for _, candidate := range source.listAccepted() {
			if !candidate.isBefore(membersEntry) && countAcceptors(reports, candidate) >= getQuorumSize(size) {
				committed = getLaterEntry(committed, candidate)
			}
		}
	}
	return committed
}

// countAcceptors returns the number of distinct disks in reports that have accepted entry.
// Clones of one node's volume are not detected as copies, and have the same Owner.
func countAcceptors(reports []report, entry entryID) int {
	var owners []nodeID
	for _, other := range reports {
		hasAccepted := slices.ContainsFunc(other.listAccepted(), func(id entryID) bool {
			return id.Term == entry.Term && id.Index >= entry.Index
		})
		if owner := other.Identity.Owner; hasAccepted && (owner == 0 || !slices.Contains(owners, owner)) {
			owners = append(owners, owner)
		}
	}
	return len(owners)
}

func (s peerHeader) getCommittedEntry() entryID {
	return entryID{Term: s.CommittedTerm, Index: s.CommittedIndex}
}

// recordProof raises the committed entry in this node's peerHeader to committed.
func (r *replica) recordProof(committed entryID) {
	committed = getLaterEntry(committed, r.own.getCommittedEntry())
	r.own.CommittedTerm, r.own.CommittedIndex = committed.Term, committed.Index
}

// recordVerifiedCommit notes commitIndex, which this node has in term, unless it may precede a restart command that is
// due. No command of the leader's own term does.
func (r *replica) recordVerifiedCommit(term, commitIndex uint64, isRecovering bool) {
	commitTerm, err := r.storage.Term(commitIndex)
	if err == nil && (!isRecovering || commitTerm == term && r.storage.hasCommands(commitIndex)) {
		r.recordProof(entryID{Term: commitTerm, Index: commitIndex})
	}
}

// getVerifiedIndex returns the last index of this node's log that any member knows to have been committed before the
// restart that is due.
func (r *replica) getVerifiedIndex() uint64 {
	verifiedIndex := r.matchProof(r.own)
	for _, seen := range r.seen {
		verifiedIndex = max(verifiedIndex, r.matchProof(seen))
	}
	return verifiedIndex
}

// matchProof returns source.CommittedIndex, or 0 if this node's log has another entry there.
func (r *replica) matchProof(source peerHeader) uint64 {
	if term, err := r.storage.Term(source.CommittedIndex); err != nil || source.CommittedTerm != term {
		return 0
	}
	return source.CommittedIndex
}
