package store

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store/serving"
)

// A bulk write, such as the deletion of a million keys, is one revision and delays every later entry and read barrier.
// While its keys go by, the node and the other cluster are busy and not lost. See journal/large-revisions.md.
const (
	// minBulkDuration is how long a node must have been applying entries, without a
	// pause of maxApplyPause, for its progress to count.
	minBulkDuration = 100 * time.Millisecond
	maxApplyPause   = time.Millisecond
	// bulkReportInterval is how long a Confirm waits for its read barrier before it reports that progress instead.
	bulkReportInterval = 150 * time.Millisecond
	// noBulkProgress is the age of progress that was never seen.
	noBulkProgress = time.Duration(math.MaxInt64)
)

// errBusy means that a cluster confirmed nothing, because it is applying a bulk write.
var errBusy = errors.New("the cluster is applying a bulk write")

// bulkTracker records when either cluster was last seen to advance within a bulk write.
type bulkTracker struct {
	mutex sync.Mutex
	// The node has been applying entries since busySince. idleSince is zero during one.
	busySince, idleSince time.Time
	progress             uint64
	ownAt, peerAt        time.Time
}

func (b *bulkTracker) beginEntry(now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isApplying(now) {
		b.busySince = now
	}
	b.idleSince = time.Time{}
}

func (b *bulkTracker) endEntry(now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.idleSince = now
}

func (b *bulkTracker) isApplying(now time.Time) bool {
	return !b.busySince.IsZero() && (b.idleSince.IsZero() || now.Sub(b.idleSince) < maxApplyPause)
}

// recordSample takes the store's GetBulkProgress.
func (b *bulkTracker) recordSample(now time.Time, progress uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if progress != b.progress && b.isApplying(now) && now.Sub(b.busySince) >= minBulkDuration {
		b.ownAt = now
	}
	b.progress = progress
}

func (b *bulkTracker) recordPeerProgress(now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.peerAt = now
}

// getAges returns the time since the last progress on this node, and on either cluster.
func (b *bulkTracker) getAges(now time.Time) (own, either time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// Sub saturates at noBulkProgress for the zero time.
	return now.Sub(b.ownAt), min(now.Sub(b.ownAt), now.Sub(b.peerAt))
}

func (b *bulkTracker) fillStatus(status *replication.Status) {
	if _, age := b.getAges(time.Now()); age != noBulkProgress {
		status.BulkProgressAge = max(1, age)
	}
}

// waitForBarrierOrBulkWrite is a read barrier that gives up, with isBusy set, if it waits behind a bulk write that
// advances.
func (n *Node) waitForBarrierOrBulkWrite(ctx context.Context) (isBusy bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A barrier that ends in time needs no goroutine. The one that starts ends with ctx.
	defer time.AfterFunc(bulkReportInterval, func() {
		for {
			if age, _ := n.bulk.getAges(time.Now()); age < bulkReportInterval {
				cancel(errBusy)
			}
			if !wakeup.Sleep(ctx, serving.CheckInterval) {
				return
			}
		}
	}).Stop()
	if err = n.raft.ReadBarrier(ctx); err != nil && errors.Is(context.Cause(ctx), errBusy) {
		return true, nil
	}
	return false, err
}
