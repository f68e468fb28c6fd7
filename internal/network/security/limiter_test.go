package security

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlotGoesToStartedThenNewestHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &handshakeLimiter{}
		cancelled, cancel := context.WithCancel(t.Context())
		var order []int
		for index, slot := range []handshakeSlot{
			{ctx: t.Context()}, {ctx: t.Context(), isStarted: true}, {ctx: t.Context()},
			{ctx: t.Context(), isStarted: true}, {ctx: cancelled},
		} {
			go func() {
				slot.limiter = limiter
				defer slot.release()
				if slot.acquire() == nil {
					order = append(order, index)
				}
			}()
			synctest.Wait()
		}
		cancel()
		synctest.Wait()
		if len(order) > 0 {
			t.Fatal("a handshake ran without a slot")
		}
		limiter.release()
		synctest.Wait()
		if expected := []int{1, 3, 2, 0}; !slices.Equal(order, expected) || limiter.freeCount != 1 {
			t.Fatalf("the order is %v with %d free slots; expected %v with 1", order, limiter.freeCount, expected)
		}
	})
}

func TestHandshakesTakeAQuarterOfOneProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, startedAt := &handshakeLimiter{freeCount: 1, restFactor: 3}, time.Now()
		for range 101 {
			slot := handshakeSlot{ctx: t.Context(), limiter: limiter}
			if err := slot.acquire(); err != nil {
				t.Fatal(err)
			}
			time.Sleep(200 * time.Microsecond)
			slot.release()
		}
		if elapsed, expected := time.Since(startedAt), (4*100+1)*200*time.Microsecond; elapsed != expected {
			t.Fatalf("101 handshakes of 200 µs took %v, expected %v", elapsed, expected)
		}
	})
}
