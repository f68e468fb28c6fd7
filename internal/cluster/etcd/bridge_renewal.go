package etcd

import (
	"context"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

const (
	// maxScheduledRenewalCount bounds the renewals that a lease with an earlier deadline may have to wait for.
	maxScheduledRenewalCount = 2000
	// With a backlog, a bridge renews for backlogTimeRatio times as long as it took to list the anchors, but at most
	// for maxRenewalDuration. Then it looks for new leases.
	backlogTimeRatio   = 3
	maxRenewalDuration = 2 * time.Second
	// maxQueuedLeaseCount bounds a leaseQueue. A listing finds the leases that it has dropped.
	maxQueuedLeaseCount = 1 << 16
)

// leaseQueue passes the grants that a mirror has replayed to the task that renews them.
type leaseQueue struct {
	mutex  sync.Mutex
	leases []protocol.Lease
	// isIncomplete means that the standby may have other new leases.
	isIncomplete bool
}

func (q *leaseQueue) addLeases(leases []protocol.Lease) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.leases = append(q.leases, leases...); len(q.leases) > maxQueuedLeaseCount {
		q.leases, q.isIncomplete = nil, true
	}
}

func (q *leaseQueue) markIncomplete() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isIncomplete = true
}

func (q *leaseQueue) takeLeases() (leases []protocol.Lease, isIncomplete bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	leases, isIncomplete, q.leases, q.isIncomplete = q.leases, q.isIncomplete, nil, false
	return leases, isIncomplete
}

// updateSchedule gives schedule the new leases of standby. It lists all anchors only if that is due.
func (b *Bridge) updateSchedule(ctx context.Context, standby protocol.Side, schedule *protocol.RenewalSchedule) error {
	leases, isIncomplete := b.newLeases[standby].takeLeases()
	if isIncomplete {
		schedule.RequireListing()
	}
	if now := b.Clock.GetTime(); !schedule.NeedsListing(now) {
		schedule.AddLeases(leases, now)
		return nil
	}
	leases, err := b.listLeases(ctx, standby)
	if err == nil {
		schedule.SetLeases(leases, b.Clock.GetTime())
	}
	return err
}

// renewDueLeases finds the new leases of standby, and renews the due leases in the order of their deadlines. hasBacklog
// means that it has stopped early, because a new lease may have an earlier deadline than the rest.
func (b *Bridge) renewDueLeases(ctx context.Context, standby protocol.Side, schedule *protocol.RenewalSchedule,
) (hasBacklog bool, _ error) {
	start := b.Clock.GetTime()
	if err := b.updateSchedule(ctx, standby, schedule); err != nil {
		return false, err
	}
	now := b.Clock.GetTime()
	end := now + min(max(backlogTimeRatio*(now-start), renewalInterval), maxRenewalDuration)
	for ; now < end; now = b.Clock.GetTime() {
		dueIDs := schedule.ListDue(now, maxScheduledRenewalCount)
		ttls, err := b.Clusters[standby].Renew(ctx, dueIDs)
		for index, ttl := range ttls {
			schedule.RecordRenewal(dueIDs[index], ttl, now)
		}
		if err != nil || len(dueIDs) < maxScheduledRenewalCount {
			return false, err
		}
	}
	return true, nil
}
