package proxy

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

const (
	// Each drainInterval, drainBatchSize clients are told to leave. Each costs another gateway
	// a handshake, and a node the attachment of its watches.
	drainInterval  = 10 * time.Millisecond
	drainBatchSize = 25
	// leaveTimeout is how long a client has to open its sessions elsewhere.
	leaveTimeout = 5 * time.Second
)

// Drain refuses new clients, closes the standby connections, and tells 2,500 of the others a second to leave. It
// carries the sessions of each for 5 s more, and then closes its connection. It returns when no client is left, or when
// ctx ends.
func (p *Proxy) Drain(ctx context.Context) {
	p.mutex.Lock()
	p.isDraining = true
	p.mutex.Unlock()
	p.evictStandbys()
	clients := p.listClients()
	// The clients before toldCount have been told, at toldAt, and those before closedCount closed.
	toldAt, toldCount, closedCount := make([]time.Time, len(clients)), 0, 0
	for p.countClients() > 0 {
		now := time.Now()
		for end := min(toldCount+drainBatchSize, len(clients)); toldCount < end; toldCount++ {
			toldAt[toldCount] = now
			clients[toldCount].isLeaving.Store(true)
			clients[toldCount].scheduleFlush(false)
		}
		for ; closedCount < toldCount && now.Sub(toldAt[closedCount]) >= leaveTimeout; closedCount++ {
			clients[closedCount].connection.Close()
		}
		if !wakeup.Sleep(ctx, drainInterval) {
			return
		}
	}
}
