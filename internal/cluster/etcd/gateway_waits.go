package etcd

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

const (
	// bulkKeyCount is the number of keys from which the mirror may need over 0.1 s for one revision.
	bulkKeyCount = 10_000
	// maxReplayTimePerKey is ten times the measured one. A mirror that takes longer has stopped.
	maxReplayTimePerKey = 100 * time.Microsecond
	// renewalRetryGap is for how long a renewal that the standby has failed still waits, until its next attempt.
	renewalRetryGap = 4 * idleInterval
)

// ConfirmationWaits says for how long a gateway has waited for the standby. Each is 0 if nothing waits.
type ConfirmationWaits struct {
	// Oldest is the age of the oldest result that the standby has not confirmed.
	Oldest time.Duration
	// BulkWrite is the same among the revisions of at least bulkKeyCount keys, while their replay may last. A revision
	// counts as one while the primary's watch has not delivered it, because no bridge can have it either.
	BulkWrite time.Duration
	// Renewal is for how long renewals have waited while the standby has completed none. Only its leader can, so a
	// stall of that member need not delay the mirror.
	Renewal time.Duration
	// SinceRenewal is the time since the standby last completed one of this gateway's renewals, or nil.
	SinceRenewal *time.Duration `json:",omitempty"`
}

// renewalWait follows a gateway's renewals on the standby.
type renewalWait struct {
	callCount int
	// start is the later of the first call and the last success. retryDeadline is 0 after a success.
	start, retryDeadline time.Duration
	// successTime is nil before the first success.
	successTime *time.Duration
}

func (w renewalWait) isActive(now time.Duration) bool {
	return w.callCount > 0 || now < w.retryDeadline
}

// renewOnStandby is Cluster.Renew on the standby of epoch, and counts for ConfirmationWaits.Renewal.
func (g *Gateway) renewOnStandby(ctx context.Context, epoch protocol.Epoch, leaseIDs []int64) ([]int64, error) {
	standby := epoch.Primary.GetOther()
	wait := &g.renewalWaits[standby]
	g.mutex.Lock()
	if now := g.Clock.GetTime(); !wait.isActive(now) {
		wait.start = now
	}
	wait.callCount++
	g.mutex.Unlock()
	ttls, err := g.Clusters[standby].Renew(ctx, leaseIDs)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	wait.callCount--
	if now := g.Clock.GetTime(); err == nil {
		wait.start, wait.retryDeadline, wait.successTime = now, 0, &now
	} else {
		wait.retryDeadline = now + renewalRetryGap
	}
	return ttls, err
}

// awaitedRevision is one that the primary of epoch has returned at start. It outlasts a call that gives up.
type awaitedRevision struct {
	epoch    protocol.Epoch
	revision int64
	start    time.Duration
}

// GetWaits returns what the gateway has measured in its current epoch.
func (g *Gateway) GetWaits() ConfirmationWaits {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	getAge := func(awaited awaitedRevision) time.Duration {
		if !g.isAwaited(awaited) {
			return 0
		}
		return g.Clock.GetTime() - awaited.start
	}
	waits := ConfirmationWaits{Oldest: getAge(g.oldestWait)}
	standby, now := g.epoch.Primary.GetOther(), g.Clock.GetTime()
	wait := g.renewalWaits[standby]
	if g.epoch.IsSync() && wait.isActive(now) {
		waits.Renewal = now - wait.start
	}
	if wait.successTime != nil {
		waits.SinceRenewal = new(now - *wait.successTime)
	}
	switch position, isFollowing := g.sides[standby].state.GetPosition(g.epoch); {
	case !isFollowing:
	case g.watchedRevision == position && g.oldestWait.revision > position:
		waits.BulkWrite = waits.Oldest
	case now < g.bulkDeadline:
		waits.BulkWrite = getAge(g.bulkWait)
	}
	return waits
}

// isAwaited needs g.mutex.
func (g *Gateway) isAwaited(awaited awaitedRevision) bool {
	return awaited.epoch.IsSync() && g.epoch.IsSync() && awaited.epoch.Link == g.epoch.Link &&
		awaited.revision > g.GetVisibleRevision()
}

// recordWait stores awaited in oldest, which g.mutex guards, unless that holds an earlier wait.
func (g *Gateway) recordWait(oldest *awaitedRevision, awaited awaitedRevision) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isAwaited(awaited) && (!g.isAwaited(*oldest) || awaited.start < oldest.start) {
		*oldest = awaited
	}
}

// recordWriteSize notes that revision has changed keyCount keys.
func (g *Gateway) recordWriteSize(epoch protocol.Epoch, revision, keyCount int64) {
	if keyCount >= bulkKeyCount {
		now := g.Clock.GetTime()
		g.recordWait(&g.bulkWait, awaitedRevision{epoch, revision, now})
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.bulkDeadline = max(g.bulkDeadline, now+time.Duration(keyCount)*maxReplayTimePerKey)
	}
}

// recordWatched notes that a watch of all keys has read revision.
func (g *Gateway) recordWatched(revision int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.watchedRevision = max(g.watchedRevision, revision)
}

func countDeletedKeys(response *pb.TxnResponse) (count int64) {
	for _, operation := range response.GetResponses() {
		count += operation.GetResponseDeleteRange().GetDeleted() + countDeletedKeys(operation.GetResponseTxn())
	}
	return count
}
