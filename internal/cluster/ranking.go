package cluster

import (
	"math"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// rank orders the nodes as destinations of calls. The lowest is the best.
type rank uint8

const (
	rankLeader rank = iota
	rankFollower
	// rankImpaired is a node that answers polls, but would hold or refuse other calls.
	rankImpaired
	rankUnresponsive
)

// maxDelaySample keeps one long pause from counting as load for long after it.
const maxDelaySample = time.Second

// delayHalfLife is about the time in which NodeView.Delay halves while a node answers on time.
const delayHalfLife = time.Second

// updateDelay returns NodeView.Delay after a reply that came gap after the previous one.
func updateDelay(delay, gap, expectedGap time.Duration) time.Duration {
	return max(time.Duration(float64(delay)*math.Exp2(-float64(gap)/float64(delayHalfLife))),
		min(gap-expectedGap, maxDelaySample))
}

// rankNodes is the failure detector of a cluster's nodes. Idle time counts only beyond
// the recent delays of that node and of most others, so a busy cluster keeps its ranks.
func rankNodes(view View) []rank {
	delays := make([]time.Duration, len(view.Nodes))
	var leaderTerm uint64
	for index, node := range view.Nodes {
		// A pause of this process makes every node late at once.
		delays[index] = max(node.Delay, min(node.Age-MaxRecentAge, maxDelaySample))
		if node.Status != nil && node.Err == nil && node.Status.IsLeader {
			leaderTerm = max(leaderTerm, node.Status.Term)
		}
	}
	ranks := make([]rank, len(view.Nodes))
	for index, node := range view.Nodes {
		delay := node.Delay
		if others := slices.Concat(delays[:index], delays[index+1:]); len(others) > 0 {
			slices.Sort(others)
			delay = max(delay, others[(len(others)-1)/2])
		}
		timeout := MaxRecentAge + replication.DelayFactor*delay
		switch status := node.Status; {
		case status == nil || node.Err != nil || node.Age > timeout:
			ranks[index] = rankUnresponsive
		case status.Leader == "" || status.Term < leaderTerm || status.Recovering || status.IsLagging ||
			status.LogWriteAge > timeout:
			ranks[index] = rankImpaired
		case !status.IsLeader:
			ranks[index] = rankFollower
		}
	}
	return ranks
}
