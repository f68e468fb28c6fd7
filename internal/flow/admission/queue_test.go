package admission

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func TestCancelledAndFinishedRequestsLeaveNothingBehind(t *testing.T) {
	q := NewQueue()
	ctx, stop := context.WithCancel(t.Context())
	var runner, callers sync.WaitGroup
	runner.Go(func() { q.Run(ctx) })
	for index := range 2000 {
		callers.Go(func() {
			callContext := ctx
			if index%2 == 0 {
				var cancel context.CancelFunc
				callContext, cancel = context.WithTimeout(ctx, rand.N(time.Millisecond))
				defer cancel()
			}
			permit, err := q.Acquire(callContext, "group", Class(index%int(writeReply)), index*100)
			if err == nil {
				q.Release(permit, index*100)
			} else if index%2 == 1 || !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, kv.ErrOverloaded) {
				t.Errorf("Acquire %d returned %v", index, err)
			}
		})
	}
	callers.Wait()
	permit, err := q.Acquire(ctx, "group", Write, 0)
	if err != nil {
		t.Fatal(err)
	}
	stop()
	runner.Wait()
	// This reply has no token, and must not wait for one.
	q.Release(permit, 1<<30)
	if load := q.GetLoad("group"); load.CountRequests() != 0 || q.scheduler.usedSlots != [classCount]Cost{} {
		t.Errorf("the load is %+v and the slots are %v without a request", load, q.scheduler.usedSlots)
	}
}

func TestTokensAreRefilledInEachPassOfALongRunQueue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const busyCount, refillCount = 20, 4
	queue := NewQueue()
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	goroutines.Go(func() { queue.Run(ctx) })
	var sliceCount atomic.Int64
	for range busyCount {
		goroutines.Go(func() {
			for ; ctx.Err() == nil; runtime.Gosched() {
				sliceCount.Add(1)
				for startedAt := time.Now(); time.Since(startedAt) < time.Millisecond; {
					continue
				}
			}
		})
	}
	// A request takes two tokens, and the first ones need no refill.
	for range (1 + refillCount) * tokensPerProcessor / 2 {
		permit, err := queue.Acquire(ctx, "group", Read, 0)
		if err != nil {
			t.Fatal(err)
		}
		queue.Release(permit, 0)
	}
	if passCount := sliceCount.Load() / busyCount; passCount > 2*refillCount {
		t.Errorf("%d refills took %d passes of the run queue, expected at most two each", refillCount, passCount)
	}
}
