package headroom

import (
	"cmp"
	"slices"
	"time"
)

// Share is a fraction of some work's full rate, from 0 to 1.
type Share float64

const (
	// minCopyShare lets a seed of plannedDataBytes and its backlog end within three minutes. A smaller site
	// is assumed to have less to spare, and gets a smaller minimum, down to that of minDataBytes.
	minCopyShare     Share = 1.0 / 5
	plannedDataBytes       = 1 << 30
	minDataBytes           = plannedDataBytes / 4
	// moveSlack raises the limit for a move, whose reconnections delay even an idle site's writes by some milliseconds.
	moveSlack = 10 * time.Millisecond
	// Below minMoveShare, or from maxMoveLatency on, a move pauses. The latter is half of what a write may wait.
	minMoveShare   Share = 1.0 / 64
	maxMoveLatency       = time.Second
	// It also pauses from a sustained latency of saturationFactor times its limit, even between two stalls.
	saturationFactor = 3
	// From a sustained latency of maxExcusedLatency a site has no room for a move, whatever the cause: twice that, with
	// peaks of twice the mean, reaches maxMoveLatency.
	maxExcusedLatency = maxMoveLatency / 4
	// siteMoveDuration is the time that the default pace takes for a site of the planned size.
	siteMoveDuration = 10 * time.Second
)

// PageInterval is the time that a page of 1 MiB gets at the full rate of a backlog or a backup. That is about
// 88,000 changes of the planned sizes a second, which a standby's node can apply; see journal/mirror-throughput.md.
const PageInterval = 14 * time.Millisecond

// A backlog is copied at least minCatchUpFactor times as fast as the primary writes, and at its full share
// fullCatchUpFactor times.
const minCatchUpFactor, fullCatchUpFactor = 2, 4

// getShare returns 1 up to r.Limit. Beyond it, the share falls with the square of the latency.
func (r Reading) getShare() Share {
	if r.Latency <= r.Limit {
		return 1
	}
	ratio := Share(r.Limit) / Share(r.Latency)
	return ratio * ratio
}

// GetCopyShare returns the share of a backlog or a backup of a site with dataBytes, whose cost ends with it. It is
// never 0. It falls faster than a move's, because a copy seldom reaches its full rate, and only a share well below 1
// slows it.
func (r Reading) GetCopyShare(dataBytes int64) Share {
	return max(r.getUnboundedCopyShare(), getMinCopyShare(dataBytes))
}

func (r Reading) getUnboundedCopyShare() Share { return r.getShare() * r.getShare() }

func getMinCopyShare(dataBytes int64) Share {
	return minCopyShare * Share(min(max(dataBytes, minDataBytes), plannedDataBytes)) / plannedDataBytes
}

// GetMoveShare returns the share of a move. It can be 0, because a moved client costs more until the promote, and
// slowing down later does not undo that. A pause ends at the latest when a latency below maxMoveLatency has become the
// baseline.
func (r Reading) GetMoveShare() Share {
	r.Limit += moveSlack
	if share := r.getShare(); share >= minMoveShare && r.Latency < maxMoveLatency &&
		r.Sustained < saturationFactor*r.Limit {
		return share
	}
	return 0
}

// ExcuseLatency returns r with a baseline of at least prior, the sustained latency before a move. A node's own baseline
// is its best second of a minute, which a busy machine does not reach again however long the move pauses.
func (r Reading) ExcuseLatency(prior time.Duration) Reading {
	if prior < maxExcusedLatency {
		r.Limit = max(r.Limit, limitFactor*prior)
	}
	return r
}

// GetMoveRate returns the clients to move each second, of a site's clientCount. A share below 1 applies to the fraction
// of the site that moves, if that is the stricter bound: the pace of a plan could move a small site before any reading
// reflects it.
func (s Share) GetMoveRate(fullRate float64, clientCount int64) float64 {
	if s == 0 {
		return 0
	}
	stretched := max(1/fullRate, siteMoveDuration.Seconds()/float64(max(clientCount, 1)))
	return 1 / (1/fullRate + (1/float64(s)-1)*stretched)
}

// StretchInterval returns the time that a unit of work gets if it has interval at the full rate. s must not be 0.
func (s Share) StretchInterval(interval time.Duration) time.Duration {
	return time.Duration(float64(interval) / float64(s))
}

// GetMedian returns the reading of a cluster. A minority of slow nodes does not set it, and nodes without writes do not
// count.
func GetMedian(readings []Reading) Reading {
	readings = slices.DeleteFunc(slices.Clone(readings), func(r Reading) bool { return r.Latency == 0 })
	if len(readings) == 0 {
		return Reading{}
	}
	slices.SortFunc(readings, func(a, b Reading) int { return cmp.Compare(a.getShare(), b.getShare()) })
	return readings[(len(readings)-1)/2]
}

// Backlog is the changes that a standby lacks.
type Backlog struct {
	ChangeCount uint64
	// Age is how long the primary took to make them.
	Age time.Duration
}

// GetInterval returns the time that a page of changeCount changes gets at share. The backlog shrinks at any share and
// write rate.
func (b Backlog) GetInterval(changeCount int, share Share) time.Duration {
	factor := max(minCatchUpFactor, fullCatchUpFactor*float64(share))
	return min(share.StretchInterval(PageInterval),
		time.Duration(float64(b.Age)*float64(changeCount)/float64(max(b.ChangeCount, 1))/factor))
}
