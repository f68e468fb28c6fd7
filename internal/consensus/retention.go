package consensus

import (
	"math"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// The log that is retained for other members is at most maxRetainedBytes, and 1/memoryPerRetainedByte of the
	// memory.
	maxRetainedBytes      = 2 << 30
	memoryPerRetainedByte = 8
	// checkpointCostFactor bytes of log cost as much as one byte of checkpoint, which is
	// also read back and restored, and is followed by the log that grew meanwhile.
	checkpointCostFactor = 2
	// maxTailEntries bounds a tail of small entries.
	maxTailEntries = 16384
)

// getRetentionLimit returns the bytes of log that a node with Config.MemoryBytes may retain.
func getRetentionLimit(memoryBytes int64) int64 {
	if memoryBytes == 0 {
		return maxRetainedBytes
	}
	return min(memoryBytes/memoryPerRetainedByte, maxRetainedBytes)
}

// logSizes holds the cumulative sizes of the applied entries in memory, so that a trim need not scan them.
type logSizes struct {
	// totals[position] belongs to the entry baseIndex+position. The entry baseIndex has been trimmed.
	baseIndex uint64
	totals    []int64
}

// update makes s cover the entries of storage up to appliedIndex.
func (s *logSizes) update(storage *logStorage, appliedIndex uint64) {
	firstIndex, _ := storage.FirstIndex() // MemoryStorage never fails here
	if position := firstIndex - 1 - s.baseIndex; position < uint64(len(s.totals)) {
		s.totals = s.totals[position:]
	} else {
		s.totals = []int64{0}
	}
	s.baseIndex = firstIndex - 1
	if appliedIndex <= s.getLastIndex() {
		return
	}
	entries, _ := storage.Entries(s.getLastIndex()+1, appliedIndex+1, math.MaxUint64) // the range is in memory
	for _, entry := range entries {
		s.totals = append(s.totals, s.totals[len(s.totals)-1]+int64(getEntrySize(entry)))
	}
}

func (s *logSizes) getLastIndex() uint64 { return s.baseIndex + uint64(len(s.totals)) - 1 }

// findIndexWithin returns the lowest index after which the entries have at most maxBytes.
func (s *logSizes) findIndexWithin(maxBytes int64) uint64 {
	total := s.totals[len(s.totals)-1]
	return s.baseIndex + uint64(sort.Search(len(s.totals), func(position int) bool {
		return total-s.totals[position] <= maxBytes
	}))
}

// logRetention decides how much of the log stays in memory. It does no I/O.
// Every node applies the same rule, because any of them may lead when an absent member returns.
type logRetention struct {
	tailBytes, maxBytes int64
	sizes               logSizes
	// resumeIndexes holds, at nodeID-1, the index after which each member needs the log.
	// The leader maintains it, and copies it to the followers in heartbeats.
	resumeIndexes []uint64
}

// recordProgress updates resumeIndexes on a leader. A member that is being probed keeps its last known index.
func (r *logRetention) recordProgress(node *raft.RawNode, commitIndex uint64) {
	node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State == tracker.StateReplicate {
			r.resumeIndexes[id-1] = min(progress.Match, commitIndex)
		}
	})
}

// trim drops entries from storage. It keeps the tail up to appliedIndex, everything after current, and,
// within maxBytes, what other members need: for one that is not connected, only while that is cheaper than current.
func (r *logRetention) trim(
	storage *logStorage, members []nodeID, appliedIndex uint64, current *savedCheckpoint, isConnected func(nodeID) bool,
) {
	r.sizes.update(storage, appliedIndex)
	tailIndex := max(r.sizes.findIndexWithin(r.tailBytes), appliedIndex-min(appliedIndex, maxTailEntries))
	limitIndex, costIndex := r.sizes.findIndexWithin(r.maxBytes),
		r.sizes.findIndexWithin(checkpointCostFactor*current.byteCount)
	trimIndex := min(tailIndex, current.id.Index)
	for _, member := range members {
		// A connected member whose index precedes this log fetches a checkpoint, which this log may have to continue.
		index := r.resumeIndexes[member-1]
		if index >= max(limitIndex, costIndex) || isConnected(member) {
			trimIndex = min(trimIndex, max(index, limitIndex))
		}
	}
	_ = storage.Compact(trimIndex) // fails only if there is nothing to drop
}
