package store

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/internal/store/checkpoint"
	"github.com/zorvanne/cutover/kv"
)

const (
	trimInterval = time.Second
	// minTrimDelayIntervals keeps compacted history for at least 10 s. A client's watch
	// cursor trails its node by much less, so it can still resume on this one.
	minTrimDelayIntervals = 10
)

// runTrimming frees history that has been compacted and that nothing needs any more, first in memory and then on disk.
func (n *Node) runTrimming(ctx context.Context) {
	var keys *mvcc.Store
	var limits []kv.Revision
	// A trim occupies half of a thread, so the nodes on one machine do it at different times.
	delayIntervals := minTrimDelayIntervals + rand.IntN(minTrimDelayIntervals)
	wakeup.RunEvery(ctx, trimInterval, func() {
		n.discardUnlessSeeding()
		v := n.current.Load()
		if v.Keys != keys {
			keys, limits = v.Keys, nil
			if checkpoint.NeedsRewrite(n.config.Disk, n.raft.GetCheckpointRoot()) {
				n.raft.RequestCheckpoint()
			}
		}
		limits = append(limits, v.GetTrimLimit())
		if len(limits) <= delayIntervals {
			return
		}
		if minRevision := min(limits[0], v.GetTrimLimit(),
			kv.Revision(n.checkpointRevision.Load())); minRevision > keys.GetHistoryLowerBound() {
			keys.TrimWithPauses(minRevision, newTrimPause(ctx))
		}
		limits = limits[1:]
		n.rebaseCheckpoint(ctx)
	})
}

// newTrimPause returns the function that limits a trim to half of a thread. A lower share could fall behind the writes.
func newTrimPause(ctx context.Context) func() {
	sliceStart := time.Now()
	return func() {
		if time.Since(sliceStart) >= passSliceDuration {
			wakeup.Sleep(ctx, passSliceDuration)
			sliceStart = time.Now()
		}
	}
}

func (n *Node) rebaseCheckpoint(ctx context.Context) {
	startTime := time.Now()
	written, err := checkpoint.Rebase(ctx, n.config.Disk, n.raft.GetCheckpointRoot(), n.GetView)
	if written {
		n.config.Logger.Info("rewrote the checkpoint's base", "duration", time.Since(startTime))
		n.raft.RequestCheckpoint()
	} else if err != nil && ctx.Err() == nil {
		n.config.Logger.Warn("rewriting the checkpoint's base failed", "error", err)
	}
}
