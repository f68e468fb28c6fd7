package replication

import "time"

const (
	// OverrideEpochStep exceeds the epochs that a log may have forgotten, so that an override outranks an unreachable
	// cluster.
	OverrideEpochStep = 100
	// An override's epoch is at least the seconds since overrideEpochOrigin, the start of 2026, so it also outranks an
	// earlier override that nobody reports. maxClockEpoch keeps the group epochs that derive from it below
	// MaxReportedEpoch.
	overrideEpochOrigin = 1_767_225_600
	maxClockEpoch       = 1_000_000_000
)

// GetOverrideEpoch returns the epoch of a primary that is chosen without knowing the site's current epoch. highest is
// the highest known one. parity is 0 for the source and 1 for the target, so that their overrides never tie.
func GetOverrideEpoch(now time.Time, highest, parity Epoch) Epoch {
	epoch := max(highest+OverrideEpochStep, Epoch(min(max(now.Unix()-overrideEpochOrigin, 0), maxClockEpoch)))
	return epoch + (epoch+parity)%2
}
