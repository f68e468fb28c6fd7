package security

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func getNoLag() time.Duration { return 0 }

func TestSlotGoesToStartedThenOldestHandshakes(t *testing.T) {
	requireSlotOrder(t, maxOrderedWait, []int{1, 3, 0, 2})
}

func TestSlotGoesToStartedThenNewestHandshakesInALongQueue(t *testing.T) {
	requireSlotOrder(t, maxOrderedWait+time.Millisecond, []int{1, 3, 2, 0})
}

func requireSlotOrder(t *testing.T, waitDuration time.Duration, expected []int) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newListenerLimiter(spareProcessorsPerSlot, getNoLag)
		limiter.heldCount = 1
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
		time.Sleep(waitDuration)
		synctest.Wait()
		if len(order) > 0 {
			t.Fatal("a handshake ran without a slot")
		}
		limiter.release()
		synctest.Wait()
		if !slices.Equal(order, expected) || limiter.heldCount != 0 {
			t.Fatalf("the order is %v with %d held slots; expected %v with 0", order, limiter.heldCount, expected)
		}
	})
}

func TestHandshakesTakeAQuarterOfOneProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, startedAt := &handshakeLimiter{getShare: func() float64 { return 0.25 }}, time.Now()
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

func TestListenerHalvesItsSlotsWhileTheProcessIsBehindItsInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inputLag time.Duration
		limiter := newListenerLimiter(8, func() time.Duration { return inputLag })
		for range 16 {
			go func() { _ = limiter.acquire(t.Context(), false) }()
		}
		synctest.Wait()
		heldCounts := []int{limiter.heldCount}
		for _, inputLag = range []time.Duration{time.Millisecond, time.Millisecond, time.Millisecond, 0} {
			limiter.release()
			heldCounts = append(heldCounts, limiter.heldCount)
		}
		if expected := []int{4, 3, 2, 2, 4}; !slices.Equal(heldCounts, expected) {
			t.Fatalf("the counts of held slots are %v, expected %v", heldCounts, expected)
		}
	})
}
