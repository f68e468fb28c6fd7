package headroom

import (
	"cmp"
	"math"
	"time"
)

// See journal/seed-pace.md and journal/longest-write-in-a-seed.md.
const (
	// At its full rate a copy takes plannedCopyDuration, with each page of 1 MiB getting from minSeedInterval to
	// PageInterval. The first is about what one node can stage. Halving the second doubles the primary's write p99 on a
	// shared machine.
	plannedCopyDuration = 30 * time.Second
	minSeedInterval     = 3 * time.Millisecond
	pageBytes           = 1 << 20
	// minSeedLatencyLimit is the mean write latency that a seed may cause on any site. Twice the baseline of a fast
	// site is below what the seed's own disk writes add at any rate.
	minSeedLatencyLimit = 10 * time.Millisecond
	// A copy stays ahead of the primary's changes by a factor in this range, the lowest that leaves a backlog of
	// toleratedBacklogBytes. Each change that is made meanwhile is retained and then mirrored, which costs several
	// times as much as copying its bytes.
	minCopyFactor, maxCopyFactor = 2, 4
	toleratedBacklogBytes        = 512 << 20
	// retentionLatencyLimit replaces the limit for that rate, and for the one that ends a copy within its retention.
	// Beyond it the clients come first, because a broken link costs only a new seed.
	retentionLatencyLimit = 250 * time.Millisecond
	// usableRetentionShare leaves room for a late node, the installation and a burst of writes.
	usableRetentionShare = 0.75
	// A rate above that of PageInterval doubles in at least rampDoublingTime, so the readings can follow it.
	rampDoublingTime = time.Second
)

// Seed is the state of a seed's copy.
type Seed struct {
	// DataBytes is at least the size of the image.
	DataBytes, CopiedBytes int64
	// The link breaks once RetainedBytes, which grows by ChangeBytesPerSecond, exceeds MaxRetainedBytes.
	RetainedBytes, MaxRetainedBytes, ChangeBytesPerSecond int64
}

// isAheadOfChanges does not use ChangeBytesPerSecond, which may include a burst from before the seed.
func (s Seed) isAheadOfChanges() bool {
	factor := min(max(float64(s.DataBytes)/toleratedBacklogBytes, minCopyFactor), maxCopyFactor)
	return float64(s.CopiedBytes) >= factor*float64(s.RetainedBytes)
}

// WithSeedLimit returns r with the limit for a seed, its backlog and its verification.
func (r Reading) WithSeedLimit() Reading {
	r.Limit = max(r.Limit, minSeedLatencyLimit)
	return r
}

// GetSeedInterval returns the time that the next page of seed gets.
func (r Reading) GetSeedInterval(seed Seed) time.Duration {
	fullInterval := min(max(plannedCopyDuration/time.Duration(max(1, seed.DataBytes/pageBytes)), minSeedInterval),
		PageInterval)
	seconds := min(fullInterval.Seconds()/float64(r.WithSeedLimit().getUnboundedCopyShare()),
		getMinCopyShare(seed.DataBytes).StretchInterval(PageInterval).Seconds())
	if seed.ChangeBytesPerSecond > 0 && seed.MaxRetainedBytes > 0 {
		remainingSeconds := (usableRetentionShare*float64(seed.MaxRetainedBytes) - float64(seed.RetainedBytes)) /
			float64(seed.ChangeBytesPerSecond)
		remainingPageCount := max(1, float64(seed.DataBytes-seed.CopiedBytes)/pageBytes)
		requiredSeconds := max(remainingSeconds/remainingPageCount, minSeedInterval.Seconds())
		if !seed.isAheadOfChanges() {
			requiredSeconds = min(requiredSeconds,
				max(pageBytes/float64(maxCopyFactor*seed.ChangeBytesPerSecond), fullInterval.Seconds()))
		}
		r.Limit = max(r.Limit, retentionLatencyLimit)
		seconds = min(seconds, requiredSeconds/float64(r.getUnboundedCopyShare()))
	}
	return time.Duration(math.Round(seconds * float64(time.Second)))
}

// Ramp bounds how fast the rate of one copy rises. The zero value is ready to use.
type Ramp struct{ previous time.Duration }

// GetInterval returns the interval from which the rate may rise.
func (r *Ramp) GetInterval() time.Duration {
	return min(cmp.Or(r.previous, PageInterval), PageInterval)
}

// LimitInterval returns the time that each of the next pageCount pages gets, which is at least interval.
func (r *Ramp) LimitInterval(interval time.Duration, pageCount int) time.Duration {
	doublingCount := float64(pageCount) * float64(r.GetInterval()) / float64(rampDoublingTime)
	r.previous = max(interval, time.Duration(float64(r.GetInterval())/math.Exp2(doublingCount)))
	return r.previous
}
