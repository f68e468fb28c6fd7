package store

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/store/checkpoint"
	"github.com/zorvanne/cutover/kv"
)

const (
	// stagedRootName names the root of a seed that is on disk but not yet in a checkpoint.
	stagedRootName = "staged"
	// seedClaimTimeout is how long a bridge that sends no chunk keeps other bridges from sending to this node.
	seedClaimTimeout = time.Second
)

// seedStage is the seed that this node is receiving, on disk and in memory at once.
type seedStage struct {
	// begun is the latest BeginSeed that this process applied.
	begun    atomic.Pointer[seedStart]
	progress atomic.Pointer[replication.SeedProgress]
	machine  atomic.Pointer[stagedMachine]

	// mutex guards the rest, and is held while a chunk waits for the previous one.
	mutex     sync.Mutex
	bridge    string
	claimedAt time.Time
	section   uint8
	writer    *checkpoint.Writer
	loader    *state.Loader
	// pending loads and writes the latest chunk while the next one arrives. It owns writer, loader and writtenBytes
	// until Wait returns.
	pending      *errgroup.Group
	writtenBytes int64
	// recyclePending, unless nil, reuses the memory of the request that holds the latest chunk.
	recyclePending func()
}

type seedStart struct {
	seedID replication.SeedID
	index  uint64
}

type stagedMachine struct {
	seedID  replication.SeedID
	machine *state.Machine
}

func (s *seedStage) getProgress() replication.SeedProgress {
	if progress := s.progress.Load(); progress != nil {
		return *progress
	}
	return replication.SeedProgress{}
}

// discard drops a partly received seed. The caller holds s.mutex.
func (s *seedStage) discard() {
	if s.writer != nil {
		_ = s.pending.Wait() // Its chunk is dropped in any case.
		s.writer.Release()
	}
	s.writer, s.loader, s.recyclePending, s.section, s.writtenBytes = nil, nil, nil, state.SectionBase, 0
	s.progress.Store(nil)
	s.machine.Store(nil)
}

// close waits for the chunk that is being written.
func (s *seedStage) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.discard()
}

// discardUnlessSeeding frees a seed that the cluster completed without this node.
func (n *Node) discardUnlessSeeding() {
	if !n.seed.mutex.TryLock() {
		return
	}
	defer n.seed.mutex.Unlock()
	if n.current.Load().Control.Phase != replication.PhaseSeeding {
		n.seed.discard()
	}
}

// ReadSeed implements replication.Endpoint.
func (n *Node) ReadSeed(_ context.Context, request *replication.ReadSeedRequest) (*replication.SeedChunk, error) {
	image := n.current.Load().PinnedSeed
	if image == nil || image.Header.Control.Link.SeedID != request.SeedID {
		return nil, kv.NewError(kv.CodeRefused, "node %s has no image of seed %d", n.config.Name, request.SeedID)
	}
	if request.Cursor.ChunkIndex > 0 {
		fault.Reach(PointSeedChunkRead)
	}
	first, err := image.ReadChunk(request.Cursor)
	if err != nil {
		return nil, err
	}
	// A page of replies ends the message, as replication.MaxMessageBytes assumes.
	extraPageCount := int(min(request.ExtraPageCount, replication.MaxExtraPageCount))
	for len(first.Following) < extraPageCount && !first.GetFinal().Last && len(first.GetFinal().Chunk.Replies) == 0 {
		next, err := image.ReadChunk(first.GetFinal().Next)
		if err != nil {
			return nil, err
		}
		first.Following = append(first.Following, *next)
	}
	return first, nil
}

// recordSeedStart requests the checkpoint that StageSeed waits for.
func (n *Node) recordSeedStart(seedID replication.SeedID, index uint64) {
	if begun := n.seed.begun.Load(); begun == nil || begun.seedID < seedID {
		n.seed.begun.Store(&seedStart{seedID, index})
		n.raft.RequestCheckpoint()
	}
}

