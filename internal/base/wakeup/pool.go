package wakeup

import (
	"runtime"
	"sync"

	"github.com/zorvanne/cutover/internal/base/fifo"
)

// Task is work for a Pool.
type Task interface{ RunTask() }

// TaskFunc is a function as a Task.
type TaskFunc func()

// RunTask calls f.
func (f TaskFunc) RunTask() { f() }

// Pool runs tasks concurrently, as the go statement does, but a task that does not block costs no goroutine switch:
// its worker goes on to the next one. While tasks are queued, an idle worker is runnable. It takes over if the
// others block, and joins them if a processor is idle. See journal/run-to-completion.md.
//
// The zero value is ready for use. Callers bound the number of their queued tasks.
type Pool struct {
	// MaxIdleCount bounds the workers that wait for a task, with their stacks already grown. With 0, Close is optional.
	MaxIdleCount int
	// MaxBurstCount, if positive, is the number of tasks of StartTask after which the next waits behind the runnable
	// goroutines. The scheduler runs a woken worker first, so a stream of tasks that block would otherwise starve
	// those.
	MaxBurstCount int

	workers sync.WaitGroup

	mutex          sync.Mutex
	urgent, normal fifo.Queue[Task]
	// hasIdleWorker is true while a worker has been woken and has not yet looked at the queues.
	hasIdleWorker bool
	// burstCount counts the tasks that have left normal since the last yield. None leaves it while isYielding is true.
	burstCount int
	isYielding bool
	// idle is a stack, because the most recently idle worker has the best chance of being in the CPU's cache.
	idle     []chan struct{}
	isClosed bool
}

// SetMaxIdleCount sets MaxIdleCount while p is in use.
func (p *Pool) SetMaxIdleCount(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.MaxIdleCount = count
}

// StartTask queues task. It never blocks.
func (p *Pool) StartTask(task Task) { p.queueTask(&p.normal, task) }

// StartUrgentTask queues task before those of StartTask.
func (p *Pool) StartUrgentTask(task Task) { p.queueTask(&p.urgent, task) }

func (p *Pool) queueTask(queue *fifo.Queue[Task], task Task) {
	p.mutex.Lock()
	queue.PushBack(task)
	p.unlockAndWakeWorker()
}

// unlockAndWakeWorker releases the mutex, and wakes an idle worker if a task may start and there is none.
func (p *Pool) unlockAndWakeWorker() {
	if p.hasIdleWorker || p.urgent.IsEmpty() && (p.normal.IsEmpty() || p.isYielding) {
		p.mutex.Unlock()
		return
	}
	p.hasIdleWorker = true
	if len(p.idle) == 0 {
		p.workers.Go(p.runWorker)
		p.mutex.Unlock()
		return
	}
	wake := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	p.mutex.Unlock()
	wake <- struct{}{}
}

func (p *Pool) runWorker() {
	GrowStack()
	wake := make(chan struct{}, 1)
	for isWoken := true; isWoken; _, isWoken = <-wake {
		p.mutex.Lock()
		p.hasIdleWorker = false
		for task := p.popTask(); task != nil; task = p.popTask() {
			p.unlockAndWakeWorker()
			task.RunTask()
			p.mutex.Lock()
		}
		if p.isClosed || len(p.idle) >= p.MaxIdleCount {
			close(wake)
		} else {
			p.idle = append(p.idle, wake)
		}
		p.mutex.Unlock()
	}
}

// popTask returns nil if no task may start. The caller holds the mutex.
func (p *Pool) popTask() Task {
	switch {
	case !p.urgent.IsEmpty():
		return p.urgent.PopFront()
	case p.normal.IsEmpty() || p.isYielding:
		return nil
	case p.MaxBurstCount > 0 && p.burstCount == p.MaxBurstCount:
		p.isYielding = true
		return TaskFunc(p.yieldProcessor)
	}
	p.burstCount++
	return p.normal.PopFront()
}

func (p *Pool) yieldProcessor() {
	runtime.Gosched()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.burstCount, p.isYielding = 0, false
}

// Close waits for the queued and running tasks, and ends the workers. Only those tasks may start others afterwards.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.isClosed = true
	for _, wake := range p.idle {
		close(wake)
	}
	p.idle = nil
	p.mutex.Unlock()
	p.workers.Wait()
}
