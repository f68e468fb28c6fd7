package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/consensus/disk"
)

const (
	// fetchRetryInterval separates attempts to fetch a required checkpoint.
	fetchRetryInterval = 100 * time.Millisecond
	// fullDiskRetryInterval separates attempts to write or fetch a checkpoint that did not fit.
	fullDiskRetryInterval = 2 * time.Second
	// minCheckpointBytes of log separate the checkpoints on a disk that is nearly full.
	minCheckpointBytes = 256 << 10
)

// applyTask has one field set. Both checkpoints carry a reference to their chunks.
type applyTask struct {
	// message holds committed entries.
	message *raftpb.Message
	// snapshot has been saved, and replaces the state.
	snapshot *checkpoint
	// obsolete is only to be released, which may touch the disk.
	obsolete *checkpoint
}

// applier drives the state machine: entries, checkpoints and restores.
type applier struct {
	node *Node
	// queue is bounded by maxApplyingBytes.
	queue       *mailbox[applyTask]
	isFetching  atomic.Bool
	slowEntries *slowStage

	applied entryID
	// clockTermStarts is checkpoint.clockTermStarts at applied.
	clockTermStarts []entryID
	// previous is the machine's last checkpoint or restore. It holds a reference.
	previous checkpoint
	// required was fetched after ErrCheckpointRequired. Entries are skipped up to
	// its own, so that Raft has reached any saved checkpoint.
	required *checkpoint

	// byteCount and hasCommands describe the entries applied since the last capture.
	byteCount   int
	byteLimit   int
	hasCommands bool
	isRequested bool
	timer       *time.Timer
	// cancelWrite is non-nil while a checkpoint is being written; written gets the outcome.
	cancelWrite context.CancelFunc
	written     chan writeResult
}

type writeResult struct {
	checkpoint checkpoint
	err        error
}

func newApplier(n *Node) *applier {
	a := &applier{
		node:        n,
		slowEntries: newSlowStage(n.logger, "applying an entry was slow"),
		queue:       newMailbox[applyTask](),
		previous:    n.checkpoints.acquire(),
		timer:       time.NewTimer(n.tuning.checkpointInterval),
		written:     make(chan writeResult, 1),
	}
	a.applied, a.clockTermStarts = a.previous.id, a.previous.clockTermStarts
	n.reads.advance(a.applied.Index)
	a.scheduleCheckpoint()
	return a
}

// scheduleCheckpoint draws the next limits at random, so that nodes which share
// a disk do not all write at once.
func (a *applier) scheduleCheckpoint() {
	factor := 0.75 + rand.Float64()/2
	a.byteCount, a.hasCommands, a.isRequested = 0, false, false
	// Only a checkpoint frees the log, and it needs space itself.
	spaceLimit := max(a.node.tuning.getFreeBytes(a.node.disk)/4, minCheckpointBytes)
	a.byteLimit = int(factor * float64(min(int64(a.node.tuning.checkpointBytes), spaceLimit)))
	a.timer.Reset(time.Duration(factor * float64(a.node.tuning.checkpointInterval)))
}

func (a *applier) run(ctx context.Context) error {
	defer a.timer.Stop()
	defer a.abortCheckpoint()
	var tasks []applyTask
	for {
		select {
		case <-a.queue.wake:
			tasks = a.queue.take(tasks)
			for _, task := range tasks {
				if err := a.executeTask(ctx, task); err != nil {
					return err
				}
			}
		case <-a.node.checkpoints.requested:
			a.isRequested = true
		case <-a.node.recovery.finished:
		case <-a.timer.C:
			a.isRequested = a.isRequested || a.hasCommands
			a.timer.Reset(a.node.tuning.checkpointInterval)
		case result := <-a.written:
			if err := a.finishCheckpoint(result); disk.IsFullError(err) {
				a.node.logger.Error("the disk is full; the checkpoint is postponed", "error", err)
				a.node.checkpoints.failureCount.Add(1)
				a.hasCommands = true
				a.timer.Reset(fullDiskRetryInterval)
			} else if err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		// After another crash, a checkpoint would pass as proof that its entries are certain.
		isDue := (a.isRequested || a.byteCount >= a.byteLimit) && !a.node.recovery.isRestartPending()
		if isDue && a.cancelWrite == nil && a.required == nil && a.applied.Index > 0 {
			a.startCheckpoint(ctx)
		}
	}
}

func (a *applier) executeTask(ctx context.Context, task applyTask) error {
	switch {
	case task.obsolete != nil:
		a.node.disk.Release(task.obsolete.root.Chunks)
		return nil
	case task.snapshot != nil:
		if a.required != nil && a.required.id.Index > task.snapshot.id.Index {
			a.node.disk.Release(task.snapshot.root.Chunks)
			return nil
		}
		if a.required != nil {
			a.node.disk.Release(a.required.root.Chunks)
		}
		return a.restore(*task.snapshot)
	}
	for _, entry := range task.message.GetEntries() {
		if err := a.applyEntry(ctx, entry); err != nil {
			return err
		}
	}
	// Only flow control depends on this response, so it can wait for the next tick.
	a.node.inbox.add(event{responses: task.message.GetResponses()})
	return nil
}

func (a *applier) applyEntry(ctx context.Context, entry *raftpb.Entry) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if a.required == nil {
		startedAt := time.Now()
		err := a.executeCommands(entry)
		a.slowEntries.recordDuration(time.Since(startedAt))
		if err == nil {
			a.clockTermStarts = appendClockTermStart(a.clockTermStarts, a.applied, getEntryID(entry))
			a.applied = getEntryID(entry)
			a.byteCount += getEntrySize(entry)
			a.node.reads.advance(a.applied.Index)
			return nil
		}
		if !errors.Is(err, ErrCheckpointRequired) {
			return fmt.Errorf("apply the entry at index %d: %w", entry.GetIndex(), err)
		}
		if a.required, err = a.fetchRequired(ctx, entry.GetIndex()); err != nil {
			return err
		}
	}
	if entry.GetIndex() < a.required.id.Index {
		return nil
	}
	if err := a.node.checkpoints.save(*a.required); err != nil {
		return err
	}
	return a.restore(*a.required)
}

