package store

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// gatewaySlowness lets each gateway tell its own fault from an overload of all gateways. The zero value is ready to
// use.
type gatewaySlowness struct {
	mutex   sync.Mutex
	reports map[*session]time.Duration
}

func (g *gatewaySlowness) recordReport(monitor *session, slowness time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.reports == nil {
		g.reports = map[*session]time.Duration{}
	}
	g.reports[monitor] = slowness
}

func (g *gatewaySlowness) removeReport(monitor *session) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.reports, monitor)
}

// getMedian returns the lower of two middle values, so that one of two gateways can be slower than it.
func (g *gatewaySlowness) getMedian() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.reports) == 0 {
		return 0
	}
	return slices.Sorted(maps.Values(g.reports))[(len(g.reports)-1)/2]
}
