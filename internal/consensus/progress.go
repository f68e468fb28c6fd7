package consensus

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/network/socket"
)

// See journal/raft-progress-record.md.
const (
	// Sent bytes are overdue after acknowledgementDelay and two round trips, which covers a delayed ACK and a fast
	// retransmit.
	acknowledgementDelay = 60 * time.Millisecond
	// Each acknowledged byte offsets the time that it takes at minLinkBytesPerSecond, so a backlog that drains is not
	// late.
	minLinkBytesPerSecond = 1 << 20
	// A link is lossy once its losses exceed one segment in lossDivisor by lossyTickCount, of which each tick adds at
	// most one.
	lossDivisor    = 10
	lossyTickCount = 5
	// A peer is unresponsive once no packet has arrived on either connection for maxIdleTime.
	maxIdleTime = 3 * keepaliveInterval
	// A link is late above maxLinkLateness. Its lateness falls by one tick in recoveryDivisor.
	maxLinkLateness = electionTicks * tickInterval
	recoveryDivisor = 8
	// A link stays late for holdTime, because it recovers as soon as its load has moved. A node that has resigned
	// abstains for as long.
	holdTime         = 10 * time.Second
	heldLinkLateness = maxLinkLateness + holdTime/recoveryDivisor

	// A delay is an outlier above twice the members' median plus outlierMargin.
	outlierMargin = 100 * time.Millisecond
	// A leader resigns once it has been an outlier for maxOutlierTime longer than not. One pause counts as a third of
	// that at most.
	maxOutlierTime = 2 * time.Second
)

// progressReport is what a node tells one peer in each keepalive of their control connection.
type progressReport struct {
	// CanLead means that the sender is current and has not just resigned, and that its disk and most of its links are
	// fast.
	CanLead bool `field:"1"`
	// Lateness is the sender's peerProgress.lateness of the receiver.
	Lateness time.Duration `field:"2"`
	// IsOnlyLate means that the sender's link to the receiver is late, and that those to the rest of a quorum are far
	// from it.
	IsOnlyLate   bool   `field:"3"`
	AppliedIndex uint64 `field:"4"`
	// LateLeader is the sender's latest leader if that link is late and the sender can lead, and otherwise 0.
	LateLeader nodeID      `field:"5"`
	Space      SpaceReport `field:"6"`
}

// streamSample is the state of one direction of a connection.
type streamSample struct {
	writtenBytes, deliveredBytes uint64
	// isReceiverLate means that bytes wait for the receiving process, not for the network.
	isReceiverLate bool
}

// streamBacklog times the delivery of one direction of a connection.
type streamBacklog struct {
	// The bytes up to awaitedBytes have been undelivered for age.
	awaitedBytes, deliveredBytes uint64
	age                          time.Duration
}

// recordSample takes one tick's sample, and returns that tick less the offset of the bytes that it delivered.
func (b *streamBacklog) recordSample(sample streamSample) (lostTime time.Duration) {
	if sample.deliveredBytes < b.deliveredBytes || sample.writtenBytes < b.awaitedBytes {
		// The connection has been replaced.
		*b = streamBacklog{deliveredBytes: sample.deliveredBytes}
	}
	b.age += tickInterval
	if sample.isReceiverLate || sample.deliveredBytes >= b.awaitedBytes {
		b.awaitedBytes, b.age = sample.writtenBytes, 0
	}
	offset := time.Duration(sample.deliveredBytes-b.deliveredBytes) * time.Second / minLinkBytesPerSecond
	b.deliveredBytes = sample.deliveredBytes
	return tickInterval - offset
}

// peerProgress is a node's record of one peer.
type peerProgress struct {
	// report is zero unless isConnected.
	isConnected bool
	report      progressReport
	// delay is the peer's SetDelay, as of its last response to a heartbeat.
	delay time.Duration

	// announcedBytes is the peer's last keepalive.DataBytes.
	announcedBytes uint64

	// previous is the last sample of the data connection.
	previous socket.Delivery
	// outbound ends at the next kernel, which may be a proxy's. inbound covers the whole path from the peer.
	outbound, inbound streamBacklog
	// lossExcess grows by lossDivisor for each lost segment, and falls by 1 for each sent one.
	lossExcess int32
	// lateness is the time for which bytes were overdue or the link was lossy, less the offsets.
	lateness time.Duration
}

