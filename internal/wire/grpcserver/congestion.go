package grpcserver

import (
	"container/list"
	"time"
)

// A client with deadlines replaces each call that times out, so its slots hold nothing back. In a lasting overload the
// server would start every call too late, and spend the rest of its CPU on reading and refusing them one by one.
// A lane whose calls run out of time is therefore congested: it loses its slots, shares a window with the others of its
// kind, starts its newest call, and is read in batches. See journal/stock-congestion.md.
const (
	// congestionHoldTime is for how long a lane is congested after a call has used half of its timeout.
	congestionHoldTime = 2 * time.Second
	// The window is the number of calls that end in windowPeriod, and at least minWindowCount.
	windowPeriod   = 250 * time.Millisecond
	minWindowCount = 96
	// Each lane that waits for the window adds readDelayStep to the time between two reads of such a lane's connection,
	// up to maxReadDelay and 1/readDelayDivisor of the timeout of its latest call.
	readDelayStep    = 2 * time.Millisecond
	maxReadDelay     = 400 * time.Millisecond
	readDelayDivisor = 8
)

// window holds the slots of the congested lanes of one kind. scheduler.mutex guards it.
type window struct {
	// runningCount counts the slots in use, and laneCount the lanes that hold them.
	runningCount, laneCount int
	// Invariant: waiting is empty, or runningCount >= minWindowCount.
	waiting list.List
	// endedCount counts the calls that have ended since periodStart, and previousCount those of the period before.
	periodStart               time.Time
	endedCount, previousCount int
}

func (w *window) hasRoom(now time.Time) bool {
	if age := now.Sub(w.periodStart); age >= windowPeriod {
		w.previousCount = int(time.Duration(w.endedCount) * windowPeriod / age)
		w.periodStart, w.endedCount = now, 0
	}
	return w.runningCount < min(max(minWindowCount, w.previousCount, w.endedCount), sharedSlotCount)
}

// admitsLane reports whether l may start a call although w has no room. The calls of a few lanes can hold every slot
// without using any CPU time, for example while their clients read no replies.
func (w *window) admitsLane(l *lane) bool { return l.windowCount == 0 && w.laneCount < minWindowCount }

// findNextLane returns the first waiting lane that may start a call, or nil. It passes under minWindowCount lanes.
func (w *window) findNextLane(now time.Time) *lane {
	hasRoom := w.hasRoom(now)
	for next := w.waiting.Front(); next != nil && (hasRoom || w.laneCount < minWindowCount); next = next.Next() {
		if l := next.Value.(*lane); hasRoom || w.admitsLane(l) {
			return l
		}
	}
	return nil
}

// isStale reports whether the call has used half of its timeout.
func (t *ticket) isStale(now time.Time) bool {
	return t.timeout > 0 && now.Sub(t.arrivedAt) > t.timeout/2
}

// recordEnd must follow each call that has run, and precede its releaseSlot.
func (s *scheduler) recordEnd(t *ticket) {
	if t.timeout == 0 {
		return
	}
	if now := time.Now(); t.isStale(now) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.markCongested(t.lane, now)
	}
}

// The remaining methods need s.mutex.

func (s *scheduler) getWindow(l *lane) *window {
	if l.isRead {
		return &s.readWindow
	}
	return &s.mainWindow
}

// isCongested reports whether the window decides when t, a new call, starts.
func (s *scheduler) isCongested(t *ticket) bool {
	return t.lane.queue == &s.getWindow(t.lane).waiting || t.timeout > 0 && t.arrivedAt.Before(t.lane.congestedUntil)
}

func (s *scheduler) markCongested(l *lane, now time.Time) {
	l.congestedUntil = now.Add(congestionHoldTime)
	if l.queue == &s.waiting {
		w := s.getWindow(l)
		s.waiting.Remove(l.element)
		l.queue, l.element = &w.waiting, w.waiting.PushBack(l)
		s.fillWindow(w, now)
	}
}

func (s *scheduler) startInWindow(t *ticket) {
	w := s.getWindow(t.lane)
	if t.lane.windowCount++; t.lane.windowCount == 1 {
		w.laneCount++
	}
	w.runningCount++
	s.workers.StartTask(t.task)
}

func (s *scheduler) releaseWindowSlot(l *lane) {
	w := s.getWindow(l)
	if l.windowCount--; l.windowCount == 0 {
		w.laneCount--
	}
	w.runningCount--
	w.endedCount++
	s.fillWindow(w, time.Now())
}

// fillWindow starts one call of each lane in turn: the oldest, or the newest while the oldest is stale. A stale call
// stays parked until its client resets it, which costs no answer.
func (s *scheduler) fillWindow(w *window, now time.Time) {
	for l := w.findNextLane(now); l != nil; l = w.findNextLane(now) {
		w.waiting.MoveToBack(l.element)
		next := l.parked.Front().Value.(*ticket)
		if next.isStale(now) && now.Sub(next.arrivedAt) < next.timeout {
			next = l.parked.Back().Value.(*ticket)
		}
		s.unpark(next)
		s.startInWindow(next)
	}
}

// updateReadDelay follows the parking of t for the window.
func (w *window) updateReadDelay(t *ticket) {
	delay := min(time.Duration(w.waiting.Len())*readDelayStep, maxReadDelay, t.timeout/readDelayDivisor)
	t.lane.readDelay.Store(int64(delay))
}

// getReadDelay is h2server.Connection.GetReadDelay.
func (c *Connection) getReadDelay() time.Duration {
	return time.Duration(max(c.lanes[0].readDelay.Load(), c.lanes[1].readDelay.Load()))
}
