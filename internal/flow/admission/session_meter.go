package admission

import (
	"sync"
	"time"
)

// arrivalWindow is half of the longest round trip with which a session's credit grows while its node answers at once.
const arrivalWindow = 2 * targetQueueDelay

// SessionDemand describes one session's requests of one Kind.
type SessionDemand struct {
	// RequestCount counts those on the node, and ArrivalCount those that have arrived in a recent arrivalWindow.
	RequestCount, ArrivalCount int64
}

// SessionLoad is indexed by Kind.
type SessionLoad [KindCount]SessionDemand

// SessionMeter measures a SessionLoad. The zero value is ready to use, and is safe for concurrent use.
type SessionMeter struct {
	mutex sync.Mutex
	// current has the arrivals since windowStart, and previousCounts those of the window before.
	current        SessionLoad
	previousCounts [KindCount]int64
	windowStart    time.Time
}

// BeginRequest records a request that arrived at arrivedAt. EndRequest must follow.
func (m *SessionMeter) BeginRequest(kind Kind, arrivedAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceWindow(arrivedAt)
	m.current[kind].RequestCount++
	m.current[kind].ArrivalCount++
}

// EndRequest follows the GetLoad for the request's reply.
func (m *SessionMeter) EndRequest(kind Kind) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.current[kind].RequestCount--
}

// GetLoad returns the load at now.
func (m *SessionMeter) GetLoad(now time.Time) SessionLoad {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceWindow(now)
	load := m.current
	for kind := range load {
		load[kind].ArrivalCount = max(load[kind].ArrivalCount, m.previousCounts[kind])
	}
	return load
}

func (m *SessionMeter) advanceWindow(now time.Time) {
	age := now.Sub(m.windowStart)
	if age < arrivalWindow {
		return
	}
	m.windowStart = now
	for kind := range m.current {
		m.previousCounts[kind], m.current[kind].ArrivalCount = m.current[kind].ArrivalCount, 0
	}
	if age >= 2*arrivalWindow {
		clear(m.previousCounts[:])
	}
}