// recordDelivery takes each tick's samples of the data connection, which are zero while there is none.
// A kernel receives and acknowledges bytes whether or not its process runs, so a lack of CPU makes no link late.
// Nor does a partition: an unresponsive peer is left to the failureDetector.
func (p *peerProgress) recordDelivery(sample socket.Delivery, arrival streamSample, controlIdleTime time.Duration) {
	previous := p.previous
	if sample.AcknowledgedBytes < previous.AcknowledgedBytes {
		previous = sample
	}
	outboundLostTime := p.outbound.recordSample(streamSample{
		writtenBytes: sample.WrittenBytes, deliveredBytes: sample.AcknowledgedBytes,
		isReceiverLate: !sample.IsInFlight && sample.ReceiverLimitedTime > previous.ReceiverLimitedTime,
	})
	inboundLostTime := p.inbound.recordSample(arrival)
	// A burst of losses counts as one, and an idle tick as a delivered segment.
	lossChange := lossDivisor*int32(sample.LostCount-previous.LostCount) -
		max(int32(sample.SentCount-previous.SentCount), 1)
	p.lossExcess = min(max(p.lossExcess+min(lossChange, lossDivisor), 0), 2*lossDivisor*lossyTickCount)
	change := -tickInterval / recoveryDivisor
	isUnresponsive := min(sample.IdleTime, controlIdleTime) > maxIdleTime
	switch maxAge := acknowledgementDelay + 2*sample.MinRoundTrip; {
	case isUnresponsive:
	case p.outbound.age > maxAge || p.lossExcess > lossDivisor*lossyTickCount:
		change = outboundLostTime
	case p.inbound.age > maxAge:
		change = inboundLostTime
	}
	p.previous, p.lateness = sample, max(p.lateness+change, 0)
	if change > 0 && p.lateness > maxLinkLateness {
		p.lateness = heldLinkLateness
	}
}

// getLateness returns that of the link's worse direction.
func (p *peerProgress) getLateness() time.Duration { return max(p.lateness, p.report.Lateness) }

func (p *peerProgress) isLinkLate() bool { return p.getLateness() > maxLinkLateness }

func (p *peerProgress) isBetterSuccessor(other *peerProgress) bool {
	return p.report.CanLead && !other.report.CanLead || p.report.CanLead == other.report.CanLead &&
		p.delay < other.delay
}

// progressTable compares this node with its peers. It does no I/O, and counts ticks, so a pause of this process is no
// lateness. Each verdict against this node needs a quorum without it, so a fault or an overload that all nodes share
// causes none.
type progressTable struct {
	records map[nodeID]*peerProgress
	// quorumIndexes is a ring with the index that a quorum of the peers had applied at each of the last ticks.
	quorumIndexes [lagTicks]uint64
	tickCount     int
	// outlierTime is by how much the time in which this node led as an outlier exceeds the rest.
	outlierTime time.Duration
	// remainingHoldTime is the part of holdTime that is left after a resignation.
	remainingHoldTime time.Duration

	own ownProgress
	progressVerdict
}

// ownProgress is the state of this node at a tick.
type ownProgress struct {
	// leader is the latest one, also during an election.
	leader        nodeID
	appliedIndex  uint64
	delay         time.Duration
	isDiskStalled bool
	space         SpaceReport
	// isReady means that only the progressTable could keep the node from leading.
	isReady bool
}

// progressVerdict is the result of the last tick.
type progressVerdict struct {
	// hasSuccessor means that a quorum of the peers can lead.
	hasSuccessor bool
	// hasTimelyQuorum leaves a margin, because a fault of this node makes its links late one after another.
	hasTimelyQuorum bool
	// isLateToQuorum means that the links to a quorum are late.
	isLateToQuorum bool
	// isDegraded is State.IsDegraded.
	isDegraded bool
	// rejectedLeader is the LateLeader of a quorum that includes this node, or 0. That leader may be unable to say that
	// it has stepped down.
	rejectedLeader nodeID
	// lagIndex is the index that a quorum of the peers had applied lagTicks ago.
	lagIndex uint64
	// medianDelay and sharedDelay are the median and the second highest of the connected voters' delays, on a leader.
	medianDelay, sharedDelay time.Duration
	// quorumSpace is the result of Node.GetQuorumSpace.
	quorumSpace SpaceReport
}

// getRecord returns the record of peer, and creates it if necessary.
func (t *progressTable) getRecord(peer nodeID) *peerProgress {
	if t.records[peer] == nil {
		t.records[peer] = new(peerProgress)
	}
	return t.records[peer]
}

