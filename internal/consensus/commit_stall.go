package consensus

import "time"

const (
	// An entry may stay uncommitted for maxCommitTicks, and as long again for each maxEntryBytes of the first uncommitted one.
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
		d.awaitedIndex, d.tickCount = lastIndex, 0
	}
}

// canLead returns envelope.CanLead.
func (l *loop) canLead() bool {
	isBehind := l.node.recovery.isActive() || l.node.isLagging() || l.snapshots.isFetching
	return l.replica.canCampaign() && !isBehind && !l.replica.isDiskSlow && time.Duration(l.node.delay.Load()) < outlierMargin
}

// stepDownIfStalled ends the term of a leader that commits too late for no fault of its followers. A transfer would need its entries to arrive.
func (l *loop) stepDownIfStalled(lastIndex, commitIndex uint64) {
	detector := &l.commitStall
	if detector.tick(lastIndex, commitIndex, getQuorumSize(len(l.node.members.peers))); detector.tickCount < maxCommitTicks || l.delays.tenureTickCount < minTenureTicks {
		return
	}
	first, err := l.node.storage.Entries(commitIndex+1, commitIndex+2, 0)
	if err != nil || detector.tickCount < maxCommitTicks+maxCommitTicks*len(first[0].GetData())/maxEntryBytes {
		return
	}
	l.node.logger.Warn("giving up leadership, because entries do not reach the followers in time; check this node's network", "index", detector.awaitedIndex)
	l.replica.backoffTickCount = campaignBackoffTicks
	l.replica.stepDown()
}
