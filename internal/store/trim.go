package store

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/state"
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

// trimTarget is the revision through which the history of keys is due to be freed.
type trimTarget struct {
	keys     *mvcc.Store
	revision kv.Revision
	// needsCheckpoint asks for one after the trim. An earlier one would pin the history.
	needsCheckpoint bool
}

// trimDelay holds a node's trim limits of the last 10 to 20 s.
type trimDelay struct {
	keys      *mvcc.Store
	limits    []kv.Revision
	sampledAt time.Time
	// A trim occupies half of a thread, so the nodes on one machine do it at different times.
	intervalCount int
}

func newTrimDelay() *trimDelay {
	return &trimDelay{intervalCount: minTrimDelayIntervals + rand.IntN(minTrimDelayIntervals)}
}

// advance records the trim limit of v once in each trimInterval, and returns the delayed one.
func (d *trimDelay) advance(now time.Time, v *state.View) (limit kv.Revision, isSampled bool) {
	if v.Keys != d.keys {
		d.keys, d.limits = v.Keys, make([]kv.Revision, d.intervalCount+1)
	}
	if isSampled = now.Sub(d.sampledAt) >= trimInterval-spaceInterval/2; isSampled {
		d.limits, d.sampledAt = append(d.limits[1:], v.GetTrimLimit()), now
	}
	return d.limits[0], isSampled
}

// runTrimming frees history that has been compacted and that nothing needs any more, first in memory and then on disk.
func (n *Node) runTrimming(ctx context.Context) {
	var keys *mvcc.Store
	var rebaseFailedAt time.Time
	for {
		select {
		case <-n.space.trimDue:
		case <-ctx.Done():
			return
		}
		n.discardUnlessSeeding()
		v, target := n.current.Load(), n.space.trimTarget.Load()
		if v.Keys != keys {
			keys = v.Keys
			if checkpoint.NeedsRewrite(n.config.Disk, n.raft.GetCheckpointRoot()) {
				n.raft.RequestCheckpoint()
			}
		}
		if revision := min(target.revision, v.GetTrimLimit()); target.keys == keys &&
			revision > keys.GetHistoryLowerBound() {
			n.space.isTrimming.Store(true)
			keys.TrimWithPauses(revision, newTrimPause(ctx, n.space.rebaser.IsUrgent.Load))
			n.space.isTrimming.Store(false)
		}
		if target.needsCheckpoint && !n.space.isSaving.Load() {
			n.raft.RequestCheckpoint()
		}
		if time.Since(rebaseFailedAt) >= trimInterval && !n.space.keepsBase.Load() && !n.rebaseCheckpoint(ctx) {
			rebaseFailedAt = time.Now()
		}
	}
}

// newTrimPause returns the function that limits a trim to half of a thread, unless it is urgent. A lower share could
// fall behind the writes.
func newTrimPause(ctx context.Context, isUrgent func() bool) func() {
	sliceStart := time.Now()
	return func() {
		if time.Since(sliceStart) >= passSliceDuration && !isUrgent() {
			wakeup.Sleep(ctx, passSliceDuration)
			sliceStart = time.Now()
		}
	}
}

// rebaseCheckpoint returns false if a rewrite was due and failed.
func (n *Node) rebaseCheckpoint(ctx context.Context) bool {
	startTime := time.Now()
	written, err := n.space.rebaser.Rebase(ctx, n.config.Disk, n.raft.GetCheckpointRoot(), n.GetView)
	if written {
		n.config.Logger.Info("rewrote the checkpoint's base", "duration", time.Since(startTime))
		n.raft.RequestCheckpoint()
	} else if err != nil && ctx.Err() == nil {
		n.config.Logger.Warn("rewriting the checkpoint's base failed", "error", err)
	}
	return err == nil
}
