package etcd

import (
	"context"
	"sync"
	"time"
)

const (
	// spareWorkerDelay is for how long a batch waits for a regular worker before it takes a spare one.
	spareWorkerDelay = 50 * time.Millisecond
	// spareWorkerCount suffices for executions of up to callTimeout.
	spareWorkerCount = int(callTimeout / spareWorkerDelay)
	// spareItemLimit is the number of items in progress from which no spare worker starts. Executions are then slow
	// for their size, and more of them would only slow each other.
	spareItemLimit = 2048
)

// Batcher merges concurrent calls into executions. A call's execution starts after the call does.
type Batcher[Item, Result any] struct {
	execute func([]Item) (Result, error)

	mutex sync.Mutex
	// next has not started, and is nil if no call waits for one.
	next            *batch[Item, Result]
	freeWorkerCount int
	freeSpareCount  int
	// executingCount is the number of items in the executions in progress.
	executingCount int
}

type batch[Item, Result any] struct {
	items []Item
	// done is closed once result and err are set.
	done   chan struct{}
	result Result
	err    error
}

// NewBatcher returns a Batcher with at most workerCount concurrent calls of execute, which must have a timeout.
func NewBatcher[Item, Result any](workerCount int, execute func([]Item) (Result, error)) *Batcher[Item, Result] {
	return &Batcher[Item, Result]{execute: execute, freeWorkerCount: workerCount}
}

// addSpareWorkers keeps a call from waiting for two slow executions. It precedes the first Submit, and returns b.
func (b *Batcher[Item, Result]) addSpareWorkers() *Batcher[Item, Result] {
	b.freeSpareCount = spareWorkerCount
	return b
}

// Submit returns the shared result of the execution that had items, and the index of the first of them in its input.
func (b *Batcher[Item, Result]) Submit(ctx context.Context, items ...Item) (result Result, index int, err error) {
	b.mutex.Lock()
	if b.next == nil {
		b.next = &batch[Item, Result]{done: make(chan struct{})}
		if b.freeWorkerCount > 0 {
			b.freeWorkerCount--
			go b.runWorker()
		} else if waiting := b.next; b.freeSpareCount > 0 {
			time.AfterFunc(spareWorkerDelay, func() { b.runSpareWorker(waiting) })
		}
	}
	joined, index := b.next, len(b.next.items)
	joined.items = append(joined.items, items...)
	b.mutex.Unlock()
	select {
	case <-joined.done:
		return joined.result, index, joined.err
	case <-ctx.Done():
		return result, 0, ctx.Err()
	}
}

func (b *Batcher[Item, Result]) runWorker() {
	for taken := b.takeBatch(); taken != nil; taken = b.takeBatch() {
		b.executeBatch(taken)
	}
}

// runSpareWorker executes waiting unless it has started.
func (b *Batcher[Item, Result]) runSpareWorker(waiting *batch[Item, Result]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next != waiting {
		return
	}
	if b.executingCount >= spareItemLimit {
		time.AfterFunc(spareWorkerDelay, func() { b.runSpareWorker(waiting) })
		return
	}
	b.next = nil
	b.executingCount += len(waiting.items)
	b.freeSpareCount--
	b.mutex.Unlock()
	b.executeBatch(waiting)
	b.mutex.Lock()
	b.freeSpareCount++
}

func (b *Batcher[Item, Result]) executeBatch(taken *batch[Item, Result]) {
	taken.result, taken.err = b.execute(taken.items)
	close(taken.done)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.executingCount -= len(taken.items)
}

// takeBatch frees the worker if it returns nil.
func (b *Batcher[Item, Result]) takeBatch() *batch[Item, Result] {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	taken := b.next
	b.next = nil
	if taken == nil {
		b.freeWorkerCount++
	} else {
		b.executingCount += len(taken.items)
	}
	return taken
}
