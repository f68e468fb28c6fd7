package muxserver

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/kv"
)

const (
	heartbeatTick = 5 * time.Millisecond
	// A Heartbeat is looked at that often, because any message can shorten its interval.
	minHeartbeatTickCount = int64(kv.ActiveHeartbeatInterval/heartbeatTick) - 1
)

// HeartbeatSender is an active session, or a client's connection to a gateway. Its methods must not block.
type HeartbeatSender interface {
	GetHeartbeatInterval() time.Duration
	SendHeartbeat()
}

// Heartbeat is the part of a HeartbeatSender that Heartbeats uses.
type Heartbeat struct {
	Sender HeartbeatSender
	// sentTick is the tick of the latest message that shows the client that the server is alive.
	sentTick atomic.Int64
	// Heartbeats.mutex guards these.
	isActive, isScheduled bool
}

// getTickCount leaves one tick as slack, because the first and the last tick of an idle time are incomplete.
func (b *Heartbeat) getTickCount() int64 {
	return int64(b.Sender.GetHeartbeatInterval()/heartbeatTick) - 1
}

// Heartbeats calls each active sender that has sent nothing for its interval. Replies count, so a busy client
// gets none, and one goroutine serves all. The zero value is ready for use. See journal/heartbeats.md.
type Heartbeats struct {
	tickCount atomic.Int64
	runner    sync.WaitGroup

	mutex sync.Mutex
	// scheduledCount is the number of elements in due. The ticks stop while it is 0, as on a standby or a bridge.
	scheduledCount      int
	isRunning, isClosed bool
	// due holds, for each tick modulo its length, the elements to look at then.
	due [minHeartbeatTickCount + 1][]*Heartbeat
}

func (h *Heartbeats) runTicks() {
	ticker := time.NewTicker(heartbeatTick)
	defer ticker.Stop()
	for startedAt, firstTick := time.Now(), h.tickCount.Load(); h.continueRunning(); {
		<-ticker.C
		// A ticker drops ticks while this goroutine is delayed.
		for h.tickCount.Load()-firstTick < int64(time.Since(startedAt)/heartbeatTick) {
			for _, b := range h.advanceTick() {
				b.Sender.SendHeartbeat()
			}
		}
	}
}

func (h *Heartbeats) continueRunning() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isRunning = h.scheduledCount > 0 && !h.isClosed
	return h.isRunning
}

// Close returns after the last call of a sender. No SetActive may follow or overlap it.
func (h *Heartbeats) Close() {
	h.mutex.Lock()
	h.isClosed = true
	h.mutex.Unlock()
	h.runner.Wait()
}

// RecordActivity postpones the next heartbeat of b.
func (h *Heartbeats) RecordActivity(b *Heartbeat) { b.sentTick.Store(h.tickCount.Load()) }

// SetActive starts or stops the heartbeats of b.
func (h *Heartbeats) SetActive(b *Heartbeat, isActive bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	b.isActive = isActive
	if isActive && !b.isScheduled {
		h.schedule(b, h.tickCount.Load()+1)
		h.scheduledCount++
		if !h.isRunning {
			h.isRunning = true
			h.runner.Go(h.runTicks)
		}
	}
}

func (h *Heartbeats) schedule(b *Heartbeat, tick int64) {
	b.isScheduled = true
	slot := &h.due[tick%int64(len(h.due))]
	*slot = append(*slot, b)
}

// advanceTick returns the elements that need a heartbeat now.
func (h *Heartbeats) advanceTick() []*Heartbeat {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := h.tickCount.Add(1)
	slot := &h.due[now%int64(len(h.due))]
	elements := *slot
	*slot = nil
	unresponsive := elements[:0]
	for _, b := range elements {
		switch dueTick := b.sentTick.Load() + b.getTickCount(); {
		case !b.isActive:
			b.isScheduled = false
			h.scheduledCount--
		case dueTick > now:
			h.schedule(b, min(dueTick, now+minHeartbeatTickCount))
		default:
			h.schedule(b, now+minHeartbeatTickCount)
			unresponsive = append(unresponsive, b)
		}
	}
	return unresponsive
}
