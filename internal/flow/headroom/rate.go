package headroom

import "time"

// rateSecondCount is the period over which a RateMeter averages.
const rateSecondCount = 30

// RateMeter measures the growth of a counter. The zero value is ready to use.
type RateMeter struct {
	// samples has at most one element for each second.
	samples []rateSample
}

type rateSample struct {
	at    time.Time
	total int64
}

// RecordTotal returns the counter's mean growth in a second, or 0 in the first second after it began or fell.
func (m *RateMeter) RecordTotal(now time.Time, total int64) int64 {
	switch last := len(m.samples) - 1; {
	case last < 0 || total < m.samples[last].total:
		m.samples = []rateSample{{now, total}}
	case now.Sub(m.samples[last].at) >= time.Second:
		m.samples = append(m.samples[max(0, len(m.samples)-rateSecondCount):], rateSample{now, total})
	}
	if len(m.samples) == 1 {
		return 0
	}
	return int64(float64(total-m.samples[0].total) / now.Sub(m.samples[0].at).Seconds())
}
