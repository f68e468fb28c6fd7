package client

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestPacerAdmitsOneBatchForEachRefillWhileEnabled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 2 * maxPacedCallCount
		var refills []func()
		pacer := newCallPacer(func(refill func()) { refills = append(refills, refill) })
		// With a cancelled context, only a free permit is acquired.
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		requireAdmittedCount := func(description string, expected int) {
			t.Helper()
			admittedCount := 0
			for range callCount {
				if pacer.acquirePermit(ctx) == nil {
					admittedCount++
				}
			}
			if admittedCount != expected {
				t.Fatalf("admitted %d calls %s, expected %d", admittedCount, description, expected)
			}
		}
		requireAdmittedCount("while disabled", callCount)
		pacer.enablePacing(time.Now())
		requireAdmittedCount("without a refill", maxPacedCallCount)
		for index := range 10 {
			refills[index]()
			requireAdmittedCount("after a refill", pacedBatchSize)
		}
		time.Sleep(pacingDuration + 1)
		requireAdmittedCount("after pacingDuration", callCount)
	})
}

func TestWindowAdmitsInArrivalOrderAndSkipsACancelledCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var window callWindow
		for window.TryAcquire() {
			window.HandleWait(time.Minute)
		}
		cancelledContext, cancel := context.WithCancel(t.Context())
		var results []chan error
		for _, ctx := range []context.Context{t.Context(), cancelledContext, t.Context()} {
			result := make(chan error, 1)
			results = append(results, result)
			go func() {
				mutex.Lock()
				defer mutex.Unlock()
				result <- window.acquireSlot(ctx, &mutex)
			}()
			synctest.Wait()
		}
		cancel()
		if err := <-results[1]; !errors.Is(err, context.Canceled) {
			t.Fatalf("the cancelled call returned %v", err)
		}
		for _, index := range []int{0, 2} {
			if synctest.Wait(); len(results[index]) != 0 {
				t.Fatalf("call %d was admitted to a full window", index)
			}
			mutex.Lock()
			window.releaseSlot()
			mutex.Unlock()
			if err := <-results[index]; err != nil {
				t.Fatalf("call %d returned %v", index, err)
			}
		}
	})
}
