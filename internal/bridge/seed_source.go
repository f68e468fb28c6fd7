package bridge

import (
	"cmp"
	"slices"
	"time"
)

const (
	// normalPageDuration is the longest read of a page that is no reason to leave a node: 25 MB/s.
	normalPageDuration = 40 * time.Millisecond
	// leaderCostFactor is how much slower than the leader every follower must be before a copy reads from it.
	leaderCostFactor = 4
	// Each read moves a node's average by 1/pageDurationDivisor, so that one pause does not move a copy.
	pageDurationDivisor = 4
)

// seedSource is a node of the primary that holds the image.
type seedSource struct {
	index    int
	isLeader bool
	// pageInterval is what the headroom of both the node and its cluster allows.
	pageInterval time.Duration
}

// pageDurations holds, by node index, how long a bridge has recently waited for a page.
type pageDurations map[int]time.Duration

func (p pageDurations) recordRead(index, pageCount int, duration time.Duration) {
	p[index] += (duration/time.Duration(pageCount) - p[index]) / pageDurationDivisor
}

// sortSources puts the fastest first. Nodes of normal or unknown speed keep their order.
func (p pageDurations) sortSources(sources []seedSource) {
	getCost := func(source seedSource) time.Duration {
		cost := max(p[source.index], normalPageDuration)
		if source.isLeader {
			cost *= leaderCostFactor
		}
		return cost
	}
	slices.SortStableFunc(sources, func(a, b seedSource) int { return cmp.Compare(getCost(a), getCost(b)) })
}
