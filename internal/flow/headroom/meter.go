// Package headroom sets the pace of background work from the latency of clients' writes.
//
// Each node has a Meter and reports its Reading. Whoever runs background work turns the readings into
// a Share of that work's full rate. The package has no I/O and no clock; see journal/background-work.md.
package headroom

import (
	"slices"
	"time"
)

const (
	// SampleInterval is the time that one Sample covers.
	SampleInterval = 20 * time.Millisecond
	// The current latency is the mean of recentSampleCount samples.
	recentSampleCount = 10
	// A peak of that mean decays by 1/peakDecayDivisor in each sample, to half in a second. A site near its
	// capacity alternates between stalls and normal latency, and the normal moments are not headroom.
	peakDecayDivisor = 72
	// The sustained latency is the median of the last sustainedSecondCount seconds, which one election does not raise.
	sustainedSecondCount = 9
	// The baseline is the lowest mean of any second among the last baselineSecondCount.
	baselineSecondCount = 60
	// A queue's latency doubles when half of its spare capacity is used, so background work may take that half.
	limitFactor = 2
	// limitSlack keeps the jitter of timers from counting as load.
	limitSlack = time.Millisecond
)

// Sample describes the writes that ended in one SampleInterval.
type Sample struct {
	Total time.Duration
	Count int
}

func (s Sample) add(other Sample) Sample { return Sample{s.Total + other.Total, s.Count + other.Count} }

func (s Sample) getMean() time.Duration { return s.Total / time.Duration(max(s.Count, 1)) }

// Reading is the load of one node or cluster. The zero value means that it has no writes to protect.
type Reading struct {
	// Latency is the mean duration of the writes of the last 200 ms, or what remains of a higher one before.
	Latency time.Duration `field:"1" json:"latency_ns"`
	// Limit is the Latency up to which background work runs at its full rate.
	Limit time.Duration `field:"2" json:"limit_ns"`
	// Sustained is the median of the mean latencies of the last seconds.
	Sustained time.Duration `field:"3" json:"sustained_ns"`
}

// Meter compares a node's write latency with its own baseline. The zero value has no baseline yet.
type Meter struct {
	sampleCount int
	latency     time.Duration
	recent      [recentSampleCount]Sample
	seconds     [baselineSecondCount]Sample
}

const samplesPerSecond = int(time.Second / SampleInterval)

// RecordSample must be called once in each SampleInterval, and returns the current load.
// oldestWait is the age of the oldest write in progress, which is the latency of a node that completes none.
func (m *Meter) RecordSample(sample Sample, oldestWait time.Duration) Reading {
	second := &m.seconds[m.getSecondIndex()]
	*second = second.add(sample)
	m.recent[m.sampleCount%recentSampleCount] = sample
	m.sampleCount++
	if m.sampleCount%samplesPerSecond == 0 {
		m.seconds[m.getSecondIndex()] = Sample{}
	}
	var recent Sample
	for _, sample := range m.recent {
		recent = recent.add(sample)
	}
	latency := recent.getMean()
	if recent.Count == 0 {
		latency = oldestWait
	}
	m.latency = max(latency, m.latency-m.latency/peakDecayDivisor)
	if baseline := m.getBaseline(); baseline > 0 {
		return Reading{Latency: m.latency, Limit: limitFactor*baseline + limitSlack, Sustained: m.getSustained()}
	}
	return Reading{}
}

func (m *Meter) getSecondIndex() int { return m.sampleCount / samplesPerSecond % baselineSecondCount }

func (m *Meter) getSustained() time.Duration {
	var means [sustainedSecondCount]time.Duration
	for age := range means {
		means[age] = m.seconds[(m.getSecondIndex()+baselineSecondCount-1-age)%baselineSecondCount].getMean()
	}
	slices.Sort(means[:])
	return means[len(means)/2]
}

// getBaseline returns 0 if no write has ended within baselineSecondCount. It ignores
// the seconds with under half of the usual writes, whose latency the usual load would not have.
func (m *Meter) getBaseline() (baseline time.Duration) {
	writeCount, busySecondCount := 0, 0
	for _, second := range m.seconds {
		writeCount, busySecondCount = writeCount+second.Count, busySecondCount+min(second.Count, 1)
	}
	for _, second := range m.seconds {
		if mean := second.getMean(); mean > 0 && 2*second.Count*busySecondCount >= writeCount &&
			(baseline == 0 || mean < baseline) {
			baseline = mean
		}
	}
	return baseline
}
