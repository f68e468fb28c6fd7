package disk

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// pacer runs one background operation at a time, at the rate that its controller allows.
type pacer struct {
	// token has capacity 1, and is full while an operation waits for its start time or runs.
	token  chan struct{}
	origin time.Time
	// suspensionCount counts the callers of SuspendPacing that have not resumed it.
	suspensionCount atomic.Int32

	mutex      sync.Mutex
	controller rateController
}

func newPacer() *pacer {
	return &pacer{token: make(chan struct{}, 1), origin: time.Now(), controller: newRateController()}
}

// acquireToken waits until an operation may start, and holds the token during getCostBytes. On success the caller
// calls releaseToken.
func (p *pacer) acquireToken(ctx context.Context, getCostBytes func() int) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case p.token <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	costBytes := getCostBytes()
	if p.suspensionCount.Load() > 0 {
		return nil
	}
	p.mutex.Lock()
	delay := p.controller.reserveBytes(time.Since(p.origin), costBytes)
	p.mutex.Unlock()
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		p.releaseToken()
		return ctx.Err()
	}
}

// SuspendPacing lets chunks be written at the device's full rate, until resume is called. It is for a node that has no
// writes to protect.
func (s *Store) SuspendPacing() (resume func()) {
	s.pacer.suspensionCount.Add(1)
	return func() { s.pacer.suspensionCount.Add(-1) }
}

func (p *pacer) releaseToken() { <-p.token }

func (p *pacer) observeLogSync(start time.Time, byteCount int) {
	end := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.controller.observeLogSync(end.Sub(p.origin), end.Sub(start), byteCount)
}

func (p *pacer) observeChunkWrite(start time.Time, byteCount int) {
	end := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.controller.observeChunkWrite(end.Sub(p.origin), end.Sub(start), byteCount)
}
