package lease

import (
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// GraceDuration is how long the clock is held after a stall or a restart. Clients have to reconnect, and
	// npm etcd3 avoids a host for 5 s after it has failed there. See journal/lease-grace.md.
	GraceDuration = 6 * time.Second
	// maxStallWithoutGrace is the longest wait that clients are promised, and from which their calls are refused.
	maxStallWithoutGrace = 2 * time.Second
	// heldTick is the Elapsed of a tick in the grace. It shows every node that writes commit, so a second stall is
	// noticed.
	heldTick = time.Nanosecond
	// minRunningAdvance exceeds the sum of all held ticks in a grace.
	minRunningAdvance = replication.LeaseTime(time.Millisecond)
)

// ClockSample is what one node knows of the lease clock at one time.
type ClockSample struct {
	Clock        replication.LeaseTime
	Branch       replication.Branch
	HasLeases    bool
	IsUnverified bool
}

// Grace times the grace on one node. The zero value is a node that has just started, and takes that for the end of a
// stall.
type Grace struct {
	branch replication.BranchID
	clock  replication.LeaseTime
	// advancedAt is when clock was first seen, or when there was last no lease.
	advancedAt time.Time
	end        time.Time
}

// RecordSample must be called periodically in every role, because any node of either cluster may become the primary's
// leader. It must also get the last sample before a first lease.
func (g *Grace) RecordSample(sample ClockSample, now time.Time) {
	// A standby learns of a restart of the primary from its revision bump. A lossless one only changes the primary.
	hasRestarted := sample.IsUnverified || sample.Branch.ID != g.branch && !sample.Branch.IsLossless
	g.branch = sample.Branch.ID
	switch {
	case !sample.HasLeases:
		g.end = time.Time{}
	case hasRestarted || now.Sub(g.advancedAt) > maxStallWithoutGrace:
		g.end = now.Add(GraceDuration)
	case sample.Clock-g.clock >= minRunningAdvance:
		// The leader has seen no stall, or its grace has ended.
		g.end = time.Time{}
	}
	if sample.Clock != g.clock || !sample.HasLeases || g.advancedAt.IsZero() {
		g.clock, g.advancedAt = sample.Clock, now
	}
}

// LimitTick returns the tick to propose at now in place of tick.
func (g *Grace) LimitTick(tick Tick, now time.Time) Tick {
	if now.Before(g.end) {
		tick.Elapsed = min(tick.Elapsed, heldTick)
	}
	return tick
}
