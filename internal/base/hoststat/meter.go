package hoststat

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// meterWindow is the shortest time over which a CPUMeter averages.
const meterWindow = 5 * time.Second

// CPUMeter measures the CPU use of this process. It has no goroutine: each window ends at a call.
type CPUMeter struct {
	mutex       sync.Mutex
	windowStart time.Time
	usedAtStart time.Duration
	millicores  int64
}

// GetMillicores returns the mean use in the last complete window, in thousandths of a core, or 0 in the first.
func (m *CPUMeter) GetMillicores() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if elapsed := now.Sub(m.windowStart); elapsed >= meterWindow {
		used := readCPUClock(unix.CLOCK_PROCESS_CPUTIME_ID)
		if !m.windowStart.IsZero() {
			m.millicores = (used - m.usedAtStart).Microseconds() / elapsed.Milliseconds()
		}
		m.windowStart, m.usedAtStart = now, used
	}
	return m.millicores
}