// tick follows each peer's recordDelivery.
func (t *progressTable) tick(otherVoters []nodeID, own ownProgress) {
	t.own = own
	quorumSize := getQuorumSize(len(otherVoters) + 1)
	var successorCount, lateCount, timelyCount, rejectingCount int
	delays, appliedIndexes := []time.Duration{own.delay}, make([]uint64, quorumSize)
	spaces := []SpaceReport{own.space}
	for _, peer := range otherVoters {
		if record := t.getRecord(peer); record.isConnected {
			delays, appliedIndexes = append(delays, record.delay), append(appliedIndexes, record.report.AppliedIndex)
			spaces = append(spaces, record.report.Space)
			if record.report.CanLead {
				successorCount++
			}
			if record.report.LateLeader == own.leader {
				rejectingCount++
			}
			if record.isLinkLate() {
				lateCount++
			} else if record.getLateness() <= acknowledgementDelay {
				timelyCount++
			}
		}
	}
	slices.Sort(delays)
	slices.Sort(appliedIndexes)
	oldest := &t.quorumIndexes[t.tickCount%lagTicks]
	t.progressVerdict = progressVerdict{
		hasSuccessor: successorCount >= quorumSize, hasTimelyQuorum: timelyCount+1 >= quorumSize,
		isLateToQuorum: lateCount >= quorumSize, quorumSpace: getQuorumSpace(spaces, quorumSize),
		lagIndex: *oldest, medianDelay: delays[(len(delays)-1)/2], sharedDelay: delays[max(len(delays)-2, 0)],
	}
	leaderRecord := t.records[own.leader]
	t.isDegraded = t.isLateToQuorum && t.hasSuccessor || leaderRecord != nil && leaderRecord.report.IsOnlyLate
	if rejectingCount+1 >= quorumSize {
		t.rejectedLeader = t.getLateLeader()
	}
	*oldest = appliedIndexes[len(appliedIndexes)-quorumSize]
	t.tickCount++
	t.remainingHoldTime = max(t.remainingHoldTime-tickInterval, 0)
}

// recordStep takes the interval between two steps of a leader's loop, and the delay of its machine.
// A process that rarely runs has too few samples for the latter.
func (t *progressTable) recordStep(interval, machineDelay time.Duration) {
	if max(interval, machineDelay) > 2*t.medianDelay+outlierMargin {
		t.outlierTime = min(t.outlierTime, maxOutlierTime) + min(interval, maxOutlierTime/3)
	} else {
		t.outlierTime = max(t.outlierTime-interval, 0)
	}
}

func (t *progressTable) recordResignation() { t.remainingHoldTime, t.outlierTime = holdTime, 0 }

// isUnfit reports whether this node would be a worse leader than a peer that can lead.
func (t *progressTable) isUnfit() bool {
	return t.hasLocalFault() || t.own.appliedIndex < t.lagIndex || t.outlierTime >= maxOutlierTime
}

// hasLocalFault reports a problem of this node's network, disk or space.
func (t *progressTable) hasLocalFault() bool {
	return t.isLateToQuorum || t.own.isDiskStalled || t.own.space.IsFull
}

// mustDropEntries reports whether this node must fall behind, so that it frees space faster than it uses it.
func (t *progressTable) mustDropEntries() bool { return t.own.space.IsFull && t.hasSuccessor }

func (t *progressTable) canLead() bool {
	return t.own.isReady && !t.isUnfit() && t.remainingHoldTime == 0
}

// mustResign needs fast machines too unless the cause is a local fault, because an overload is never quite even.
func (t *progressTable) mustResign() bool {
	return t.hasSuccessor && (t.hasLocalFault() || t.isUnfit() && t.medianDelay < outlierMargin)
}

// mustAbstain reports whether this node must not campaign.
func (t *progressTable) mustAbstain() bool {
	return t.own.isDiskStalled || t.hasSuccessor && (t.isUnfit() || t.isDegraded || t.remainingHoldTime > 0)
}

func (t *progressTable) getLateLeader() nodeID {
	if record := t.records[t.own.leader]; record != nil && record.isLinkLate() && t.canLead() {
		return t.own.leader
	}
	return 0
}

// getReport returns the report for peer, which must have a record.
func (t *progressTable) getReport(peer nodeID) progressReport {
	record := t.records[peer]
	return progressReport{
		CanLead: t.canLead(), Lateness: record.lateness, IsOnlyLate: record.isLinkLate() && t.hasTimelyQuorum,
		AppliedIndex: t.own.appliedIndex, LateLeader: t.getLateLeader(), Space: t.own.space,
	}
}
