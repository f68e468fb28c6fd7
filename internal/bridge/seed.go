package bridge

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	commandTimeout = 2 * time.Second
	// stageTimeout allows for a node whose disk is being paced.
	stageTimeout = 30 * time.Second
	// stragglerTimeout is how long a seed that a quorum holds waits for a node that makes no progress.
	// Such a node later copies a peer's checkpoint, which costs a whole transfer.
	stragglerTimeout = 2 * time.Second
	// While it answers, the wait is at least one in stragglerDivisor of the time that the copies have taken.
	stragglerDivisor = 8
	// claimInterval separates a bridge's attempts to serve a node.
	claimInterval = 8 * idleInterval
	// From minDividedSeedBytes on, the bridges divide the standby's nodes among them, because the copies need over 5
	// Gbit/s. Each bridge reads the whole image, which costs the primary; see journal/longest-write-in-a-seed.md.
	minDividedSeedBytes = 4 << 30
	// prefetchChunkCount overlaps reading from the primary with writing to the standby.
	prefetchChunkCount = 2
)

// advanceSeed does the next step of the seed that d.from has opened, if any.
func (d *direction) advanceSeed(ctx context.Context, from, to *replication.Status) error {
	command := replication.GetSeedStep(from, to)
	if command == nil ||
		command.CompleteSeed != nil && !d.stageOnQuorum(ctx, command.CompleteSeed.Link.SeedID, from.DataBytes) {
		return nil
	}
	err := d.execute(ctx, command)
	if command.BeginSeed != nil && errors.Is(err, kv.ErrRefused) {
		wakeup.Sleep(ctx, time.Second)
	}
	return err
}

func (d *direction) execute(ctx context.Context, command *replication.Command) error {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	_, err := d.to.Execute(ctx, command)
	return err
}

// stageOnQuorum copies the seed to each node that no other bridge is serving.
// It returns true when the seed can be completed, and false if it has ended otherwise.
func (d *direction) stageOnQuorum(ctx context.Context, seedID replication.SeedID, dataBytes int64) bool {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	reader := d.newSeedReader(seedID)
	for index := range d.to.GetNodeCount() {
		group.Go(func() {
			for wakeup.Sleep(ctx, d.getClaimDelay(index, dataBytes)); ctx.Err() == nil; wakeup.Sleep(ctx,
				claimInterval) {
				err := d.copySeed(ctx, reader, index)
				if err != nil && !errors.Is(err, kv.ErrRefused) && ctx.Err() == nil {
					d.logger.Warn("seed copy interrupted", "seed", seedID, "node_index", index, "error", err)
				}
			}
		})
	}
	highestChunks := make([]uint64, d.to.GetNodeCount())
	startedAt := time.Now()
	progressAt := startedAt
	for wakeup.Sleep(ctx, idleInterval) {
		view := d.to.GetView()
		if to, found := view.GetLatest(); found &&
			(to.Control.Phase != replication.PhaseSeeding || to.Control.Link.SeedID != seedID) {
			return false
		}
		if from, found := d.from.GetView().GetLatest(); found &&
			(from.Control.Link.State != replication.LinkSeeding || from.Control.Link.SeedID != seedID) {
			return false
		}
		completeCount, hasAdvanced := countStaged(view, seedID, highestChunks)
		if hasAdvanced {
			progressAt = time.Now()
		}
		if completeCount == len(view.Nodes) || completeCount >= view.GetQuorumSize() &&
			time.Since(progressAt) > getStragglerTimeout(view, seedID, progressAt.Sub(startedAt)) {
			return true
		}
	}
	return false
}

// getStragglerTimeout returns how long seedID waits without progress, after copies that took copyDuration. A node
// shows none while it indexes its image, which takes longer for a larger one.
func getStragglerTimeout(view cluster.View, seedID replication.SeedID, copyDuration time.Duration) time.Duration {
	for _, node := range view.Nodes {
		if !node.IsRecent() {
			continue
		}
		if staged := &node.Status.Staged; staged.SeedID == seedID && staged.Next.ChunkIndex > 0 && !staged.Complete {
			return max(stragglerTimeout, copyDuration/stragglerDivisor)
		}
	}
	return stragglerTimeout
}

