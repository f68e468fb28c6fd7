package admission

import (
	"math"
	"time"

	"github.com/zorvanne/cutover/internal/peak"
)

const (
	// retransmissionTimeout is Linux's minimum.
	retransmissionTimeout = 200 * time.Millisecond
	// falseDetectionRate is the share of messages that may take longer than a client waits.
	falseDetectionRate = 1e-5
	// minSegmentCount makes a sample of the loss rate meaningful, and maxLossRate keeps the delay finite.
	minSegmentCount = 1000
	maxLossRate     = 0.5

	// NodeLoad.LeavingShare rises and falls by these amounts a second. Leaving is urgent, and returning is not.
	leavingRate   = 0.4
	returningRate = 0.01
)

// Sample is what a node observes at one time.
type Sample struct {
	At time.Time
	// Interval is the time from the previous sample until this one was due.
	Interval time.Duration
	// SentCount and RetransmittedCount are the host's totals of TCP segments.
	SentCount, RetransmittedCount uint64
	// QueueDelay is the wait of a group that is within its share. It shows a lack of CPU, since admission keeps timers on time.
	QueueDelay time.Duration
	// MedianDelay is the median NodeLoad.Delay of the cluster.
	MedianDelay time.Duration
}

// Meter derives a NodeLoad from the lateness of a timer, the host's TCP counters and the admission queue.
type Meter struct {
	// machineEstimate leaves out the queue.
	estimate, machineEstimate peak.Estimate
	sampledAt                 time.Time
	// counted is the sample at which the current count of segments began.
	counted      Sample
	leavingShare float64
}

// NewMeter returns a Meter for which one sample, such as a pause of the process, stays below delayStep.
func NewMeter() *Meter {
	estimate := peak.Estimate{HalfLife: 4 * time.Second, MaxGrowth: delayStep / 2}
	return &Meter{estimate: estimate, machineEstimate: estimate}
}

// RecordSample returns the load after sample, without ActiveSessionCount.
func (m *Meter) RecordSample(sample Sample) NodeLoad {
	if m.sampledAt.IsZero() || sample.SentCount < m.counted.SentCount || sample.RetransmittedCount < m.counted.RetransmittedCount {
		m.sampledAt, m.counted = sample.At, sample
	}
	current := sample.At.Sub(m.sampledAt) - sample.Interval
	if count := sample.SentCount - m.counted.SentCount; count >= minSegmentCount {
		current = max(current, getLossDelay(float64(sample.RetransmittedCount-m.counted.RetransmittedCount)/float64(count)))
		m.counted = sample
	}
	m.sampledAt = sample.At
	m.machineEstimate.RecordSample(sample.At, current)
	// Credits hold a queue near targetQueueDelay, which must count as slow.
	current = max(current, 2*sample.QueueDelay)
	m.estimate.RecordSample(sample.At, current)
	delay := m.estimate.Get(sample.At)
	// The estimate outlasts its cause, so clients leave only while the samples are high too.
	rate := -returningRate
	if min(current, delay) > 2*sample.MedianDelay+delayStep {
		rate = leavingRate
	}
	m.leavingShare = min(max(m.leavingShare+rate*sample.Interval.Seconds(), 0), 1)
	return NodeLoad{Delay: delay, MachineDelay: m.machineEstimate.Get(sample.At), LeavingShare: m.leavingShare}
}

// getLossDelay returns half the time of the retransmissions that a message may need beyond
// the first. A client's timeouts allow for that one, and for twice the delay.
func getLossDelay(lossRate float64) time.Duration {
	retransmissionCount := math.Log(falseDetectionRate) / math.Log(min(lossRate, maxLossRate))
	return time.Duration(max(retransmissionCount-1, 0) * float64(retransmissionTimeout/2))
}
