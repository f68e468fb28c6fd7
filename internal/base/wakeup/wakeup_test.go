package wakeup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithItsDurationOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		for _, test := range []struct {
			duration, expectedEnd time.Duration
			expected              bool
		}{
			{2 * time.Second, 2 * time.Second, true}, {2 * time.Second, 3 * time.Second, false},
			{0, 3 * time.Second, false},
		} {
			if actual := Sleep(ctx, test.duration); actual != test.expected || time.Since(start) != test.expectedEnd {
				t.Errorf("Sleep(%v) returned %t at %v, expected %t at %v", test.duration, actual, time.Since(start),
					test.expected, test.expectedEnd)
			}
		}
	})
}

func TestPendingSignalsEndOneWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, signal := time.Now(), make(chan struct{}, 1)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		SendSignal(signal)
		SendSignal(signal)
		for _, expected := range []struct {
			end time.Duration
			err error
		}{{0, nil}, {2 * time.Second, nil}, {3 * time.Second, context.DeadlineExceeded}} {
			if err := WaitForSignal(ctx, signal, 2*time.Second); !errors.Is(err, expected.err) ||
				time.Since(start) != expected.end {
				t.Errorf("WaitForSignal returned %v at %v, expected %v at %v", err, time.Since(start), expected.err,
					expected.end)
			}
		}
	})
}

func TestRunEveryCallsItsTaskAfterEachInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3500*time.Millisecond)
		defer cancel()
		callCount := 0
		RunEvery(ctx, time.Second, func() { callCount++ })
		if callCount != 3 {
			t.Errorf("the task ran %d times, expected 3", callCount)
		}
	})
}

func TestClosingTheChannelCancelsTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cancelled := make(chan struct{})
		ctx, cancel := WithCancelChannel(t.Context(), cancelled)
		defer cancel()
		synctest.Wait()
		if ctx.Err() != nil {
			t.Fatalf("the context ended with %v before the channel was closed", ctx.Err())
		}
		close(cancelled)
		synctest.Wait()
		if ctx.Err() == nil {
			t.Fatal("the context has not ended after the channel was closed")
		}
	})
}