// getClaimDelay leaves the node at index to the bridge that the plan's order gives it, for two of that one's attempts.
func (d *direction) getClaimDelay(index int, dataBytes int64) time.Duration {
	if dataBytes < minDividedSeedBytes {
		index = 0
	}
	if len(d.plannedNames) == 0 || d.plannedNames[index%len(d.plannedNames)] == d.name {
		return 0
	}
	return 2 * claimInterval
}

// countStaged counts the nodes that hold the whole seed. It raises each node's element of
// highestChunks, and reports whether one rose: a copy that fails and starts again is no progress.
func countStaged(
	view cluster.View, seedID replication.SeedID, highestChunks []uint64,
) (completeCount int, hasAdvanced bool) {
	for index, node := range view.Nodes {
		if !node.IsRecent() || node.Status.Staged.SeedID != seedID {
			continue
		}
		if next := node.Status.Staged.Next.ChunkIndex; next > highestChunks[index] {
			highestChunks[index], hasAdvanced = next, true
		}
		if node.Status.Staged.Complete {
			completeCount++
		}
	}
	return completeCount, hasAdvanced
}

// copySeed sends the rest of the seed to the standby's node at index.
func (d *direction) copySeed(ctx context.Context, reader *seedReader, index int) error {
	stage := func(ctx context.Context, chunk *replication.SeedChunk) (*replication.SeedProgress, error) {
		ctx, cancel := context.WithTimeout(ctx, stageTimeout)
		defer cancel()
		return d.to.GetNode(index).StageSeed(ctx,
			&replication.StageSeedRequest{SeedID: reader.seedID, Bridge: d.name, Chunk: chunk})
	}
	progress, err := stage(ctx, nil)
	if err != nil || progress.Complete {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	chunks := make(chan *replication.SeedChunk, prefetchChunkCount)
	group.Go(func() error {
		defer close(chunks)
		return reader.copyChunks(ctx, progress.Next, float64(index)/float64(d.to.GetNodeCount()), chunks)
	})
	group.Go(func() error {
		for chunk := range chunks {
			staged, err := stage(ctx, chunk)
			if err != nil {
				return err
			}
			if staged.Next.ChunkIndex != chunk.GetFinal().Next.ChunkIndex {
				return kv.NewError(kv.CodeRefused, "node expects chunk %d, not %d", staged.Next.ChunkIndex,
					chunk.Next.ChunkIndex-1)
			}
			fault.Reach(PointSeedChunkCopied)
		}
		return nil
	})
	return group.Wait()
}

func (d *direction) newSeedReader(seedID replication.SeedID) *seedReader {
	return &seedReader{
		seedID: seedID, durations: pageDurations{}, getExtraPageCount: d.getExtraPageCount,
		listSources: func(rotation int, chunkCount uint64) []seedSource {
			return d.getSeedSources(seedID, rotation, chunkCount)
		},
		readSeed: func(ctx context.Context, index int,
			request *replication.ReadSeedRequest) (*replication.SeedChunk, error) {
			return d.from.GetNode(index).ReadSeed(ctx, request)
		},
	}
}

// getSeedSources returns the primary's nodes that hold the image, from index rotation on, for the read after chunkCount
// chunks.
func (d *direction) getSeedSources(seedID replication.SeedID, rotation int, chunkCount uint64) (sources []seedSource) {
	view := d.from.GetView()
	median := replication.GetHeadroom(view.GetRecent())
	for offset := range view.Nodes {
		index := (rotation + offset) % len(view.Nodes)
		if node := view.Nodes[index]; node.IsRecent() && node.Status.PinnedSeed == seedID {
			own, seed := replication.GetHeadroom([]*replication.Status{node.Status}), node.Status.GetSeed(chunkCount)
			sources = append(sources,
				seedSource{index, node.Status.IsLeader, max(own.GetSeedInterval(seed), median.GetSeedInterval(seed))})
		}
	}
	return sources
}
