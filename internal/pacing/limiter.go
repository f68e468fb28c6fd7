// Package pacing admits deferrable work as CPU allows. See journal/overload.md.
package pacing

import (
	"context"
	"runtime"
	"time"
)

// Limiter admits deferrable work as fast as the process has CPU to spare. Each caller in turn waits
// behind the goroutines that are already runnable, so the work cannot lengthen their queue by much.
type Limiter struct {
	minRate float64
	turn    chan struct{}
	// credit is the number of callers that need not wait. The holder of turn owns it.
	credit float64
}

// NewLimiter returns a Limiter that admits at least minRate callers a second, however busy the process is.
func NewLimiter(minRate float64) *Limiter {
	return &Limiter{minRate: minRate, turn: make(chan struct{}, 1)}
}

// Wait returns nil once the caller is admitted, in order of arrival, or the error of ctx.
func (l *Limiter) Wait(ctx context.Context) error {
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if l.credit >= 1 {
		l.credit--
		return nil
	}
	startedAt := time.Now()
	runtime.Gosched()
	l.credit += min(time.Since(startedAt), time.Second).Seconds() * l.minRate
	return ctx.Err()
}
