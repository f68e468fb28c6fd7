package admission

import (
	"time"

	"github.com/zorvanne/cutover/internal/base/hoststat"
)

// ReadSample returns a Sample with the current time and the host's counters.
func ReadSample(interval time.Duration) Sample {
	now := time.Now()
	// A host without these counters is judged by its timers and its queue alone.
	host, _ := hoststat.ReadCounters()
	return Sample{
		At: now, Interval: interval, SentCount: host.SentCount, RetransmittedCount: host.RetransmittedCount,
		BusyTime:   time.Duration(host.BusySeconds * float64(time.Second)),
		StolenTime: time.Duration(host.StolenSeconds * float64(time.Second)),
	}
}
