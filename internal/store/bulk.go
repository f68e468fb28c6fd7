package store

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wakeup"
)

// A bulk write, such as the deletion of a million keys, is one revision and delays every later entry and read barrier.
// While its keys go by, the node and the other cluster are busy and not lost. See journal/large-revisions.md.
const (
	// minBulkDuration is how long an entry must have been running for its progress to count.
	minBulkDuration = 100 * time.Millisecond
	// bulkReportInterval is how long a Confirm waits for its read barrier before it reports that progress instead.
	bulkReportInterval = 150 * time.Millisecond
	// noBulkProgress is the age of progress that was never seen.
	noBulkProgress = time.Duration(math.MaxInt64)
)

// errBusy means that a cluster confirmed nothing, because it is applying a bulk write.
var errBusy = errors.New("the cluster is applying a bulk write")

// bulkTracker records when either cluster was last seen to advance within a bulk write.
type bulkTracker struct {
	// applyStartedAt is nil between entries.
	applyStartedAt atomic.Pointer[time.Time]

	mutex         sync.Mutex
	progress      uint64
	ownAt, peerAt time.Time
}

// recordSample takes the store's GetBulkProgress.
func (b *bulkTracker) recordSample(now time.Time, progress uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if startedAt := b.applyStartedAt.Load(); progress != b.progress && startedAt != nil && now.Sub(*startedAt) >= minBulkDuration {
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

// waitForBarrierOrBulkWrite is a read barrier that gives up, with isBusy set, if it waits behind a bulk write that advances.
func (n *Node) waitForBarrierOrBulkWrite(ctx context.Context) (isBusy bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A barrier that ends in time needs no goroutine. The one that starts ends with ctx.
	defer time.AfterFunc(bulkReportInterval, func() {
		for {
			if age, _ := n.bulk.getAges(time.Now()); age < bulkReportInterval {
				cancel(errBusy)
			}
			if !wakeup.Sleep(ctx, healthInterval) {
				return
			}
		}
	}).Stop()
	if err = n.raft.ReadBarrier(ctx); err != nil && errors.Is(context.Cause(ctx), errBusy) {
		return true, nil
	}
	return false, err
}
