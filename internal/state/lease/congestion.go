package lease

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// Only a live holder can send a late renewal. Late renewals therefore show that the overdue leases of the same
// group may have live holders too, and crashes, however many, show nothing; see journal/lease-deferral.md.
const (
	// MaxExpiryDelay is the most that a lease outlives its deadline, on the lease clock.
	MaxExpiryDelay = 25 * time.Second

	// A group is congested from its minLateCount-th late renewal, while over one in lateWeight is late.
	minLateCount = 3
	lateWeight   = 100
	// Each late renewal of a congested group defers expiry by as long as the congestion has lasted, within these
	// bounds. A stalled connection backs off exponentially, so it can stay unresponsive for that long again.
	minDeferralDuration = replication.LeaseTime(time.Second)
	maxDeferralDuration = replication.LeaseTime(10 * time.Second)

	// maxDeferredGroupCount bounds the size of a Tick.
	maxDeferredGroupCount = 1024
)

// Deferral names the groups whose leases a tick expires only MaxExpiryDelay after their deadlines.
type Deferral struct {
	// Groups is sorted. Its elements are never overwritten.
	Groups     []replication.LeaseGroup `field:"1"`
	IsSiteWide bool                     `field:"2"`
}

func (d Deferral) getExpiryDelay(id replication.LeaseGroup) replication.LeaseTime {
	if _, found := slices.BinarySearch(d.Groups, id); found || d.IsSiteWide {
		return replication.LeaseTime(MaxExpiryDelay)
	}
	return 0
}

// congestion is what one replica has observed of a group's renewals. It is not replicated: it affects
// the state only through the Deferral that the primary's leader puts in a tick.
type congestion struct {
	// lateScore rises by lateWeight with a late renewal, and falls by 1 with any other.
	lateScore int
	// The group's expiry is deferred for duration after lastLate.
	lastLate, duration replication.LeaseTime
}

func (c *congestion) recordRenewal(isLate bool, clock replication.LeaseTime) {
	if !isLate {
		c.lateScore = max(c.lateScore-1, 0)
		return
	}
	c.lateScore = min(c.lateScore+lateWeight, minLateCount*lateWeight)
	if c.lateScore <= (minLateCount-1)*lateWeight {
		return
	}
	// Time without a deferral counts against the duration, so occasional late renewals do not add up.
	gap := clock - c.lastLate
	duration := c.duration + min(gap, minDeferralDuration) - max(gap-c.duration, 0)
	c.lastLate, c.duration = clock, min(max(duration, minDeferralDuration), maxDeferralDuration)
}

func (c *congestion) isDeferred(clock replication.LeaseTime) bool {
	return clock < c.lastLate+c.duration
}

// isLate reports whether a renewal that finds remaining of ttl is late. previousRemaining is what the previous one
// found, or 0.
func isLate(ttl, remaining, previousRemaining time.Duration, hasSendClock bool) bool {
	if hasSendClock {
		// This holder renews every third of the TTL, so it is over deadlineMargin behind.
		return remaining < ttl-ttl/3
	}
	// Any other has a schedule of its own, which may be slow or have jitter. A drain, for one, delays clientv3 by half
	// a second.
	return remaining < max(min(ttl/2, previousRemaining-ttl/6)-deadlineMargin, deadlineMargin)
}

// GetDeferral returns the Deferral for the next tick.
func (t *Table) GetDeferral() Deferral { return t.deferral }

// updateDeferral defers every group if several are congested and hold most leases. The cause is then
// common to the site, and a small group may have sent too few renewals to show it.
func (t *Table) updateDeferral() {
	var groups []replication.LeaseGroup
	leaseCount := 0
	for id, g := range t.groups {
		if g.congestion.isDeferred(t.clock) {
			groups, leaseCount = append(groups, id), leaseCount+g.byDeadline.Len()
		}
	}
	if len(groups) > maxDeferredGroupCount || len(groups) > 1 && leaseCount > t.GetCount()/2 {
		t.deferral = Deferral{IsSiteWide: true}
		return
	}
	slices.Sort(groups)
	t.deferral = Deferral{Groups: groups}
}
