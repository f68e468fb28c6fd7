package store

import (
	"sync"
	"time"
)

const (
	// The active bridge is replaced once the lag has grown by its lowest value plus minLagGrowth, or by maxLagGrowth.
	// If the cause is not the bridge, each replacement therefore takes twice as long as the one before.
	minLagGrowth = 40 * time.Millisecond
	maxLagGrowth = time.Second
	// heldReadInterval separates two checks of a held call.
	heldReadInterval = 10 * time.Millisecond
)

// readerArbiter gives the changes to one bridge, and holds the calls of the others until that one is late.
// It is only an optimization, since duplicates are harmless; see journal/busy-is-not-dead.md. The zero value is ready
// to use.
type readerArbiter struct {
	mutex    sync.Mutex
	active   string
	calledAt time.Time
	// lowestLag is the minimum since the active bridge changed.
	lowestLag time.Duration
}

// admitReader reports whether bridge may read now.
func (a *readerArbiter) admitReader(now time.Time, bridge string, lag time.Duration) bool {
	if bridge == "" {
		return true
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.lowestLag = min(a.lowestLag, lag)
	if bridge != a.active {
		if a.active != "" && lag-a.lowestLag <= min(a.lowestLag+minLagGrowth, maxLagGrowth) {
			return false
		}
		a.active, a.lowestLag = bridge, lag
	}
	a.calledAt = now
	return true
}

// getActiveBridge returns "" if the active bridge has stopped calling.
func (a *readerArbiter) getActiveBridge(now time.Time) string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if now.Sub(a.calledAt) >= maxLagGrowth {
		return ""
	}
	return a.active
}
