package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	retryInterval = 50 * time.Millisecond
	// stepTimeout bounds one call to a node, which may wait for a slow disk.
	stepTimeout = time.Minute
	// queuedChunkCount is how far the fastest node may be ahead of the slowest.
	queuedChunkCount = 8
	// stagingClient names the sender of the chunks.
	stagingClient = "restore"
)

// ErrRefused is matched by an error of Restore after which no cluster has changed.
var ErrRefused = errors.New("nothing changed")

var errReplaced = errors.New("it has restarted, or another restore has begun")

// Site is the clusters of a restore. Both clients must be running, and have polled every node. Other may have no nodes.
type Site struct {
	Own, Other *cluster.Client
	// AnswerTimeout bounds the wait for clusters that are starting.
	AnswerTimeout time.Duration
}

func (s Site) observe() observation {
	return observation{now: time.Now(), own: s.Own.GetView(), other: s.Other.GetView()}
}

// repeatWhile calls attempt until its error does not match transient, for at most timeout.
func repeatWhile(ctx context.Context, transient error, timeout time.Duration, attempt func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		if err := attempt(); !errors.Is(err, transient) || time.Now().After(deadline) ||
			!wakeup.Sleep(ctx, retryInterval) {
			return err
		}
	}
}

// Restore makes the empty cluster site.Own the standalone primary of the backup's keyspace, and returns a node's status
// after that. Until its last step the cluster serves nothing, and another Restore starts again.
func Restore(ctx context.Context, a *Archive, options Options, site Site) (*replication.Status, error) {
	var chosen *decision
	err := repeatWhile(ctx, errNoAnswer, site.AnswerTimeout, func() (err error) {
		chosen, err = decideRestore(a, &options, site.observe())
		return err
	})
	var state *image
	if err == nil {
		state, err = newImage(a, chosen)
	}
	if err == nil {
		err = checkSize(state, site.Own.GetView())
	}
	if err != nil {
		return nil, fmt.Errorf("%w; %w", err, ErrRefused)
	}
	first := site.Own.GetArchiver(0)
	err = repeatWhile(ctx, kv.ErrUnavailable, site.AnswerTimeout, func() error {
		// The log grants an id once, so an attempt whose outcome is unknown has used its id up.
		state.header.Control.Link.SeedID++
		_, err := executeStep(ctx, first, replication.RestoreRequest{Begin: state.getSeedID()})
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := stageImage(ctx, state, site); err != nil {
		return nil, err
	}
	if !wakeup.Sleep(ctx, time.Until(chosen.completeAt)) {
		return nil, ctx.Err()
	}
	err = repeatWhile(ctx, errNoAnswer, site.AnswerTimeout, func() error {
		return fenceOther(ctx, a, &options, site.Other, chosen.configuration.Epoch)
	})
	if err != nil {
		return nil, err
	}
	return executeStep(ctx, first, replication.RestoreRequest{Complete: state.getSeedID()})
}

func executeStep(
	ctx context.Context, node replication.Archiver, request replication.RestoreRequest,
) (*replication.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return node.Restore(ctx, &request)
}

func checkSize(state *image, nodes cluster.View) error {
	for _, node := range nodes.Nodes {
		if status := node.Status; state.byteCount >= status.MaxDatabaseBytes || state.byteCount > status.FreeDiskBytes {
			return fmt.Errorf(
				"the keys and their history take %d bytes, but node %s has a database limit of %d bytes, and %d free "+
					"on its disk",
				state.byteCount, status.Node, status.MaxDatabaseBytes, status.FreeDiskBytes)
		}
	}
	return nil
}

// stageImage reads the image once, and returns when every node has it on disk.
func stageImage(ctx context.Context, state *image, site Site) error {
	group, ctx := errgroup.WithContext(ctx)
	var queues []chan *replication.SeedChunk
	for index, node := range site.Own.GetView().Nodes {
		queue := make(chan *replication.SeedChunk, queuedChunkCount)
		queues = append(queues, queue)
		group.Go(func() error {
			if err := stageOnNode(ctx, site.Own, index, state.getSeedID(), queue); err != nil {
				return fmt.Errorf("copy to node %s: %w", node.Status.Node, err)
			}
			return nil
		})
	}
	group.Go(func() error {
		return state.writeChunks(func(chunk *replication.SeedChunk) error {
			for _, queue := range queues {
				select {
				case queue <- chunk:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			return nil
		})
	})
	return group.Wait()
}

func stageOnNode(
	ctx context.Context, own *cluster.Client, index int, seedID replication.SeedID,
	chunks <-chan *replication.SeedChunk,
) error {
	stage := func(chunk *replication.SeedChunk) (*replication.Status, error) {
		return executeStep(ctx, own.GetArchiver(index), replication.RestoreRequest{
			Stage: &replication.StageSeedRequest{SeedID: seedID, Bridge: stagingClient, Chunk: chunk},
		})
	}
	// A node refuses until it has applied the beginning of the restore, and has saved a checkpoint after it.
	err := repeatWhile(ctx, kv.ErrRefused, stepTimeout, func() error {
		if own.GetView().Nodes[index].Status.Control.Link.SeedID > seedID {
			return errReplaced
		}
		_, err := stage(nil)
		return err
	})
	for err == nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case chunk := <-chunks:
			status, err := stage(chunk)
			switch {
			case err != nil:
				return err
			case status.Staged.SeedID != seedID || status.Staged.Next.ChunkIndex != chunk.Next.ChunkIndex:
				return errReplaced
			case chunk.Last:
				return nil
			}
		}
	}
	return err
}

// fenceOther checks the other cluster again. If it holds a copy, it then serves nothing, and refuses to become the
// primary up to epoch.
func fenceOther(
	ctx context.Context, a *Archive, options *Options, other *cluster.Client, epoch replication.Epoch,
) error {
	nodes := other.GetView()
	status, err := checkOther(a, options, nodes)
	if err != nil || !status.Control.HoldsCopy() {
		return err
	}
	fence := status.Control.NewFence()
	fence.LaterEpoch = epoch
	for index, node := range nodes.Nodes {
		if node.Status == status {
			status, err = executeStep(ctx, other.GetArchiver(index), replication.RestoreRequest{Fence: fence})
			break
		}
	}
	if err != nil {
		return fmt.Errorf("fence cluster %s: %w", options.Other, err)
	}
	// The fence has no effect on a cluster that has changed its epoch since the check.
	if status.Control.Phase != replication.PhaseFenced || status.Control.Configuration != fence.Configuration {
		return fmt.Errorf("%w from cluster %s that confirms its fence", errNoAnswer, options.Other)
	}
	return nil
}
