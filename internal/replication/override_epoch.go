package replication

import "time"

const (
	// overrideEpochStep is the most that an epoch may be ahead of the clock before the clock counts as wrong. An
	// override then exceeds that epoch by as much, which covers the epochs that a log may have forgotten.
	overrideEpochStep = 100
	// An override's epoch is the seconds since overrideEpochOrigin, the start of 2026, so it also outranks an earlier
	// override that nobody reports. maxClockEpoch keeps the group epochs that derive from it below MaxReportedEpoch.
	overrideEpochOrigin = 1_767_225_600
	maxClockEpoch       = 1_000_000_000
)

func getClockEpoch(now time.Time) Epoch {
	return Epoch(min(max(now.Unix()-overrideEpochOrigin, 0), maxClockEpoch))
}

// isClockUsable reports whether the clock has passed epoch, or will soon.
func isClockUsable(now time.Time, epoch Epoch) bool {
	clock := getClockEpoch(now)
	return clock > 0 && clock < maxClockEpoch && epoch <= clock+overrideEpochStep
}

// GetOverrideEpoch returns the epoch of a primary that is chosen without knowing the site's current epoch. highest is
// the highest known one. parity is 0 for the source and 1 for the target, so that their overrides never tie.
// The caller must wait for GetEpochDelay, or an override that knows of no earlier one would get a lower epoch.
func GetOverrideEpoch(now time.Time, highest, parity Epoch) Epoch {
	epoch := highest + overrideEpochStep
	if isClockUsable(now, highest) {
		epoch = highest + 1
	}
	epoch = max(epoch, getClockEpoch(now))
	return epoch + (epoch+parity)%2
}

// GetEpochDelay returns the time until the clock has passed epoch. It is 0 if the clock is too far behind.
func GetEpochDelay(now time.Time, epoch Epoch) time.Duration {
	if !isClockUsable(now, epoch) {
		return 0
	}
	return max(0, time.Unix(overrideEpochOrigin+int64(epoch)+1, 0).Sub(now))
}
