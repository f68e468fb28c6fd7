package wakeup

import (
	"context"
	"errors"
	"io"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func newSignal() *Signal {
	signal := new(Signal)
	signal.Initialize()
	return signal
}

func TestParkConsumesPendingSendsAndResumesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var resumeCount atomic.Int64
		signal, resume := newSignal(), func() { resumeCount.Add(1) }
		signal.Send()
		signal.Send()
		if first, second := signal.Park(resume), signal.Park(resume); first || !second {
			t.Fatalf("after two Sends, Park returned %t and %t; expected false and true", first, second)
		}
		for expectedPendingCount := range 2 {
			signal.Send()
			synctest.Wait()
			if pendingCount := len(signal.GetChannel()); resumeCount.Load() != 1 ||
				pendingCount != expectedPendingCount {
				t.Fatalf("resumeCount is %d and pendingCount is %d; expected 1 and %d", resumeCount.Load(),
					pendingCount, expectedPendingCount)
			}
		}
	})
}

func TestSendDuringPollCausesAnotherPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signal, pollCount := newSignal(), 0
		poll := func() (*int, error) {
			pollCount++
			if pollCount%2 == 0 {
				return nil, io.EOF
			}
			signal.Send()
			return nil, nil
		}
		if _, err := PollOrPark(signal, poll, func() { t.Error("resume was called") }); !errors.Is(err, io.EOF) {
			t.Fatalf("PollOrPark returned %v; expected EOF", err)
		}
		if _, err := PollOrWait(t.Context(), signal, poll); !errors.Is(err, io.EOF) {
			t.Fatalf("PollOrWait returned %v; expected EOF", err)
		}
	})
}

func TestPollOrWaitEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := PollOrWait(ctx, newSignal(), func() (*int, error) {
			return nil, nil
		}); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("PollOrWait returned %v; expected DeadlineExceeded", err)
		}
	})
}

// Each Send races with the Park that follows the previous value.
func TestConcurrentSendAndParkLoseNoWakeUp(t *testing.T) {
	var producedCount, acknowledgedCount atomic.Int64
	// consumedCount is not atomic, so the race detector reports two concurrent consumers.
	var consumedCount int64
	signal := newSignal()
	var resume func()
	resume = func() {
		_, _ = PollOrPark(signal, func() (*int64, error) {
			consumedCount = producedCount.Load()
			acknowledgedCount.Store(consumedCount)
			if consumedCount%2 == 1 {
				// The next Send can then precede Park, also on one core.
				runtime.Gosched()
			}
			return nil, nil
		}, resume)
	}
	resume()
	for range 20_000 {
		count := producedCount.Add(1)
		signal.Send()
		for deadline := time.Now().Add(time.Minute); acknowledgedCount.Load() != count; runtime.Gosched() {
			if time.Now().After(deadline) {
				t.Fatalf("no poll followed Send %d", count)
			}
		}
	}
}
