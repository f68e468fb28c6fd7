package consensus

import (
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/consensus/disk"
)

// repeatedTransferInterval is how soon after one transfer the receiver asks for the next, if the log has moved on.
const repeatedTransferInterval = 10 * time.Second

// completedTransfer is the last checkpoint that a node has fetched. If the peers' logs no longer continue it, the next
// transfer omits the chunks that the node still holds, so it is shorter whenever the link is faster than the writes.
// It holds no references.
type completedTransfer struct {
	source nodeID
	// sourceBoot is the process for which the keys of localIDs are valid.
	sourceBoot bootID
	localIDs   map[disk.ChunkID]disk.ChunkID
	endedAt    time.Time
}

// newCompletedTransfer records that chunks hold the chunks of header, which source has sent.
func newCompletedTransfer(source nodeID, header *transferHeader, chunks []disk.ChunkID) *completedTransfer {
	transfer := &completedTransfer{
		source: source, sourceBoot: header.SourceBoot, localIDs: map[disk.ChunkID]disk.ChunkID{}, endedAt: time.Now(),
	}
	for position, id := range header.ChunkIDs {
		transfer.localIDs[id] = chunks[position]
	}
	return transfer
}

// retainHeldChunks returns the positions of the chunks of header that store holds, and their ids by position. It adds a
// reference to each.
func (t *completedTransfer) retainHeldChunks(
	store *disk.Store, header *transferHeader,
) (positions []uint64, ids map[uint64]disk.ChunkID) {
	ids = map[uint64]disk.ChunkID{}
	if t == nil || t.sourceBoot != header.SourceBoot {
		return nil, ids
	}
	for position, sourceID := range header.ChunkIDs {
		if id, isFound := t.localIDs[sourceID]; isFound && store.RetainIfPresent(id) {
			positions, ids[uint64(position)] = append(positions, uint64(position)), id
		}
	}
	return positions, ids
}

func (t *completedTransfer) isRecent() bool {
	return t != nil && time.Since(t.endedAt) < repeatedTransferInterval
}

// outgoingTransfers tracks the checkpoints that a node sends.
type outgoingTransfers struct {
	activeCount atomic.Int64
	endedAt     atomic.Pointer[time.Time]
}

func (o *outgoingTransfers) beginTransfer() (endTransfer func()) {
	o.activeCount.Add(1)
	return func() {
		o.endedAt.Store(new(time.Now()))
		o.activeCount.Add(-1)
	}
}

// IsSendingCheckpoints reports whether a peer is fetching this node's checkpoint, or may be about to fetch the next.
// That transfer is shortest if the state machine keeps reusing its chunks.
func (n *Node) IsSendingCheckpoints() bool {
	if n.outgoing.activeCount.Load() > 0 {
		return true
	}
	endedAt := n.outgoing.endedAt.Load()
	return endedAt != nil && time.Since(*endedAt) < repeatedTransferInterval
}
