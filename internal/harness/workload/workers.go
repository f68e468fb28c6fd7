package workload

import (
	"sync"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

// maxIdleWorkers covers the requests that a shard has in flight during a short stall.
const maxIdleWorkers = 1024

// workerPool starts each task at once. It reuses goroutines because growing a new
// stack for every request costs more than recording it; see journal/load-generator.md.
type workerPool struct {
	// WaitGroup counts the tasks, and no idle worker.
	sync.WaitGroup
	pool wakeup.Pool
}

// runTask never blocks.
func (p *workerPool) runTask(task func()) {
	p.Add(1)
	p.pool.StartTask(wakeup.TaskFunc(func() {
		defer p.Done()
		task()
	}))
}