// StageSeed implements replication.Endpoint.
func (n *Node) StageSeed(
	ctx context.Context, request *replication.StageSeedRequest,
) (*replication.SeedProgress, error) {
	stage := &n.seed
	stage.mutex.Lock()
	defer stage.mutex.Unlock()
	if err := n.claimSeedStage(request); err != nil {
		return nil, err
	}
	if request.Chunk == nil {
		return new(stage.getProgress()), nil
	}
	firstIndex, isRetained := stage.getProgress().Next.ChunkIndex, false
	for _, chunk := range append([]replication.SeedChunk{*request.Chunk}, request.Chunk.Following...) {
		// A chunk that is loaded must also be written, so the caller's departure does not cancel this.
		if err := n.stageIfNext(context.WithoutCancel(ctx), &chunk); err != nil {
			return nil, err
		}
		// The loader and the writer copy every other part of a chunk.
		isRetained = isRetained || chunk.Chunk.Header != nil || len(chunk.Chunk.Changes) > 0
	}
	// Staging a chunk waits for the previous one.
	if stage.getProgress().Next.ChunkIndex != firstIndex {
		if stage.recyclePending != nil {
			stage.recyclePending()
		}
		stage.recyclePending = replication.GetRecycler(ctx)
		if isRetained {
			stage.recyclePending = nil
		}
	}
	return new(stage.getProgress()), nil
}

// stageIfNext ignores a chunk that does not continue the staged ones. The caller holds n.seed.mutex.
func (n *Node) stageIfNext(ctx context.Context, chunk *replication.SeedChunk) error {
	stage := &n.seed
	progress := stage.getProgress()
	if progress.Complete || chunk.Next.ChunkIndex != progress.Next.ChunkIndex+1 {
		return nil
	}
	err := n.stageChunk(ctx, chunk, &progress)
	stage.claimedAt = time.Now()
	if err != nil {
		stage.discard()
		return fmt.Errorf("stage seed %d through chunk %d: %w", progress.SeedID, chunk.Next.ChunkIndex-1, err)
	}
	stage.progress.Store(&progress)
	if progress.Complete {
		fault.Reach(PointSeedStaged)
	} else if progress.Next.ChunkIndex > 1 {
		fault.Reach(PointSeedChunkStaged)
	}
	return nil
}

func (n *Node) claimSeedStage(request *replication.StageSeedRequest) error {
	stage, control := &n.seed, &n.current.Load().Control
	if control.Phase != replication.PhaseSeeding || control.Link.SeedID != request.SeedID {
		return kv.NewError(kv.CodeRefused, "node %s does not await seed %d: it is %s with seed %d", n.config.Name,
			request.SeedID, control.Phase, control.Link.SeedID)
	}
	// Until then a restart would replay the previous seed's completion, and need its staged root.
	if begun := stage.begun.Load(); begun != nil && n.raft.GetState().CheckpointIndex < begun.index {
		return kv.NewError(kv.CodeRefused, "node %s has not finished erasing its data", n.config.Name)
	}
	if stage.bridge != request.Bridge && time.Since(stage.claimedAt) < seedClaimTimeout {
		return kv.NewError(kv.CodeRefused, "node %s is receiving the seed from bridge %q", n.config.Name, stage.bridge)
	}
	if stage.bridge != request.Bridge || stage.getProgress().SeedID != request.SeedID {
		stage.bridge, stage.claimedAt = request.Bridge, time.Now()
	}
	if stage.getProgress().SeedID != request.SeedID {
		stage.discard()
		_, stagedID, err := loadStagedRoot(n.config.Disk)
		if err != nil {
			return err
		}
		stage.progress.Store(&replication.SeedProgress{SeedID: request.SeedID, Complete: stagedID == request.SeedID})
	}
	return nil
}

func (n *Node) stageChunk(ctx context.Context, chunk *replication.SeedChunk, progress *replication.SeedProgress) error {
	stage := &n.seed
	if stage.writer == nil {
		header := chunk.Chunk.Header
		if header == nil || header.Control.Link.SeedID != progress.SeedID {
			return kv.NewError(kv.CodeInvalidRequest, "the first chunk lacks the header of seed %d", progress.SeedID)
		}
		if err := version.CheckSupported("the seed", header.Control.FeatureVersion); err != nil {
			return kv.NewError(kv.CodeIncompatible, "node %s: %v", n.config.Name, err)
		}
		stage.writer, stage.pending = checkpoint.NewWriter(n.config.Disk, *header, state.NewSeedLocal(header)),
			&errgroup.Group{}
		stage.loader = state.NewLoader(n.config.Cluster, header, state.NewSeedLocal(header))
	}
	if err := stage.pending.Wait(); err != nil {
		return err
	}
	section := stage.section
	stage.section, progress.Next, progress.StagedBytes = chunk.Next.Section, chunk.Next, stage.writtenBytes
	progress.Next.Key = bytes.Clone(chunk.Next.Key)
	stage.pending.Go(func() error { return stage.loader.Add(&chunk.Chunk) })
	stage.pending.Go(func() error {
		// This node has no writes to protect. If it shares a device with the primary, the bridge sees that in the
		// primary's latency.
		defer n.config.Disk.SuspendPacing()()
		byteCount, err := stage.writer.Write(ctx, section, chunk.Chunk)
		stage.writtenBytes += byteCount
		return err
	})
	if !chunk.Last {
		return nil
	}
	return n.finishStaging(progress)
}

