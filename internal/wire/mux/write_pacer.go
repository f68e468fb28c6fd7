package mux

import (
	"sync"
	"time"
)

const (
	// A connection with more than maxUnpacedSessionCount sessions starts at most one write in each
	// minWriteInterval. A gateway with as many clients reads them at that interval too. See journal/gateway-batches.md.
	maxUnpacedSessionCount = 256
	minWriteInterval       = time.Millisecond
	// writeSpacing is the share of the interval that each gateway adds, so that a node's packets do not grow with
	// their number.
	writeSpacing = 125 * time.Microsecond
)

// WritePacer bounds the packets that one end of a multiplexed connection sends. A message after a pause does not wait.
type WritePacer struct {
	Outbox *Outbox

	mutex     sync.Mutex
	flushedAt time.Time
	// timer is nil before the first wait. It runs while isWaiting is true.
	timer     *time.Timer
	isWaiting bool
}

// TakeToken follows Outbox.QueueMessage. It returns true if the caller must flush, and false if a timer will.
// sessionCount is that of the connection, and gatewayCount that of the site.
func (p *WritePacer) TakeToken(sessionCount, gatewayCount int) bool {
	if sessionCount <= maxUnpacedSessionCount {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isWaiting {
		return false
	}
	now := time.Now()
	wait := max(minWriteInterval, time.Duration(gatewayCount)*writeSpacing) - now.Sub(p.flushedAt)
	switch {
	case wait <= 0:
		p.flushedAt = now
		return true
	case p.timer == nil:
		p.timer = time.AfterFunc(wait, p.handleTimer)
	default:
		p.timer.Reset(wait)
	}
	p.isWaiting = true
	return false
}

func (p *WritePacer) handleTimer() {
	p.mutex.Lock()
	p.isWaiting, p.flushedAt = false, time.Now()
	p.mutex.Unlock()
	p.Outbox.Flush()
}
