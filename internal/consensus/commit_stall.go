package consensus

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// An entry may stay uncommitted for maxCommitTicks, and as long again for each maxEntryBytes of the
	// entries that have been committed meanwhile and of the first uncommitted one.
	maxCommitTicks = int(time.Second / tickInterval)
	// A follower's envelope.CanLead counts for followerReportTicks.
	followerReportTicks = maxCommitTicks / 2
	// A leader that has stepped down does not campaign for campaignBackoffTicks, which outlast the longest failure timeout.
	campaignBackoffTicks = 2 * int(maxTimeoutTicks)
)

// commitStallDetector finds a leader whose heartbeats arrive but whose entries do not, as with a wrong MTU or a degraded interface. It does no I/O.
type commitStallDetector struct {
	// awaitedIndex has been uncommitted for tickCount ticks, in each of which a quorum of followers could have led.
	awaitedIndex uint64
	tickCount    int
	// startCommitIndex is the commit index when tickCount was 0.
	startCommitIndex uint64
	// remainingTicks holds, for each follower whose last report had CanLead, for how long that still counts.
	remainingTicks map[nodeID]int
}

func newCommitStallDetector() commitStallDetector {
	return commitStallDetector{remainingTicks: map[nodeID]int{}}
}

func (d *commitStallDetector) recordReport(follower nodeID, canLead bool) {
	if delete(d.remainingTicks, follower); canLead {
		d.remainingTicks[follower] = followerReportTicks
	}
}

func (d *commitStallDetector) tick(lastIndex, commitIndex uint64, quorumSize int) {
	for follower := range d.remainingTicks {
		if d.remainingTicks[follower]--; d.remainingTicks[follower] == 0 {
			delete(d.remainingTicks, follower)
		}
	}
	if d.tickCount++; commitIndex >= d.awaitedIndex || len(d.remainingTicks) < quorumSize {
		d.awaitedIndex, d.startCommitIndex, d.tickCount = lastIndex, commitIndex, 0
	}
}

// isStalled reports whether awaitedIndex is overdue. A backlog that drains fast enough never is.
func (d *commitStallDetector) isStalled(storage raft.Storage, commitIndex uint64) bool {
	if d.tickCount < maxCommitTicks {
		return false
	}
	entries, err := storage.Entries(d.startCommitIndex+1, commitIndex+2, math.MaxUint64)
	if err != nil {
		// A checkpoint has replaced entries that were committed meanwhile, so the next tick starts a new measurement.
		d.awaitedIndex = 0
		return false
	}
	byteCount := 0
	for _, entry := range entries {
		byteCount += len(entry.GetData())
	}
	return d.tickCount >= maxCommitTicks+maxCommitTicks*byteCount/maxEntryBytes
}

// canLead returns envelope.CanLead.
func (l *loop) canLead() bool {
	isBehind := l.node.recovery.isActive() || l.node.isLagging() || l.snapshots.isFetching
	return l.replica.canCampaign() && !isBehind && !l.replica.isDiskSlow && time.Duration(l.node.delay.Load()) < outlierMargin
}

// stepDownIfStalled ends the term of a leader that commits too late for no fault of its followers. A transfer would need its entries to arrive.
func (l *loop) stepDownIfStalled(lastIndex, commitIndex uint64) {
	l.commitStall.tick(lastIndex, commitIndex, getQuorumSize(len(l.node.members.peers)))
	if l.delays.tenureTickCount < minTenureTicks || !l.commitStall.isStalled(l.node.storage, commitIndex) {
		return
	}
	l.node.logger.Warn("giving up leadership, because entries do not reach the followers in time; check this node's network", "index", l.commitStall.awaitedIndex)
	l.replica.backoffTickCount = campaignBackoffTicks
	l.replica.stepDown()
}
