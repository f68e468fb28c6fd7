package muxserver

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

const (
	// maxMultiplexedCount bounds the sessions of all multiplexed connections of a server. They use no descriptors.
	maxMultiplexedCount = 4 * mux.MaxSessionCount
	// Each tick reaches the sessions of one shard, so few of their updates precede a request in the workers' queue.
	tickInterval = 50 * time.Millisecond
	shardCount   = int64(kv.ProgressInterval / tickInterval)
	// A connection ends after maxIdleTickCount ticks without a frame. A pause of the server counts as one tick.
	maxIdleTickCount = 200
	ticksPerPong     = 10
)

var (
	errConnectionEnded = kv.NewError(kv.CodeUnavailable, "the session's connection has ended")
	errEvicted         = kv.NewError(kv.CodeUnavailable, "the session holds too much of the server's memory budget")
)

// multiplexer holds the channels of a multiplexed connection. Its one timer serves all their sessions.
type multiplexer struct {
	connection    *connection
	idleTickCount atomic.Int32
	channelCount  atomic.Int32
	pacer         mux.WritePacer

	mutex sync.Mutex
	// shards holds each channel until its FrameClose has left the outbox, which bounds the queue of those frames.
	shards    [shardCount]map[mux.SessionID]*channel
	isClosed  bool
	timer     *time.Timer
	tickCount int64
}

func startMultiplexer(c *connection) *multiplexer {
	m := &multiplexer{connection: c}
	c.server.multiplexerCount.Add(1)
	for index := range m.shards {
		m.shards[index] = map[mux.SessionID]*channel{}
	}
	m.pacer.Outbox = &c.outbox
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.timer = time.AfterFunc(tickInterval, m.handleTick)
	return m
}

func (m *multiplexer) handleTick() {
	due, tickCount := m.advanceTick()
	switch idleTickCount := m.idleTickCount.Add(1); {
	case idleTickCount > maxIdleTickCount:
		m.connection.transport.Close()
		return
	case idleTickCount <= ticksPerPong && tickCount%ticksPerPong == 0:
		// The gateway's frames arrive, although its pings may wait behind a backlog of them.
		m.connection.sendPong(0)
	}
	for _, h := range due {
		if s := h.getOpenSession(); s != nil && s.ticked != nil {
			s.ticked.HandleTick()
		}
	}
}

// advanceTick schedules the next tick, and returns the channels that are due in this one.
func (m *multiplexer) advanceTick() (due []*channel, tickCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.tickCount++
	if !m.isClosed {
		m.timer.Reset(tickInterval)
	}
	return slices.Collect(maps.Values(m.shards[m.tickCount%shardCount])), m.tickCount
}

// getShard returns nil once the connection has ended. The caller holds the mutex.
func (m *multiplexer) getShard(id mux.SessionID) map[mux.SessionID]*channel {
	return m.shards[int64(id)%shardCount]
}

// takeWriteToken is mux.WritePacer.TakeToken.
func (m *multiplexer) takeWriteToken() bool {
	return m.pacer.TakeToken(int(m.channelCount.Load()), int(m.connection.server.multiplexerCount.Load()))
}

// flushOutbox follows Outbox.QueueMessage.
func (m *multiplexer) flushOutbox() {
	if m.takeWriteToken() {
		m.connection.outbox.FlushInBatch()
	}
}

func (m *multiplexer) sendMessage(next mux.Message) {
	m.connection.outbox.QueueMessage(next)
	m.flushOutbox()
}

// getOpenSession returns nil once h is ending.
func (h *channel) getOpenSession() *session {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isEnding {
		return nil
	}
	return h.session
}

// findChannel returns nil if id has been closed.
func (m *multiplexer) findChannel(id mux.SessionID) *channel {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getShard(id)[id]
}

// dispatchMessage returns an error only if the connection must end. Any other error ends one session.
// A session's messages can cross its FrameClose, and are then dropped.
func (m *multiplexer) dispatchMessage(header mux.Header, body mux.Payload) error {
	if header.Type == mux.FrameOpen {
		return m.openChannel(header.Session, body)
	}
	if h := m.findChannel(header.Session); h != nil && h.getOpenSession() != nil {
		if err := h.handleMessage(header, body); err != nil {
			h.abort(err)
		}
	}
	return nil
}

func (m *multiplexer) openChannel(id mux.SessionID, body mux.Payload) error {
	if m.findChannel(id) != nil || m.channelCount.Load() == mux.MaxSessionCount {
		return mux.NewMalformedError("session %d is already open, or exceeds the limit of %d", id, mux.MaxSessionCount)
	}
	h := &channel{connection: m.connection, id: id, peer: m.connection.root.peer}
	err := m.openSession(h, body)
	m.mutex.Lock()
	m.getShard(id)[id] = h
	m.mutex.Unlock()
	m.channelCount.Add(1)
	if err != nil {
		h.abort(err)
	} else {
		h.session.startUpdates()
	}
	return nil
}

// openSession counts h in Server.multiplexedCount, also if it fails.
func (m *multiplexer) openSession(h *channel, body mux.Payload) error {
	if m.connection.server.multiplexedCount.Add(1) > maxMultiplexedCount {
		return kv.NewError(kv.CodeLimitExceeded, "the server has reached its limit of %d multiplexed sessions",
			maxMultiplexedCount)
	}
	opening, err := h.decodeOpening(body)
	if err != nil {
		return err
	}
	if opening.Hello == nil {
		return mux.NewMalformedError("the open frame of session %d has no Hello", h.id)
	}
	return h.openSession(*opening.Hello, func() { m.evictChannel(h) })
}

// evictChannel frees the memory that the budget has taken from h, also if h is ending already.
func (m *multiplexer) evictChannel(h *channel) {
	h.abort(errEvicted)
	h.session.stopUpdates()
	m.connection.outbox.DropSession(h.id)
}

// closeChannel sends last, a FrameClose, once the session of h has ended. It does not block.
func (m *multiplexer) closeChannel(h *channel, last mux.Message) {
	c := m.connection
	last.Receipt = mux.ReceiptFunc(func() { m.removeChannel(h) })
	sendLast := func() { m.sendMessage(last) }
	if h.session == nil {
		c.outbox.SendMessage(last)
		return
	}
	c.server.workers.StartTask(wakeup.TaskFunc(func() { h.session.close(sendLast) }))
}

func (m *multiplexer) removeChannel(h *channel) {
	m.mutex.Lock()
	isPresent := m.getShard(h.id)[h.id] == h
	delete(m.getShard(h.id), h.id)
	m.mutex.Unlock()
	if isPresent {
		m.releaseChannel(h)
	}
}

func (m *multiplexer) releaseChannel(h *channel) {
	h.closeAccount()
	m.channelCount.Add(-1)
	m.connection.server.multiplexedCount.Add(-1)
}

// close ends every session. It follows the read loop.
func (m *multiplexer) close() {
	m.connection.server.multiplexerCount.Add(-1)
	m.mutex.Lock()
	var channels []*channel
	for _, shard := range m.shards {
		channels = slices.AppendSeq(channels, maps.Values(shard))
	}
	clear(m.shards[:])
	m.isClosed = true
	m.timer.Stop()
	m.mutex.Unlock()
	for _, h := range channels {
		h.abort(errConnectionEnded)
		m.releaseChannel(h)
	}
}
