package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/pacing"
)

const (
	// maxRoundItemCount starts a new round early, which bounds a batched request's size.
	maxRoundItemCount = 8192
	// maxRoundDelay is how long a slow round holds up the next.
	maxRoundDelay = 25 * time.Millisecond
)

// batcher merges concurrent calls into rounds. A round starts after every call that
// it serves has joined, so its result is never older than the call.
type batcher[I, R any] struct {
	window  pacing.Window
	execute func(ctx context.Context, items []I) (R, error)
	// maxRounds bounds the rounds in flight.
	maxRounds int
	joined    chan struct{}

	mutex sync.Mutex
	// waiting holds the rounds that have not started. Callers bound it: each waits for its own.
	waiting []*round[I, R]
}

type round[I, R any] struct {
	// items and callerCount are guarded by batcher.mutex.
	items       []I
	callerCount int
	// done is closed once result and err are set.
	done   chan struct{}
	result R
	err    error
}

// newBatcher takes the pacing.Window.Quantum of the rounds.
func newBatcher[I, R any](
	quantum time.Duration, maxRounds int, execute func(context.Context, []I) (R, error),
) *batcher[I, R] {
	return &batcher[I, R]{
		window: pacing.Window{Quantum: quantum, MaxDelay: maxRoundDelay}, execute: execute, maxRounds: maxRounds,
		joined: make(chan struct{}, 1),
	}
}

// join adds items to the next round, and returns it with the index of the first of them.
func (b *batcher[I, R]) join(items ...I) (*round[I, R], int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.waiting) == 0 || len(b.waiting[len(b.waiting)-1].items)+len(items) > maxRoundItemCount {
		b.waiting = append(b.waiting, &round[I, R]{done: make(chan struct{})})
		wakeup.SendSignal(b.joined)
	}
	last := b.waiting[len(b.waiting)-1]
	last.callerCount++
	last.items = append(last.items, items...)
	return last, len(last.items) - len(items)
}

// leaveRound ends one caller's wait for r. A round without callers frees its items, and is not executed.
func (b *batcher[I, R]) leaveRound(r *round[I, R]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	r.callerCount--
	if r.callerCount == 0 {
		r.items = nil
	}
}

// run starts rounds as the window admits them.
func (b *batcher[I, R]) run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	timer := time.NewTimer(0)
	defer timer.Stop()
	// finished receives each round's duration, or 0 if it failed.
	finished := make(chan time.Duration, b.maxRounds)
	for inFlightCount, hasWork := 0, false; ; {
		select {
		case <-ctx.Done():
			return
		case <-b.joined:
			hasWork = true
		case <-timer.C:
		case duration := <-finished:
			inFlightCount--
			if duration > 0 {
				b.window.RecordDuration(duration)
			}
		}
		if !hasWork || inFlightCount == b.maxRounds {
			continue
		}
		if delay := b.window.RequestStart(time.Now(), inFlightCount); delay > 0 {
			timer.Reset(delay)
			continue
		}
		b.mutex.Lock()
		rounds := b.waiting
		b.waiting = nil
		// A call that fills a round by itself does not delay the ordinary ones.
		slices.SortStableFunc(rounds, func(x, y *round[I, R]) int {
			return len(x.items)/maxRoundItemCount - len(y.items)/maxRoundItemCount
		})
		b.mutex.Unlock()
		inFlightCount, hasWork = inFlightCount+1, false
		group.Go(func() { finished <- b.executeRounds(ctx, rounds) })
	}
}

// executeRounds returns the duration of the last of rounds, or 0 if that failed.
func (b *batcher[I, R]) executeRounds(ctx context.Context, rounds []*round[I, R]) (duration time.Duration) {
	for index, r := range rounds {
		rounds[index] = nil
		b.mutex.Lock()
		items, isAbandoned := r.items, r.callerCount == 0
		b.mutex.Unlock()
		if isAbandoned {
			continue
		}
		startedAt := time.Now()
		r.result, r.err = b.execute(ctx, items)
		duration = time.Since(startedAt)
		if r.err != nil {
			duration = 0
		}
		close(r.done)
	}
	return duration
}
