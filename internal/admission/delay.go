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
)

// DelayMeter derives NodeLoad.Delay from the lateness of a timer and the host's TCP counters.
type DelayMeter struct {
	estimate                      peak.Estimate
	sampledAt                     time.Time
	sentCount, retransmittedCount uint64
}

// NewDelayMeter returns a meter for which one sample, such as a pause of the process, stays below delayStep.
func NewDelayMeter() *DelayMeter {
	return &DelayMeter{estimate: peak.Estimate{HalfLife: 4 * time.Second, MaxGrowth: delayStep / 2}}
}

// RecordSample takes the host's totals at now, which was due one interval after the previous call. It returns the delay.
func (m *DelayMeter) RecordSample(now time.Time, interval time.Duration, sentCount, retransmittedCount uint64) time.Duration {
	if m.sampledAt.IsZero() || sentCount < m.sentCount || retransmittedCount < m.retransmittedCount {
		m.sentCount, m.retransmittedCount = sentCount, retransmittedCount
	} else {
		m.estimate.RecordSample(now, now.Sub(m.sampledAt)-interval)
	}
	m.sampledAt = now
	if count := sentCount - m.sentCount; count >= minSegmentCount {
		m.estimate.RecordSample(now, getLossDelay(float64(retransmittedCount-m.retransmittedCount)/float64(count)))
		m.sentCount, m.retransmittedCount = sentCount, retransmittedCount
	}
	return m.estimate.Get(now)
}

// getLossDelay returns half the time of the retransmissions that a message may need beyond
// the first. A client's timeouts allow for that one, and for twice the delay.
func getLossDelay(lossRate float64) time.Duration {
	retransmissionCount := math.Log(falseDetectionRate) / math.Log(min(lossRate, maxLossRate))
	return time.Duration(max(retransmissionCount-1, 0) * float64(retransmissionTimeout/2))
}
