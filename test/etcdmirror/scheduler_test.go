package etcdmirror

import (
	"container/heap"
	"context"
	"iter"
	"math/rand/v2"
	"time"
)

type event struct {
	time   time.Duration
	serial int
	run    func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].serial < q[j].serial
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// task is a coroutine. Only one runs at a time, so a seed fixes the whole run.
type task struct {
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
}

// scheduler runs events and tasks in virtual time.
type scheduler struct {
	random     *rand.Rand
	now        time.Duration
	queue      eventQueue
	eventCount int
	current    *task
}

func (s *scheduler) schedule(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.queue, event{s.now + delay, s.eventCount, run})
}

func (s *scheduler) runEvents() {
	for len(s.queue) > 0 {
		next := heap.Pop(&s.queue).(event)
		s.now = next.time
		next.run()
	}
}

func (s *scheduler) startTask(body func()) {
	started := &task{}
	started.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		started.yield = yield
		body()
	})
	s.schedule(0, func() { s.resumeTask(started) })
}

func (s *scheduler) resumeTask(resumed *task) {
	s.current = resumed
	resumed.resume()
}

// waitForWake suspends the current task until an event calls the function that start gets, or until timeout.
func (s *scheduler) waitForWake(timeout time.Duration, start func(wake func())) {
	waiting, isAwake := s.current, false
	wake := func() {
		if !isAwake {
			isAwake = true
			s.resumeTask(waiting)
		}
	}
	s.schedule(timeout, wake)
	start(wake)
	waiting.yield(struct{}{})
}

func (s *scheduler) sleep(duration time.Duration) { s.waitForWake(duration, func(func()) {}) }

func (s *scheduler) withTimeout(parent context.Context, timeout time.Duration) context.Context {
	ctx, cancel := context.WithCancel(parent)
	s.schedule(timeout, cancel)
	return ctx
}

func (s *scheduler) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *scheduler) drawChance(probability float64) bool { return s.random.Float64() < probability }