// finishStaging follows the last chunk. The caller holds n.seed.mutex.
func (n *Node) finishStaging(progress *replication.SeedProgress) error {
	stage := &n.seed
	if err := stage.pending.Wait(); err != nil {
		return err
	}
	stage.loader.SetStepRunner(n.newPass(stage.writtenBytes).runSteps)
	machine, err := stage.loader.Finish()
	if err != nil {
		return err
	}
	if err := n.config.Disk.SaveRoot(stagedRootName, stage.writer.GetRoot()); err != nil {
		return err
	}
	stage.writer.Release()
	stage.writer, stage.loader = nil, nil
	stage.machine.Store(&stagedMachine{progress.SeedID, machine})
	progress.Complete, progress.StagedBytes = true, stage.writtenBytes
	return nil
}

// takeStagedSeed returns the state that seedID installs. A node that did not stage
// it gets it from a peer's checkpoint instead.
func (n *Node) takeStagedSeed(seedID replication.SeedID) (*state.Machine, error) {
	// StageSeed holds the mutex while it indexes and saves a whole image, which is faster than a transfer.
	n.seed.mutex.Lock()
	defer n.seed.mutex.Unlock()
	if staged := n.seed.machine.Swap(nil); staged != nil && staged.seedID == seedID {
		return staged.machine, nil
	}
	root, stagedID, err := loadStagedRoot(n.config.Disk)
	if err == nil && stagedID == seedID {
		var machine *state.Machine
		if machine, err = checkpoint.Load(n.config.Disk, n.config.Cluster, root); err == nil {
			return machine, nil
		}
	}
	n.config.Logger.Warn("the completed seed is not on this disk; fetching a peer's checkpoint", "seed", seedID,
		"error", err)
	return nil, consensus.ErrCheckpointRequired
}

// isCheckpointVacant reports whether root is absent, or readable and without a keyspace. A node stages a seed only once
// its checkpoint shows that seed.
func isCheckpointVacant(diskStore *disk.Store, root disk.Root) bool {
	if len(root.Data) == 0 {
		return true
	}
	header, err := checkpoint.ReadHeader(diskStore, root)
	return err == nil && header.Control.IsVacant()
}

// loadStagedRoot returns seed id 0 if no seed is staged.
func loadStagedRoot(diskStore *disk.Store) (disk.Root, replication.SeedID, error) {
	root, found, err := diskStore.LoadRoot(stagedRootName)
	if err != nil || !found {
		return disk.Root{}, 0, err
	}
	header, err := checkpoint.ReadHeader(diskStore, root)
	if err != nil {
		return disk.Root{}, 0, err
	}
	return root, header.Control.Link.SeedID, nil
}

// loadUsefulStagedRoot returns the staged root for a checkpoint to build on.
// It deletes that root once the saved checkpoint has superseded it.
func (n *Node) loadUsefulStagedRoot(saved disk.Root) (disk.Root, error) {
	root, stagedID, err := loadStagedRoot(n.config.Disk)
	if err != nil || stagedID == 0 || len(saved.Data) == 0 {
		return root, err
	}
	header, err := checkpoint.ReadHeader(n.config.Disk, saved)
	if err != nil {
		return disk.Root{}, err
	}
	if header.Control.Phase == replication.PhaseReady && header.Control.Link.SeedID >= stagedID {
		return disk.Root{}, n.config.Disk.SaveRoot(stagedRootName, disk.Root{})
	}
	return root, nil
}
