package store

import (
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// The active bridge is late if it has not called again maxReadGap after a reply, or if the lag exceeds maxExclusiveLag.
	maxReadGap      = 20 * time.Millisecond
	maxExclusiveLag = 50 * time.Millisecond
	// sharedReadDuration is how long every bridge is served after that.
	sharedReadDuration = 250 * time.Millisecond
	// In a backlog, which bridges throttle, it is late only if the standby does not advance for maxBacklogStall,
	// or if the lag does not fall for maxLagGrowthDuration, as on a link that is slower than the writes.
	maxBacklogStall      = 250 * time.Millisecond
	maxLagGrowthDuration = time.Second
	// heldReadInterval separates two checks of a held call.
	heldReadInterval = 5 * time.Millisecond
)

// readerArbiter gives the changes to one bridge, and holds the calls of the others until that one is late.
// It is only an optimization, since duplicates are harmless; see journal/mirror-throughput.md. The zero value is ready to use.
type readerArbiter struct {
	mutex  sync.Mutex
	active string
	// repliedAt is when the active bridge's last call returned, or zero during a call.
	repliedAt   time.Time
	sharedUntil time.Time
	epoch       replication.Epoch
	// acknowledged is the standby's sequence, first seen at acknowledgedAt.
	acknowledged   replication.Sequence
	acknowledgedAt time.Time
	// lowestLag is the minimum since the backlog began or its bridge changed, first seen at lowestLagAt.
	lowestLag   time.Duration
	lowestLagAt time.Time
}

// mirrorProgress is the node's state that readerArbiter decides on.
type mirrorProgress struct {
	epoch        replication.Epoch
	acknowledged replication.Sequence
	lag          time.Duration
}

// admitReader reports whether bridge may read now. Call recordReply when its call returns.
func (a *readerArbiter) admitReader(now time.Time, bridge string, progress mirrorProgress) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if progress.acknowledged != a.acknowledged {
		a.acknowledged, a.acknowledgedAt = progress.acknowledged, now
	}
	if a.lowestLag <= maxServingLag || progress.lag < a.lowestLag {
		a.lowestLag, a.lowestLagAt = progress.lag, now
	}
	if progress.epoch != a.epoch {
		// Every write waits for a handover, so it must not also wait for a failover.
		a.epoch, a.sharedUntil = progress.epoch, now.Add(sharedReadDuration)
	}
	switch {
	case bridge == "":
		return true
	case bridge == a.active || a.active == "":
	case progress.lag > maxServingLag:
		if now.Sub(a.acknowledgedAt) <= maxBacklogStall && now.Sub(a.lowestLagAt) <= maxLagGrowthDuration {
			return false
		}
		a.lowestLag, a.lowestLagAt = progress.lag, now
	case progress.lag > maxExclusiveLag || !a.repliedAt.IsZero() && now.Sub(a.repliedAt) > maxReadGap:
		a.sharedUntil = now.Add(sharedReadDuration)
	default:
		return now.Before(a.sharedUntil)
	}
	a.active, a.repliedAt = bridge, time.Time{}
	return true
}

func (a *readerArbiter) recordReply(now time.Time, bridge string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if bridge == a.active {
		a.repliedAt = now
	}
}

// getActiveBridge returns "" if the active bridge has stopped calling.
func (a *readerArbiter) getActiveBridge(now time.Time) string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.repliedAt.IsZero() && now.Sub(a.repliedAt) > maxBacklogStall {
		return ""
	}
	return a.active
}
