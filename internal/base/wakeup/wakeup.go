// Package wakeup holds the timed waits that end with a context, and the signal that wakes a goroutine without blocking.
package wakeup

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx ends. It returns false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return WaitForSignal(ctx, nil, duration) == nil && ctx.Err() == nil
}

// WaitForSignal waits until it receives from signal or timeout has passed. It fails only if ctx ends.
func WaitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) error {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-signal:
	case <-timer.C:
	}
	return nil
}

// WithCancelChannel is context.WithCancel, except that closing cancelled, which may be nil, also cancels the result.
func WithCancelChannel(parent context.Context, cancelled <-chan struct{}) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		select {
		case <-cancelled:
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// SendSignal sends on signal, which has capacity 1, unless an earlier send is still pending.
func SendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// RunEvery calls task at each interval until ctx ends.
func RunEvery(ctx context.Context, interval time.Duration, task func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			task()
		}
	}
}