func (a *applier) executeCommands(entry *raftpb.Entry) error {
	if !hasCommands(entry) {
		return nil
	}
	var batch commandBatch
	if err := a.node.format.Unmarshal(entry.GetData(), &batch); err != nil {
		return err
	}
	a.hasCommands = true
	return a.node.machine.Apply(entry.GetIndex(), batch.Commands)
}

// fetchRequired asks the peers in turn until one supplies a checkpoint at or past index.
func (a *applier) fetchRequired(ctx context.Context, index uint64) (*checkpoint, error) {
	if len(a.node.getMembers().listOthers()) == 0 {
		return nil, fmt.Errorf("apply the entry at index %d in a cluster without peers: %w", index,
			ErrCheckpointRequired)
	}
	a.isFetching.Store(true)
	defer a.isFetching.Store(false)
	for {
		fetched, err := a.node.fetchCheckpoint(ctx,
			fetchRequest{leader: a.node.leadership.Load().leader, minimumIndex: index})
		if err != nil {
			return nil, err
		}
		if fetched != nil {
			return &fetched.checkpoint, nil
		}
		if !wakeup.Sleep(ctx, fetchRetryInterval) {
			return nil, ctx.Err()
		}
	}
}

// restore replaces the machine's state, and takes over the reference of source.
func (a *applier) restore(source checkpoint) error {
	a.abortCheckpoint()
	if err := a.node.machine.Restore(source.root); err != nil {
		return fmt.Errorf("restore the checkpoint at index %d: %w", source.id.Index, err)
	}
	a.setPrevious(source)
	a.applied, a.clockTermStarts, a.required = source.id, source.clockTermStarts, nil
	a.scheduleCheckpoint()
	a.node.reads.advance(a.applied.Index)
	return nil
}

func (a *applier) setPrevious(next checkpoint) {
	a.node.disk.Release(a.previous.root.Chunks)
	a.previous = next
}

func (a *applier) startCheckpoint(ctx context.Context) {
	write, id, clockTermStarts, previous := a.node.machine.Checkpoint(), a.applied, a.clockTermStarts, a.previous.root
	a.scheduleCheckpoint()
	ctx, a.cancelWrite = context.WithCancel(ctx)
	go func() {
		root, err := write(ctx, previous)
		if err != nil {
			a.written <- writeResult{err: fmt.Errorf("write the checkpoint at index %d: %w", id.Index, err)}
			return
		}
		result := checkpoint{id: id, root: root, clockTermStarts: clockTermStarts}
		a.written <- writeResult{checkpoint: result, err: a.node.checkpoints.save(result)}
	}()
}

func (a *applier) finishCheckpoint(result writeResult) error {
	a.cancelWrite()
	a.cancelWrite = nil
	if result.err == nil {
		a.setPrevious(result.checkpoint)
	}
	return result.err
}

// abortCheckpoint cancels and awaits the checkpoint being written, if any.
func (a *applier) abortCheckpoint() {
	if a.cancelWrite != nil {
		a.cancelWrite()
		_ = a.finishCheckpoint(<-a.written) // its state is about to be replaced or abandoned
	}
}
