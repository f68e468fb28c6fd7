package admission

import (
	"math"
	"time"

	"github.com/zorvanne/cutover/internal/flow/peak"
)

const (
	// retransmissionTimeout is Linux's minimum.
	retransmissionTimeout = 200 * time.Millisecond
	// falseDetectionRate is the share of messages that may take longer than a client waits.
	falseDetectionRate = 1e-5
	// minSegmentCount makes a sample of the loss rate meaningful, and maxLossRate keeps the delay finite.
	minSegmentCount = 1000
	maxLossRate     = 0.5
	// The host's loss rate counts up to responsiveLossFactor times that of the responsive connections, which is known
	// only once they have recovered. Their counts fall by responsiveDecay with each sample.
	responsiveLossFactor = 4
	responsiveDecay      = 0.75

	// From congestedLossRate on, reads wait maxReadDelay. That suspends most of the node's packets for as long, so that
	// retransmissions, dials and writes get through. The delay then falls by readDrainRate, which paces the backlog.
	congestedLossRate = 0.03
	maxReadDelay      = 800 * time.Millisecond
	readDrainRate     = 0.25

	// stealDelay is the slowness of a machine that waits for its host for as long as it runs.
	stealDelay = 200 * time.Millisecond
	// minCPUTime makes a sample of that ratio meaningful.
	minCPUTime = 300 * time.Millisecond

	// NodeLoad.LeavingShare rises and falls by up to these amounts a second. It rises in proportion
	// to the delay, up to maxExcess, because the clients that leave can overload the next node.
	maxExcess     = 400 * time.Millisecond
	leavingRate   = 0.4
	returningRate = 0.01
	// Above maxSharedSlowness another node is slow too, and moving clients would only add to an overload.
	maxSharedSlowness = 2 * delayStep
	// sharedSlownessLag is how long Sample.SharedSlowness takes to exceed that after an overload of all nodes
	// begins: three samples for another node's estimate to grow, and one each to report and to distribute it.
	sharedSlownessLag = 500 * time.Millisecond
	// All clients leave while the process has been paused for maxPauseExcess longer than it has run: it has too few
	// samples to raise the share gradually. One pause counts as at most maxCountedPause.
	maxPauseExcess  = 600 * time.Millisecond
	maxCountedPause = 400 * time.Millisecond
)

// Sample is what a node observes at one time.
type Sample struct {
	At time.Time
	// Interval is the time from the previous sample until this one was due.
	Interval time.Duration
	// SentCount and RetransmittedCount are the host's totals of TCP segments.
	SentCount, RetransmittedCount uint64
	// ResponsiveSentCount and ResponsiveRetransmittedCount are the totals of this process's connections, each up to the
	// last data that it received.
	ResponsiveSentCount, ResponsiveRetransmittedCount uint64
	// BusyTime and StolenTime are the totals of the host's processors.
	BusyTime, StolenTime time.Duration
	// QueueDelay is Scheduler.GetLocalDelay. It shows a lack of CPU, since admission keeps timers on time.
	QueueDelay time.Duration
	// SharedSlowness is the second highest NodeLoad.Slowness of the cluster.
	SharedSlowness time.Duration
}

// Meter derives a NodeLoad from the lateness of a timer, the host's counters and the admission queue.
type Meter struct {
	delay, slowness, machineSlowness peak.Estimate
	previous                         Sample
	// The current counts of segments and of CPU time began at these samples.
	segmentStart, cpuStart Sample
	stealDelay, readDelay  time.Duration
	// isStarved is true if more CPU time was stolen than used, and at least that of one processor.
	isStarved                     bool
	leavingShare, starvationShare float64
	// excessStartedAt is when leavingShare last rose from 0.
	excessStartedAt time.Time
	// pauseExcess is by how much the recent pauses exceed the time between them.
	pauseExcess time.Duration
	// These decaying counts are those of the responsive connections.
	recentSentCount, recentRetransmittedCount float64
}

// NewMeter returns a Meter for which one sample, such as a pause of the process, stays below delayStep.
func NewMeter() *Meter {
	estimate := peak.Estimate{HalfLife: 4 * time.Second, MaxGrowth: delayStep / 2}
	// After an election the shared slowness must fall in time to relieve a node that the failover has overloaded.
	shortEstimate := estimate
	shortEstimate.HalfLife = 500 * time.Millisecond
	return &Meter{delay: estimate, slowness: shortEstimate, machineSlowness: shortEstimate}
}

