package store

import (
	"context"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/wakeup"
)

// maxRoundItemCount starts a new round early, which bounds a batched request's size.
const maxRoundItemCount = 8192

// batcher merges concurrent calls into rounds. A round starts after every call that
// it serves has joined, so its result is never older than the call.
type batcher[I, R any] struct {
	interval time.Duration
	execute  func(ctx context.Context, items []I) (R, error)
	// slots bounds the rounds in flight.
	slots  chan struct{}
	joined chan struct{}

	mutex sync.Mutex
	// waiting holds the rounds that have not started. Callers bound it: each waits for its own.
	waiting []*round[I, R]
}

type round[I, R any] struct {
	items []I
	// done is closed once result and err are set.
	done   chan struct{}
	result R
	err    error
}

func newBatcher[I, R any](interval time.Duration, maxRounds int, execute func(context.Context, []I) (R, error)) *batcher[I, R] {
	return &batcher[I, R]{interval: interval, execute: execute, slots: make(chan struct{}, maxRounds), joined: make(chan struct{}, 1)}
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
	last.items = append(last.items, items...)
	return last, len(last.items) - len(items)
}

// run starts rounds, at once when idle and otherwise one interval apart.
func (b *batcher[I, R]) run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-b.joined:
		}
		select {
		case <-ctx.Done():
			return
		case b.slots <- struct{}{}:
		}
		b.mutex.Lock()
		rounds := b.waiting
		b.waiting = nil
		b.mutex.Unlock()
		group.Go(func() {
			defer func() { <-b.slots }()
			for _, r := range rounds {
				r.result, r.err = b.execute(ctx, r.items)
				close(r.done)
			}
		})
		time.Sleep(b.interval)
	}
}
