package workload

import (
	"context"
	"sync"
	"sync/atomic"
)

const maxIdleWorkers = 64

// workerPool starts each task at once. It reuses goroutines because growing a new
// stack for every request costs more than recording it; see journal/load-generator.md.
type workerPool struct {
	sync.WaitGroup
	// tasks is unbuffered, so a send succeeds only if a worker is idle.
	tasks     chan func()
	idleCount atomic.Int64
}

// runTask never blocks. Idle workers end with ctx.
func (p *workerPool) runTask(ctx context.Context, task func()) {
	select {
	case p.tasks <- task:
	default:
		p.Go(func() {
			for ; task != nil; task = p.waitForTask(ctx) {
				task()
			}
		})
	}
}

// waitForTask returns nil if the worker should end.
func (p *workerPool) waitForTask(ctx context.Context) func() {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) > maxIdleWorkers {
		return nil
	}
	select {
	case task := <-p.tasks:
		return task
	case <-ctx.Done():
		return nil
	}
}
