package consensus

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/consensus/disk"
)

const (
	// The receiver of a checkpoint waits transferReadTimeout for each frame. The
	// source waits longer, because the receiver's disk paces the transfer.
	transferReadTimeout  = 10 * time.Second
	transferWriteTimeout = 30 * time.Second
	// sourceBarrierTimeout is how long a follower may take to show that it is current.
	sourceBarrierTimeout = time.Second
	// checkpointWaitInterval separates a source's checks for a new checkpoint.
	checkpointWaitInterval = 20 * time.Millisecond
)

// fetchedCheckpoint is a peer's checkpoint on this node's disk. It holds a
// reference to its chunks and has not been saved.
type fetchedCheckpoint struct {
	checkpoint
	sourceTerm uint64
}

// fetchCheckpoint tries each peer once: the followers in random order, and then the leader,
// whose network and disk every write needs. Its results are those of fetchCheckpointFrom.
func (n *Node) fetchCheckpoint(ctx context.Context, request fetchRequest) (*fetchedCheckpoint, error) {
	sources := n.getMembers().listOthers()
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	if position := slices.Index(sources, request.leader); position >= 0 {
		sources = append(slices.Delete(sources, position, position+1), request.leader)
	}
	for _, source := range sources {
		if fetched, err := n.fetchCheckpointFrom(ctx, source, request); fetched != nil || err != nil {
			return fetched, err
		}
	}
	return nil, nil
}

// fetchCheckpointFrom copies the checkpoint of source. It returns nil if source or the
// connection failed or the disk is full, and an error only if this node's disk failed or ctx ended.
func (n *Node) fetchCheckpointFrom(
	ctx context.Context, source nodeID, request fetchRequest,
) (*fetchedCheckpoint, error) {
	logger := n.logger.With("source", n.getMembers().getPeer(source).Name)
	greeting := hello{
		Purpose: purposeCheckpoint, MinimumIndex: request.minimumIndex, NeedsBarrier: request.leader != 0 &&
			source != request.leader,
	}
	c, _, err := n.transport.connect(ctx, source, greeting)
	if err != nil {
		logger.Debug("a checkpoint source is unreachable", "error", err)
		return nil, ctx.Err()
	}
	defer c.close()
	var frame transferFrame
	for err == nil && frame.Header == nil {
		frame, err = readTransferFrame(c)
	}
	if err != nil || frame.Header.ID.Index < request.minimumIndex {
		logger.Debug("a peer has no suitable checkpoint", "minimum_index", request.minimumIndex, "error", err)
		return nil, ctx.Err()
	}
	header, startTime := frame.Header, time.Now()
	n.members.adopt(header.Members)
	logger.Info("fetching a checkpoint", "index", header.ID.Index, "chunk_count", header.ChunkCount)
	root := disk.Root{Data: header.Data}
	for range header.ChunkCount {
		if frame, err = readTransferFrame(c); err != nil {
			logger.Warn("the checkpoint transfer failed", "error", err)
			n.disk.Release(root.Chunks)
			return nil, ctx.Err()
		}
		id, err := n.disk.WriteChunk(ctx, frame.Chunk)
		if err != nil {
			n.disk.Release(root.Chunks)
			if disk.IsFullError(err) {
				logger.Error("the disk is full; the checkpoint will be fetched again", "error", err)
				wakeup.Sleep(ctx, fullDiskRetryInterval)
				return nil, ctx.Err()
			}
			return nil, fmt.Errorf("store the checkpoint at index %d: %w", header.ID.Index, err)
		}
		root.Chunks = append(root.Chunks, id)
	}
	logger.Info("fetched a checkpoint", "index", header.ID.Index, "duration", time.Since(startTime))
	return &fetchedCheckpoint{
		checkpoint: checkpoint{id: header.ID, root: root, clockTermStarts: header.ClockTermStarts},
		sourceTerm: header.SourceTerm,
	}, nil
}

func readTransferFrame(c *connection) (frame transferFrame, err error) {
	if err := c.socket.SetReadDeadline(time.Now().Add(transferReadTimeout)); err != nil {
		return frame, err
	}
	err = c.readFrame(&frame, maxFrameBytes)
	return frame, err
}

func writeTransferFrame(c *connection, frame transferFrame) error {
	if err := c.socket.SetWriteDeadline(time.Now().Add(transferWriteTimeout)); err != nil {
		return err
	}
	return c.writeFrame(&frame)
}

// serveCheckpoint streams this node's checkpoint. It returns an error only if
// the disk failed; the receiver notices any other failure and asks again.
func (n *Node) serveCheckpoint(ctx context.Context, c *connection, greeting hello) error {
	if !n.waitForCheckpoint(ctx, c, greeting.MinimumIndex) || greeting.NeedsBarrier && !n.passSourceBarrier(ctx) {
		return nil
	}
	current := n.checkpoints.acquire()
	defer n.disk.Release(current.root.Chunks)
	durableTerm, _ := n.storage.getPosition()
	frame := transferFrame{Header: &transferHeader{
		ID:              current.id,
		SourceTerm:      max(durableTerm, n.leadership.Load().term),
		Data:            current.root.Data,
		ClockTermStarts: current.clockTermStarts,
		Members:         n.getMembers().getRecord(),
		ChunkCount:      uint64(len(current.root.Chunks)),
	}}
	for position := 0; ; position++ {
		if writeTransferFrame(c, frame) != nil || position == len(current.root.Chunks) {
			return nil
		}
		chunk, err := n.disk.ReadChunk(current.root.Chunks[position])
		if err != nil {
			return fmt.Errorf("read the checkpoint at index %d: %w", current.id.Index, err)
		}
		frame = transferFrame{Chunk: chunk}
	}
}

// passSourceBarrier reports whether this node's state is part of the leader's history. That of
// a follower which missed a restore of its cluster is not, and it passes no read barrier.
func (n *Node) passSourceBarrier(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, sourceBarrierTimeout)
	defer cancel()
	return n.ReadBarrier(ctx) == nil
}

// waitForCheckpoint reports whether the checkpoint is at or past minimumIndex. If
// that entry has been applied, it takes a new checkpoint as needed.
func (n *Node) waitForCheckpoint(ctx context.Context, c *connection, minimumIndex uint64) bool {
	minimumIndex = max(minimumIndex, 1)
	if n.checkpoints.getID().Index >= minimumIndex {
		return true
	}
	if n.reads.appliedIndex.Load() < minimumIndex {
		return false
	}
	failureCount := n.checkpoints.failureCount.Load()
	n.RequestCheckpoint()
	for n.checkpoints.getID().Index < minimumIndex {
		if n.checkpoints.failureCount.Load() != failureCount || n.disk.IsFull() || n.isDiskStalled.Load() ||
			n.recovery.isRestartPending() {
			return false // No checkpoint will come soon, so the receiver tries another source.
		}
		if writeTransferFrame(c, transferFrame{}) != nil || !wakeup.Sleep(ctx, checkpointWaitInterval) {
			return false
		}
	}
	return true
}