// RecordSample returns the load after sample, without ActiveSessionCount.
func (m *Meter) RecordSample(sample Sample) NodeLoad {
	if m.previous.At.IsZero() || sample.SentCount < m.segmentStart.SentCount ||
		sample.RetransmittedCount < m.segmentStart.RetransmittedCount {
		m.previous, m.segmentStart, m.cpuStart = sample, sample, sample
	}
	lateness := sample.At.Sub(m.previous.At) - sample.Interval
	m.recordPause(sample, lateness)
	responsiveLossRate := m.updateResponsiveLossRate(sample)
	m.previous, m.readDelay = sample, max(m.readDelay-time.Duration(readDrainRate*float64(sample.Interval)), 0)
	if count := sample.SentCount - m.segmentStart.SentCount; count >= minSegmentCount {
		lossRate := float64(sample.RetransmittedCount-m.segmentStart.RetransmittedCount) / float64(count)
		// Retransmissions to a host that has failed are no congestion.
		lossRate = min(lossRate, responsiveLossFactor*responsiveLossRate)
		lateness = max(lateness, getLossDelay(lossRate))
		if lossRate >= congestedLossRate {
			m.readDelay = maxReadDelay
		}
		m.segmentStart = sample
	}
	m.recordStolenTime(sample)
	// Credits hold a queue near targetQueueDelay, which must count as slow. Stolen time delays each of a request's
	// steps a little. That matters on a leader, which all requests pass, but it is no reason to load the other nodes
	// until the machine is starved.
	delay := max(lateness, 2*sample.QueueDelay)
	m.delay.RecordSample(sample.At, delay)
	m.slowness.RecordSample(sample.At, max(delay, m.stealDelay))
	m.machineSlowness.RecordSample(sample.At, max(lateness, m.stealDelay))
	load := NodeLoad{
		Delay: m.delay.Get(sample.At), Slowness: m.slowness.Get(sample.At),
		MachineSlowness: m.machineSlowness.Get(sample.At),
	}
	load.SharedDelay = min(load.Delay, 2*sample.SharedSlowness)
	// The estimate outlasts its cause, so clients leave only while the samples are high too.
	switch excess := min(delay, load.Delay) - 2*sample.SharedSlowness - delayStep; {
	case sample.SharedSlowness > maxSharedSlowness:
		m.leavingShare = 0
	case excess > 0:
		if m.leavingShare == 0 {
			m.excessStartedAt = sample.At
		}
		m.leavingShare = raiseShare(m.leavingShare, excess, sample.Interval)
	default:
		m.leavingShare = max(m.leavingShare-returningRate*sample.Interval.Seconds(), 0)
	}
	load.ReadDelay, load.WasPaused = m.readDelay, m.pauseExcess > 0
	if sample.At.Sub(m.excessStartedAt) >= sharedSlownessLag {
		load.LeavingShare = m.leavingShare
	}
	load.LeavingShare = max(load.LeavingShare, m.updateStarvationShare(sample, load.MachineSlowness))
	if m.pauseExcess >= maxPauseExcess {
		load.LeavingShare = 1
	}
	return load
}

func raiseShare(share float64, excess, interval time.Duration) float64 {
	return min(share+leavingRate*min(float64(excess)/float64(maxExcess), 1)*interval.Seconds(), 1)
}

// updateStarvationShare returns the share of the clients that should leave because of stolen CPU time. They did not
// cause that, so the share falls as fast as it rises. See journal/wide-load-third-series.md.
func (m *Meter) updateStarvationShare(sample Sample, machineSlowness time.Duration) float64 {
	excess := min(m.stealDelay, machineSlowness) - 2*sample.SharedSlowness - delayStep
	if m.isStarved && machineSlowness > stealDelay && excess > 0 && sample.SharedSlowness <= maxSharedSlowness {
		m.starvationShare = raiseShare(m.starvationShare, excess, sample.Interval)
	} else {
		m.starvationShare = max(m.starvationShare-leavingRate*sample.Interval.Seconds(), 0)
	}
	return m.starvationShare
}

func (m *Meter) recordStolenTime(sample Sample) {
	busyTime, stolenTime := sample.BusyTime-m.cpuStart.BusyTime, sample.StolenTime-m.cpuStart.StolenTime
	if busyTime >= minCPUTime {
		m.stealDelay = time.Duration(float64(stealDelay) * float64(stolenTime) / float64(busyTime))
		m.isStarved, m.cpuStart = stolenTime > max(busyTime, sample.At.Sub(m.cpuStart.At)), sample
	}
}

// recordPause counts a timer's lateness as a pause if no other node is nearly as slow.
func (m *Meter) recordPause(sample Sample, lateness time.Duration) {
	switch {
	case sample.SharedSlowness > maxSharedSlowness:
		m.pauseExcess = 0
	case lateness > 2*sample.SharedSlowness+delayStep:
		m.pauseExcess = min(m.pauseExcess, maxPauseExcess) + min(lateness, maxCountedPause)
	default:
		m.pauseExcess = max(m.pauseExcess-(sample.Interval+lateness), 0)
	}
}

func (m *Meter) updateResponsiveLossRate(sample Sample) float64 {
	m.recentSentCount = responsiveDecay*m.recentSentCount +
		float64(sample.ResponsiveSentCount-m.previous.ResponsiveSentCount)
	m.recentRetransmittedCount = responsiveDecay*m.recentRetransmittedCount +
		float64(sample.ResponsiveRetransmittedCount-m.previous.ResponsiveRetransmittedCount)
	// While requests are stalled, so few segments count that one spurious retransmission would look like congestion.
	return m.recentRetransmittedCount / max(m.recentSentCount, minSegmentCount)
}

// getLossDelay returns half the time of the retransmissions that a message may need beyond
// the first. A client's timeouts allow for that one, and for twice the delay.
func getLossDelay(lossRate float64) time.Duration {
	retransmissionCount := math.Log(falseDetectionRate) / math.Log(min(lossRate, maxLossRate))
	return time.Duration(max(retransmissionCount-1, 0) * float64(retransmissionTimeout/2))
}
