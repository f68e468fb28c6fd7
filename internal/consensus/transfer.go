package consensus

import (
	"context"
	"errors"
	"fmt"
	"maps"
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

var errTransferFailed = errors.New("the connection or the source failed")

// fetchedCheckpoint is a peer's checkpoint on this node's disk. It holds a
// reference to its chunks and has not been saved.
type fetchedCheckpoint struct {
	checkpoint
	sourceTerm uint64
}

// fetchCheckpoint tries each peer once: the followers in random order, and then the leader,
// whose network and disk every write needs. The source of a transfer that has just ended precedes them, because it
// sends the least. Its results are those of fetchCheckpointFrom.
func (n *Node) fetchCheckpoint(ctx context.Context, request fetchRequest) (*fetchedCheckpoint, error) {
	sources := n.getMembers().listOthers()
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	if position := slices.Index(sources, request.leader); position >= 0 {
		sources = append(slices.Delete(sources, position, position+1), request.leader)
	}
	if previous := n.lastTransfer.Load(); previous.isRecent() {
		if position := slices.Index(sources, previous.source); position >= 0 {
			sources = slices.Insert(slices.Delete(sources, position, position+1), 0, previous.source)
		}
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
			source != request.leader, ReusesChunks: true,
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
	if root.Chunks, err = n.receiveChunks(ctx, c, header); errors.Is(err, errTransferFailed) {
		logger.Warn("the checkpoint transfer failed", "error", err)
		return nil, ctx.Err()
	} else if disk.IsFullError(err) {
		logger.Error("the disk is full; the checkpoint will be fetched again", "error", err)
		wakeup.Sleep(ctx, fullDiskRetryInterval)
		return nil, ctx.Err()
	} else if err != nil {
		return nil, fmt.Errorf("store the checkpoint at index %d: %w", header.ID.Index, err)
	}
	n.lastTransfer.Store(newCompletedTransfer(source, header, root.Chunks))
	logger.Info("fetched a checkpoint", "index", header.ID.Index, "duration", time.Since(startTime))
	return &fetchedCheckpoint{
		checkpoint: checkpoint{id: header.ID, root: root, clockTermStarts: header.ClockTermStarts},
		sourceTerm: header.SourceTerm,
	}, nil
}

// receiveChunks stores the chunks of header, and returns them with one reference each.
func (n *Node) receiveChunks(
	ctx context.Context, c *connection, header *transferHeader,
) (chunks []disk.ChunkID, err error) {
	if count := uint64(len(header.ChunkIDs)); count != 0 && count != header.ChunkCount {
		return nil, fmt.Errorf("%w: the header has %d ids for %d chunks", errTransferFailed, count, header.ChunkCount)
	}
	previous := n.lastTransfer.Load()
	if previous.isRecent() {
		// The writes have outrun a paced transfer.
		defer n.disk.SuspendPacing()()
	}
	heldPositions, ids := previous.retainHeldChunks(n.disk, header)
	defer func() {
		if err != nil {
			n.disk.Release(slices.Collect(maps.Values(ids)))
		}
	}()
	if len(header.ChunkIDs) > 0 {
		if err := writeTransferFrame(c, transferFrame{HeldPositions: heldPositions}); err != nil {
			return nil, fmt.Errorf("%w: %w", errTransferFailed, err)
		}
	}
	for position := range header.ChunkCount {
		id, isHeld := ids[position]
		if !isHeld {
			frame, err := readTransferFrame(c)
			if err != nil {
				return nil, fmt.Errorf("%w: %w", errTransferFailed, err)
			}
			if id, err = n.disk.WriteChunk(ctx, frame.Chunk); err != nil {
				return nil, err
			}
			ids[position] = id
		}
		chunks = append(chunks, id)
	}
	return chunks, nil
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
	defer n.outgoing.beginTransfer()()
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
	if greeting.ReusesChunks {
		frame.Header.ChunkIDs, frame.Header.SourceBoot = current.root.Chunks, n.reporter.boot
	}
	if writeTransferFrame(c, frame) != nil {
		return nil
	}
	var answer transferFrame
	if len(frame.Header.ChunkIDs) > 0 {
		var err error
		if answer, err = readTransferFrame(c); err != nil {
			return nil
		}
	}
	for position, id := range current.root.Chunks {
		if _, isHeld := slices.BinarySearch(answer.HeldPositions, uint64(position)); isHeld {
			continue
		}
		if n.needsSpaceOf(current) {
			n.logger.Warn("ended the transfer of a checkpoint, to free its disk space", "index", current.id.Index)
			return nil
		}
		chunk, err := n.disk.ReadChunk(id)
		if err != nil {
			return fmt.Errorf("read the checkpoint at index %d: %w", current.id.Index, err)
		}
		if writeTransferFrame(c, transferFrame{Chunk: chunk}) != nil {
			return nil
		}
	}
	return nil
}

// needsSpaceOf reports whether this node has no room, and a transfer of sent keeps a replaced base on its disk.
func (n *Node) needsSpaceOf(sent checkpoint) bool {
	current := n.GetCheckpointRoot().Chunks
	return n.space.Load().GetRoomBytes() <= 0 && len(current) > 0 && current[0] != sent.root.Chunks[0] &&
		n.tuning.getFreeBytes(n.disk) < n.disk.SumChunkBytes(sent.root.Chunks)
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
