package muxserver

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/kv"
)

const (
	heartbeatTick = 5 * time.Millisecond
	// A session is looked at that often, because any Update can shorten its interval.
	minHeartbeatTickCount = int64(kv.ActiveHeartbeatInterval/heartbeatTick) - 1
)

// getHeartbeatTickCount leaves one tick as slack, because the first and the last tick of a silence are incomplete.
func (s *session) getHeartbeatTickCount() int64 {
	return int64(s.flow.Load().HeartbeatInterval/heartbeatTick) - 1
}

// heartbeats sends an empty Update on each active session that has been sent nothing
// for the interval of its kv.Flow. Replies count, so a busy client gets none, and one
// goroutine serves all sessions. See journal/heartbeats.md.
type heartbeats struct {
	tickCount atomic.Int64
	runner    sync.WaitGroup

	mutex sync.Mutex
	// scheduledCount is the number of sessions in due. The ticks stop while it is 0, as on a standby or a bridge.
	scheduledCount      int
	isRunning, isClosed bool
	// due holds, for each tick modulo its length, the sessions to look at then.
	due [minHeartbeatTickCount + 1][]*session
}

// heartbeatState is the part of a session that heartbeats uses. heartbeats.mutex guards it.
type heartbeatState struct {
	isActive, isScheduled bool
}

func (h *heartbeats) runTicks() {
	ticker := time.NewTicker(heartbeatTick)
	defer ticker.Stop()
	for startedAt, firstTick := time.Now(), h.tickCount.Load(); h.continueRunning(); {
		<-ticker.C
		// A ticker drops ticks while this goroutine is delayed.
		for h.tickCount.Load()-firstTick < int64(time.Since(startedAt)/heartbeatTick) {
			for _, s := range h.advanceTick() {
				s.sendHeartbeat()
			}
		}
	}
}

func (h *heartbeats) continueRunning() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isRunning = h.scheduledCount > 0 && !h.isClosed
	return h.isRunning
}

func (h *heartbeats) close() {
	h.mutex.Lock()
	h.isClosed = true
	h.mutex.Unlock()
	h.runner.Wait()
}

func (h *heartbeats) setActive(s *session, isActive bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if s.heartbeat.isActive = isActive; isActive && !s.heartbeat.isScheduled {
		h.schedule(s, h.tickCount.Load()+1)
		if h.scheduledCount++; !h.isRunning {
			h.isRunning = true
			h.runner.Go(h.runTicks)
		}
	}
}

func (h *heartbeats) schedule(s *session, tick int64) {
	s.heartbeat.isScheduled = true
	slot := &h.due[tick%int64(len(h.due))]
	*slot = append(*slot, s)
}

// advanceTick returns the sessions that need a heartbeat now.
func (h *heartbeats) advanceTick() []*session {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := h.tickCount.Add(1)
	slot := &h.due[now%int64(len(h.due))]
	sessions := *slot
	*slot = nil
	silent := sessions[:0]
	for _, s := range sessions {
		switch dueTick := s.sentTick.Load() + s.getHeartbeatTickCount(); {
		case !s.heartbeat.isActive:
			s.heartbeat.isScheduled = false
			h.scheduledCount--
		case dueTick > now:
			h.schedule(s, min(dueTick, now+minHeartbeatTickCount))
		default:
			h.schedule(s, now+minHeartbeatTickCount)
			silent = append(silent, s)
		}
	}
	return silent
}
