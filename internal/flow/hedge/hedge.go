// Package hedge moves an idempotent call to another destination: a rare one when the first is slow,
// and a frequent one only when the first has failed.
package hedge

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// DefaultDelay is well above a normal round trip and well below an election timeout.
const DefaultDelay = 200 * time.Millisecond

const (
	// The retry delay separates attempts once every destination has failed. It doubles with each pass.
	minRetryDelay     = 20 * time.Millisecond
	maxRetryDoublings = 3
)

var errNoDestination = kv.NewError(kv.CodeUnavailable, "no destination is configured")

// getRetryDelay returns the wait after failureCount failures, which is at least destinationCount.
func getRetryDelay(failureCount, destinationCount int) time.Duration {
	return minRetryDelay << min(failureCount/destinationCount-1, maxRetryDoublings)
}

// Call tries the destinations in order, cyclically, until one succeeds, one returns
// an error other than kv.ErrUnavailable, or ctx ends. It returns that destination.
// A slow attempt keeps running while the next one starts after delay, which doubles
// each time. The remaining attempts are cancelled on return.
func Call[D, R any](
	ctx context.Context, destinations []D, delay time.Duration, attempt func(context.Context, D) (R, error),
) (R, D, error) {
	type outcome struct {
		index int
		reply R
		err   error
	}
	var noReply R
	var noDestination D
	if len(destinations) == 0 {
		return noReply, noDestination, errNoDestination
	}
	attemptContext, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, len(destinations))
	running := make([]bool, len(destinations))
	next, failureCount := 0, 0
	startAttempt := func() {
		for range destinations {
			index := next
			next = (next + 1) % len(destinations)
			if !running[index] {
				running[index] = true
				go func() {
					reply, err := attempt(attemptContext, destinations[index])
					outcomes <- outcome{index, reply, err}
				}()
				return
			}
		}
	}

	startAttempt()
	timer := time.NewTimer(delay)
	defer timer.Stop()
	var lastErr error
	retrying := false
	for {
		select {
		case <-ctx.Done():
			if lastErr != nil {
				return noReply, noDestination, fmt.Errorf("%w (last attempt: %s)", ctx.Err(), lastErr.Error())
			}
			return noReply, noDestination, ctx.Err()
		case <-timer.C:
			if !retrying {
				delay *= 2
			}
			startAttempt()
			retrying = false
			timer.Reset(delay)
		case result := <-outcomes:
			if !errors.Is(result.err, kv.ErrUnavailable) {
				return result.reply, destinations[result.index], result.err
			}
			running[result.index], lastErr = false, result.err
			failureCount++
			if failureCount < len(destinations) {
				startAttempt()
			} else {
				retrying = true
				timer.Reset(getRetryDelay(failureCount, len(destinations)))
			}
		}
	}
}
