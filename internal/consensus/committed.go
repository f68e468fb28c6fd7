package consensus

import (
	"math"
	"slices"
)

// findCommittedIndex returns the highest index that reports prove to be committed, in a cluster of size members,
// if assumedCount further nodes held every entry. The commit index is not stored, so a restarted quorum
// commits the whole log of its leader. In a backup, that may include entries that a later leader had replaced.
//
// An entry of term t is committed once a quorum holds it with terms of at most t+1. A leader of t+1 that
// lacks it would have got a vote from one of them before that node received it, and only that leader could then send it.
func findCommittedIndex(size int, reports []report, assumedCount int) (committedIndex uint64) {
	for _, candidate := range reports {
		entry, holderCount := candidate.Last, assumedCount
		var owners []nodeID
		for _, other := range reports {
			owner := other.Identity.Owner
			isHolder := other.Last.Term == entry.Term && other.Last.Index >= entry.Index && other.Term <= entry.Term+1
			if isHolder && (owner == 0 || !slices.Contains(owners, owner)) {
				holderCount, owners = holderCount+1, append(owners, owner)
			}
		}
		if holderCount >= getQuorumSize(size) {
			committedIndex = max(committedIndex, entry.Index)
		}
	}
	return committedIndex
}

// findEarlierProof returns the lowest CommittedIndex of reports, or 0 if they have none. Once nodes have
// joined, their elections change the terms and the logs, which then prove too little or too much.
func findEarlierProof(reports []report) (committedIndex uint64) {
	for _, other := range reports {
		if other.CommittedIndex != 0 && (committedIndex == 0 || other.CommittedIndex < committedIndex) {
			committedIndex = other.CommittedIndex
		}
	}
	return committedIndex
}

// recordProvenCommit notes commitIndex, if no unproven node can have contributed to it since the last restart command.
func (r *replica) recordProvenCommit(term, commitIndex uint64, isRecovering bool) {
	if !isRecovering || r.restart.term == term && commitIndex >= r.restart.index {
		r.restart.provenIndex = commitIndex
	}
}

// getProvenIndex returns the last index that is known to have been committed before the restart that is due.
// A late poll may have seen the restarted quorum commit more, so the lowest result counts.
func (r *replica) getProvenIndex() uint64 {
	polledIndex := uint64(math.MaxUint64)
	if r.own.IsUnproven {
		polledIndex = r.own.CommittedIndex
	}
	for _, seen := range r.seen {
		if seen.IsUnproven {
			polledIndex = min(polledIndex, seen.CommittedIndex)
		}
	}
	if polledIndex == math.MaxUint64 {
		return r.restart.provenIndex
	}
	return max(polledIndex, r.restart.provenIndex)
}
