package state

import (
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/state/lease"
)

// These limits spread a mass expiry over several ticks. Replicas apply them, so a change needs a feature version.
const (
	// minExpiriesPerTick is also the maximum before feature version 5.
	minExpiriesPerTick = 500
	// Beyond that, a tick removes one lease or key for each expiryInterval that it covers: 100,000 a second.
	expiryInterval = 10 * time.Microsecond
	// maxExpiredKeysPerTick take about 120 ms to delete.
	maxExpiredKeysPerTick = 100_000
)

// isTickFull reports whether tick, which has removed leaseCount leases with keyCount keys, leaves the rest to the next.
func (m *Machine) isTickFull(tick lease.Tick, leaseCount int, keyCount int64) bool {
	if m.control.GetFeatureVersion() < version.Version5 {
		return leaseCount == minExpiriesPerTick
	}
	return keyCount >= maxExpiredKeysPerTick ||
		leaseCount >= minExpiriesPerTick && int64(leaseCount)+keyCount >=
			int64(min(tick.Elapsed, lease.MaxTick)/expiryInterval)
}
