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
	// A timeout of a follower's data connection counts for dataTimeoutTicks, in which its clients can move to other followers and block theirs.
	dataTimeoutTicks = 5 * int(maxTimeoutTicks)
	// A leader that has stepped down does not campaign for campaignBackoffTicks, which outlast the longest failure timeout.
	campaignBackoffTicks = 2 * int(maxTimeoutTicks)
)

// commitStallDetector finds a leader whose heartbeats arrive but whose entries do not, or which receives their responses
// but no commands, as with a wrong MTU or a degraded interface. It does no I/O.
type commitStallDetector struct {
	// awaitedIndex has been uncommitted for tickCount ticks, in each of which a quorum of followers could have led.
	awaitedIndex uint64
	tickCount    int
	// startCommitIndex is the commit index when tickCount was 0.
	startCommitIndex uint64
	// remainingTicks holds, for each follower whose last report had CanLead, for how long that still counts.
	remainingTicks map[nodeID]int
	// canLeadTickCounts holds for how long each follower has been in remainingTicks without interruption.
	canLeadTickCounts map[nodeID]int
	// remainingTimeoutTicks holds, for each follower whose data connection has timed out, for how long that still counts.
	remainingTimeoutTicks map[nodeID]int
}

func newCommitStallDetector() commitStallDetector {
	return commitStallDetector{remainingTicks: map[nodeID]int{}, canLeadTickCounts: map[nodeID]int{}, remainingTimeoutTicks: map[nodeID]int{}}
}

func (d *commitStallDetector) recordReport(follower nodeID, canLead bool) {
	if delete(d.remainingTicks, follower); canLead {
		d.remainingTicks[follower] = followerReportTicks
	} else {
		delete(d.canLeadTickCounts, follower)
	}
}

// recordDataTimeout ignores a follower that was paused, cut off, slow or behind during the silence of its data connection.
func (d *commitStallDetector) recordDataTimeout(follower nodeID) {
	if d.canLeadTickCounts[follower] >= int(maxTimeoutTicks) {
		d.remainingTimeoutTicks[follower] = dataTimeoutTicks
	}
}

func (d *commitStallDetector) tick(lastIndex, commitIndex uint64, quorumSize int) {
	for follower := range d.remainingTicks {
		d.canLeadTickCounts[follower]++
		if d.remainingTicks[follower]--; d.remainingTicks[follower] == 0 {
			d.recordReport(follower, false)
		}
	}
	for follower := range d.remainingTimeoutTicks {
		if d.remainingTimeoutTicks[follower]--; d.remainingTimeoutTicks[follower] == 0 {
			delete(d.remainingTimeoutTicks, follower)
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

// isInboundBlocked reports whether the data connections of quorumSize followers have timed out, and as many followers can lead.
func (d *commitStallDetector) isInboundBlocked(quorumSize int) bool {
	return len(d.remainingTimeoutTicks) >= quorumSize && len(d.remainingTicks) >= quorumSize
}

// canLead returns envelope.CanLead.
func (l *loop) canLead() bool {
	isBehind := l.node.recovery.isActive() || l.node.isLagging() || l.snapshots.isFetching
	return l.replica.canCampaign() && !isBehind && !l.replica.isDiskSlow && time.Duration(l.node.delay.Load()) < outlierMargin
}

// stepDownIfStalled ends the term of a leader that commits too late, or receives no commands, for no fault of its followers. A transfer would need its entries to arrive.
func (l *loop) stepDownIfStalled(lastIndex, commitIndex uint64) {
	quorumSize := l.node.getMembers().getQuorumSize()
	l.commitStall.tick(lastIndex, commitIndex, quorumSize)
	switch {
	case l.delays.tenureTickCount < minTenureTicks:
		return
	case l.commitStall.isInboundBlocked(quorumSize):
		l.node.logger.Warn("giving up leadership, because the followers' commands do not arrive; check this node's network and its MTU")
	case l.commitStall.isStalled(l.node.storage, commitIndex):
		l.node.logger.Warn("giving up leadership, because entries do not reach the followers in time; check this node's network", "index", l.commitStall.awaitedIndex)
	default:
		return
	}
	l.replica.backoffTickCount = campaignBackoffTicks
	l.replica.stepDown()
}
