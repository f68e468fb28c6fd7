package grpcserver

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

// A call that runs takes a goroutine and its decoded request before any admission queue sees it, so a greedy client
// could take all of a server's CPU and memory. Unary calls therefore need a slot. The others are parked, as the bytes
// that arrived. Streams need no slot, so a keepalive never waits behind a backlog. See journal/own-http2-server.md.
const (
	// sharedSlotCount is the number of slots that the lanes of a server take in turn.
	sharedSlotCount = 1024
	// reservedSlotCount is the number of slots that each lane has for itself.
	reservedSlotCount = 4
	// Past maxParkedBytes, a quarter of the memory for requests, a lane parks no more than an equal share of that.
	maxParkedBytes = 128 << 20

	maxIdleWorkerCount = 256
	maxBurstCount      = 64
)

// task is a unary call.
type task interface {
	// RunTask must end with scheduler.releaseSlot.
	wakeup.Task
	// abandon replaces RunTask for a parked call whose connection is closing.
	abandon()
}

// ticket is a task's position in a lane.
type ticket struct {
	task task
	lane *lane
	size int64
	// timeout counts from arrivedAt, and is 0 if the call has none.
	arrivedAt time.Time
	timeout   time.Duration
	// element is nil unless the task is parked.
	element   *list.Element
	wasParked bool
}

// lane holds either the reads or the other calls of one connection, so that stalled writes delay no read.
type lane struct {
	scheduler    *scheduler
	runningCount int
	parked       list.List
	parkedBytes  int64
	// While parked is not empty, element is in queue, which is scheduler.waiting or that of a window.
	queue             *list.List
	element           *list.Element
	isRead, isClosing bool

	congestedUntil time.Time
	// windowCount counts the running calls that runningCount omits, because they hold a window's slots.
	windowCount int
	// readDelay is 0 unless the lane waits for a window. It needs no mutex.
	readDelay atomic.Int64
}

// scheduler gives out the slots of one server. It calls no task while it holds its mutex, which guards the lanes too.
type scheduler struct {
	workers wakeup.Pool

	mutex sync.Mutex
	// sharedCount is the number of running calls beyond the reserved slots of their lanes.
	sharedCount int
	// Invariant: waiting is empty, or sharedCount >= sharedSlotCount.
	waiting                list.List
	parkedBytes            int64
	readWindow, mainWindow window
}

func newScheduler() *scheduler {
	return &scheduler{workers: wakeup.Pool{MaxIdleCount: maxIdleWorkerCount, MaxBurstCount: maxBurstCount}}
}

// submitResult says what has become of a task.
type submitResult uint8

const (
	// resultAccepted means that the task runs, or is parked.
	resultAccepted submitResult = iota
	resultFull
	resultClosing
)

func (s *scheduler) submit(t *ticket) submitResult {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	l, w, isCongested := t.lane, s.getWindow(t.lane), s.isCongested(t)
	waitingCount := int64(s.waiting.Len() + s.readWindow.waiting.Len() + s.mainWindow.waiting.Len())
	switch {
	case isCongested && (w.waiting.Len() == 0 && w.hasRoom(time.Now()) || w.admitsLane(l)):
		s.startInWindow(t)
		return resultAccepted
	case !isCongested && (l.runningCount < reservedSlotCount || s.sharedCount < sharedSlotCount):
		s.startTask(t)
		return resultAccepted
	case l.isClosing:
		return resultClosing
	case s.parkedBytes+t.size > maxParkedBytes && l.parkedBytes*waitingCount >= maxParkedBytes-t.size:
		return resultFull
	case l.element == nil && isCongested:
		l.queue, l.element = &w.waiting, w.waiting.PushBack(l)
	case l.element == nil:
		l.queue, l.element = &s.waiting, s.waiting.PushBack(l)
	}
	if l.queue == &w.waiting {
		w.updateReadDelay(t)
	}
	t.element, t.wasParked = l.parked.PushBack(t), true
	l.parkedBytes, s.parkedBytes = l.parkedBytes+t.size, s.parkedBytes+t.size
	return resultAccepted
}

// withdraw reports whether t was parked. If so, it will not run.
func (s *scheduler) withdraw(t *ticket) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isParked := t.element != nil
	if isParked {
		s.unpark(t)
		if now := time.Now(); t.isStale(now) {
			s.markCongested(t.lane, now)
		}
	}
	return isParked
}

// closeLane abandons the parked tasks of l, and lets it park no more.
func (s *scheduler) closeLane(l *lane) {
	var abandoned []task
	s.mutex.Lock()
	l.isClosing = true
	for l.parked.Len() > 0 {
		abandoned = append(abandoned, s.unparkOldest(l).task)
	}
	s.mutex.Unlock()
	for _, parked := range abandoned {
		parked.abandon()
	}
}

// releaseSlot passes a slot of l on to a parked task.
func (s *scheduler) releaseSlot(l *lane) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if l.windowCount > 0 {
		s.releaseWindowSlot(l)
		return
	}
	l.runningCount--
	if l.runningCount >= reservedSlotCount {
		s.sharedCount--
	} else if l.queue == &s.waiting {
		s.startTask(s.unparkOldest(l))
	}
	if next := s.waiting.Front(); next != nil && s.sharedCount < sharedSlotCount {
		s.waiting.MoveToBack(next)
		s.startTask(s.unparkOldest(next.Value.(*lane)))
	}
}

// forceSlot takes a slot of l, even if none is free.
func (s *scheduler) forceSlot(l *lane) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.takeSlot(l)
}

// The remaining methods need s.mutex.

func (s *scheduler) takeSlot(l *lane) {
	l.runningCount++
	if l.runningCount > reservedSlotCount {
		s.sharedCount++
	}
}

func (s *scheduler) startTask(t *ticket) {
	s.takeSlot(t.lane)
	s.workers.StartTask(t.task)
}

func (s *scheduler) unparkOldest(l *lane) *ticket {
	oldest := l.parked.Front().Value.(*ticket)
	s.unpark(oldest)
	return oldest
}

func (s *scheduler) unpark(t *ticket) {
	l := t.lane
	l.parked.Remove(t.element)
	t.element, l.parkedBytes, s.parkedBytes = nil, l.parkedBytes-t.size, s.parkedBytes-t.size
	if l.parked.Len() == 0 {
		l.queue.Remove(l.element)
		l.queue, l.element = nil, nil
		l.readDelay.Store(0)
	}
}
