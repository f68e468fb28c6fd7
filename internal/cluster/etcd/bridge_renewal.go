package etcd

import (
	"context"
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
)

// renewDueLeases lists the anchors of standby, and renews the due leases in the order of their deadlines. hasBacklog
// means that it has stopped early, because a new lease may have an earlier deadline than the rest.
func (b *Bridge) renewDueLeases(ctx context.Context, standby protocol.Side, schedule *protocol.RenewalSchedule,
) (hasBacklog bool, _ error) {
	start := b.Clock.GetTime()
	leases, err := b.listLeases(ctx, standby)
	if err != nil {
		return false, err
	}
	now := b.Clock.GetTime()
	schedule.SetLeases(leases, now)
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
