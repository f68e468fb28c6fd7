package headroom

import (
	"cmp"
	"slices"
	"time"
)

// Share is a fraction of some work's full rate, above 0 and up to 1.
type Share float64

// The minimum shares.
const (
	// MinCopyShare applies to seeds, backlogs and scans, whose cost ends with them.
	MinCopyShare Share = 1.0 / 6
	// MinMoveShare is far lower, because a moved client costs more until the promote: slowing down later does not undo it.
	MinMoveShare Share = 1.0 / 64
)

// catchUpFactor is how much faster than the primary writes a backlog is copied, at least.
const catchUpFactor = 2

// GetShare returns 1 up to r.Limit. Beyond it, the share falls with the square of the latency, down to minimum.
func (r Reading) GetShare(minimum Share) Share {
	if r.Latency <= r.Limit {
		return 1
	}
	ratio := Share(r.Limit) / Share(r.Latency)
	return max(ratio*ratio, minimum)
}

// StretchInterval returns the time that a unit of work gets if it has interval at the full rate.
func (s Share) StretchInterval(interval time.Duration) time.Duration {
	return time.Duration(float64(interval) / float64(s))
}

// GetMedian returns the reading of a cluster. A minority of slow nodes does not set it, and nodes without writes do not count.
func GetMedian(readings []Reading) Reading {
	readings = slices.DeleteFunc(slices.Clone(readings), func(r Reading) bool { return r.Latency == 0 })
	if len(readings) == 0 {
		return Reading{}
	}
	slices.SortFunc(readings, compareShares)
	return readings[(len(readings)-1)/2]
}

// GetLowest returns the reading that allows the lowest share.
func GetLowest(readings ...Reading) Reading { return slices.MinFunc(readings, compareShares) }

func compareShares(a, b Reading) int { return cmp.Compare(a.GetShare(0), b.GetShare(0)) }

// Backlog is the changes that a standby lacks.
type Backlog struct {
	ChangeCount uint64
	// Age is how long the primary took to make them.
	Age time.Duration
}

// GetMaxInterval returns the longest time that changeCount changes may take, so that the backlog shrinks at any write rate.
func (b Backlog) GetMaxInterval(changeCount int) time.Duration {
	return time.Duration(float64(b.Age) * float64(changeCount) / float64(max(b.ChangeCount, 1)) / catchUpFactor)
}
