package mux

import (
	"sync"
	"time"
)

const (
	// A connection with more than maxUnpacedSessionCount sessions starts at most one write in each
	// writeInterval. A gateway with as many clients reads them at that interval too. See journal/gateway-batches.md.
	maxUnpacedSessionCount = 256
	writeInterval          = time.Millisecond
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

// TakeTurn follows Outbox.QueueMessage. It returns true if the caller must flush, and false if a timer will.
func (p *WritePacer) TakeTurn(sessionCount int) bool {
	if sessionCount <= maxUnpacedSessionCount {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isWaiting {
		return false
	}
	now := time.Now()
	wait := writeInterval - now.Sub(p.flushedAt)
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
