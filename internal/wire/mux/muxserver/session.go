package muxserver

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

// sessionAgeIntervalBytes is the size of the updates between two with a kv.Update.SessionAge.
const sessionAgeIntervalBytes = 8 << 10

// PooledSession is a mux.ParkingSession that can call resume on a worker of pool.
type PooledSession interface{ SetPool(pool *wakeup.Pool) }

// RequestRecorder is a kv.Session that takes the requests of its connection as proof that the client is running.
type RequestRecorder interface {
	// RecordRequest must not block.
	RecordRequest()
}

// FlowSource is a kv.Session that controls its client's flow.
type FlowSource interface {
	// GetFlow returns the Flow for a client that was last sent previous. It must not block.
	GetFlow(previous kv.Flow, load admission.SessionLoad) kv.Flow
}

// TickedSession is a kv.Session that needs no timer if its kv.Hello has IsMultiplexed.
type TickedSession interface {
	// HandleTick is then called every kv.ProgressInterval. It must not block.
	HandleTick()
}

// session connects a backend's session to a channel. With a mux.ParkingSession it has no goroutine while it waits.
type session struct {
	channel    *channel
	connection *connection
	backend    kv.Session
	guard      *watchGuard
	// recorder and ticked are backend, or nil.
	ticked   TickedSession
	recorder RequestRecorder
	// flowSource is backend, or nil. flow is the last one that was sent; its writer holds sendMutex.
	flowSource FlowSource
	meter      admission.SessionMeter
	flow       atomic.Pointer[kv.Flow]
	ctx        context.Context
	cancel     context.CancelFunc
	// referenceCount counts sendUpdates, a RunTask, and 1 until close. At 0 the session has ended, and calls onEnd.
	referenceCount atomic.Int32
	onEnd          func()
	isOlderGateway bool
	window         mux.SendWindow
	messages       mux.Inbox
	heartbeat      Heartbeat
	// sendMutex keeps a heartbeat or periodicUpdate from following an update that closed the window.
	sendMutex sync.Mutex
	// areUpdatesStopped belongs to the holder of sendMutex.
	areUpdatesStopped bool
	// periodicUpdate waits for a packet that is sent anyway. It is set without sendMutex, because
	// a heartbeat that finds sendMutex locked relies on the holder to send something.
	periodicUpdate atomic.Pointer[kv.Update]
	// isProbed is true from a request for progress until the backend's next update. It
	// stops the heartbeats, which would otherwise hide a backend that has hung.
	isProbed atomic.Bool

	// The fields below belong to sendUpdates. startedAt is the origin of kv.Update.SessionAge.
	startedAt            time.Time
	bytesSinceSessionAge int
	isWaitingForWindow   bool
	sentProgress         kv.Revision
	sentSequence         kv.ChangeSequence
}

func newSession(h *channel, backend kv.Session, isOlderGateway bool) *session {
	c := h.connection
	s := &session{channel: h, connection: c, backend: backend, isOlderGateway: isOlderGateway, startedAt: time.Now()}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.heartbeat.Sender, s.guard = s, newWatchGuard(h.policy)
	s.window.Initialize(mux.UpdateWindowBytes)
	s.messages.Initialize(c.server.format, &c.outbox, h.id, mux.MessageWindowBytes)
	s.recorder, _ = backend.(RequestRecorder)
	s.ticked, _ = backend.(TickedSession)
	s.flowSource, _ = backend.(FlowSource)
	s.flow.Store(&kv.Flow{Credit: kv.MaxCredit, HeartbeatInterval: kv.ActiveHeartbeatInterval})
	if budgeted, isBudgeted := backend.(budget.Session); isBudgeted {
		budgeted.SetAccount(h.account)
	}
	if pooled, isPooled := backend.(PooledSession); isPooled {
		pooled.SetPool(&c.server.workers)
	}
	s.referenceCount.Store(2)
	s.countOlderGateway(1)
	c.openSessions.Add(1)
	return s
}

func (s *session) countOlderGateway(delta int64) {
	if count := s.connection.server.backend.OlderGatewayCount; count != nil && s.isOlderGateway {
		count.Add(delta)
	}
}

// startUpdates must follow newSession.
func (s *session) startUpdates() {
	var resume func()
	resume = func() {
		if isParked := s.sendUpdates(resume); !isParked {
			s.releaseReference()
		}
	}
	go resume()
}

// sendUpdates takes an update from the backend only when the client has room for it.
func (s *session) sendUpdates(resume func()) (isParked bool) {
	for s.ctx.Err() == nil {
		if !s.checkWindow() {
			if s.window.Park(resume) {
				return true
			}
			continue
		}
		update, err := mux.ReceiveOrPark(s.ctx, s.backend, resume)
		if err != nil {
			s.channel.abort(kv.ConvertError(err))
			return false
		}
		if update == nil {
			return true
		}
		s.guard.restrictUpdate(update)
		wasProbed := s.isProbed.Swap(false)
		switch {
		case !update.IsPeriodic || wasProbed:
			s.sendUpdate(update, false)
		case !s.channel.isMultiplexed():
			s.periodicUpdate.Store(update)
		case update.Notice != nil || update.Progress != s.sentProgress || update.Sequence != s.sentSequence ||
			s.getChangedFlow() != nil:
			// No heartbeat of this server would carry it.
			s.sendUpdate(update, true)
		}
	}
	return false
}

// checkWindow reports whether the window is open. A closed one counts as a transfer:
// a client can read its socket and still not consume its updates.
func (s *session) checkWindow() (isOpen bool) {
	isOpen = s.window.GetAvailableBytes() > 0 && !s.channel.hasOfferedUpdate.Load()
	switch {
	case !isOpen && !s.isWaitingForWindow:
		s.channel.account.BeginTransfer()
	case isOpen && s.isWaitingForWindow:
		s.channel.account.EndTransfer()
	}
	s.isWaitingForWindow = !isOpen
	return isOpen
}

func (s *session) getHeader() mux.Header {
	return mux.Header{Type: mux.FrameSession, Session: s.channel.id}
}

func (s *session) sendUpdate(update *kv.Update, isDeferrable bool) {
	s.sentProgress, s.sentSequence = update.Progress, update.Sequence
	size := mux.EstimateSize(update)
	s.bytesSinceSessionAge += size
	if s.bytesSinceSessionAge >= sessionAgeIntervalBytes {
		update.SessionAge, s.bytesSinceSessionAge = time.Since(s.startedAt), 0
	}
	var next mux.Message
	isLarge := size > mux.BlockBytes
	if isLarge {
		// Its encoding can outlast the client's idle timeout, so heartbeats must continue. A later update carries the
		// Flow.
		next = mux.EncodeMessage(s.connection.server.format, s.getHeader(), update)
	}
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	if s.areUpdatesStopped {
		return
	}
	// Earlier progress must not follow update.
	s.periodicUpdate.Store(nil)
	if isLarge {
		next = s.chargeUpdate(next)
	} else {
		next = s.encodeUpdate(update)
	}
	switch {
	case s.channel.needsOffer(next):
		s.channel.offerMessage(next)
	case isDeferrable:
		s.connection.multiplexer.sendMessage(s.markDeferrable(next))
	case s.channel.isMultiplexed():
		s.connection.multiplexer.sendMessage(next)
	default:
		s.connection.outbox.SendMessage(next)
	}
}

// stopUpdates must precede the dropping of queued updates. A later one would hide the gap from the client.
func (s *session) stopUpdates() {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	s.areUpdatesStopped = true
}

// markDeferrable lets a gateway send next with a reply, or as its heartbeat.
func (s *session) markDeferrable(next mux.Message) mux.Message {
	if s.channel.isRelayed {
		next.Method = mux.MethodDeferrable
	}
	return next
}

// getChangedFlow returns nil if the client has the current Flow.
func (s *session) getChangedFlow() *kv.Flow {
	if s.flowSource == nil {
		return nil
	}
	previous := *s.flow.Load()
	if flow := s.flowSource.GetFlow(previous, s.meter.GetLoad(time.Now())); flow != previous {
		return new(flow)
	}
	return nil
}

func (s *session) hasUrgentFlow() bool {
	flow := s.getChangedFlow()
	return flow != nil && admission.IsUrgentChange(*s.flow.Load(), *flow)
}

// encodeUpdate adds a changed Flow to update, and charges the account and the window for it. The caller holds
// sendMutex.
func (s *session) encodeUpdate(update *kv.Update) mux.Message {
	if flow := s.getChangedFlow(); flow != nil {
		update.Flow = flow
		s.flow.Store(flow)
	}
	return s.chargeUpdate(mux.EncodeMessage(s.connection.server.format, s.getHeader(), update))
}

func (s *session) chargeUpdate(next mux.Message) mux.Message {
	// A larger update closes the window, so the backend's charge for it lasts until the client has consumed it.
	charge := s.channel.account.ChargeUnsent(budget.Updates, min(next.GetSize(), mux.UpdateWindowBytes))
	next.Receipt = &updateReceipt{s, charge}
	s.window.RecordQueued(next.GetSize())
	return next
}

type updateReceipt struct {
	session *session
	charge  budget.Unsent
}

// RecordFrame implements mux.Receipt.
func (r *updateReceipt) RecordFrame(size int, isLast bool) {
	r.session.channel.account.RecordProgress(size)
	r.session.window.RecordFrame(size, isLast)
	if isLast {
		r.charge.Release()
		r.session.recordActivity()
	}
}

// recordActivity postpones the next heartbeat.
func (s *session) recordActivity() { s.connection.server.heartbeats.RecordActivity(&s.heartbeat) }

// hasSpareWindow leaves half the window to sendUpdates, which may have just found it open, and must not overrun it.
func (s *session) hasSpareWindow() bool {
	return s.window.GetAvailableBytes() > mux.UpdateWindowBytes/2 && !s.channel.hasOfferedUpdate.Load()
}

// GetHeartbeatInterval implements HeartbeatSender.
func (s *session) GetHeartbeatInterval() time.Duration { return s.flow.Load().HeartbeatInterval }

// SendHeartbeat implements HeartbeatSender. The heartbeat is an empty Update, or periodicUpdate.
func (s *session) SendHeartbeat() {
	if s.isProbed.Load() || !s.sendMutex.TryLock() {
		return
	}
	defer s.sendMutex.Unlock()
	if s.hasSpareWindow() {
		s.connection.outbox.SendMessage(s.encodeUpdate(cmp.Or(s.periodicUpdate.Swap(nil), &kv.Update{})))
	}
}

// queuePendingUpdate puts periodicUpdate or an urgent Flow, if any, into the write of the reply that the caller sends
// next.
func (s *session) queuePendingUpdate() {
	if s.periodicUpdate.Load() == nil && !s.hasUrgentFlow() || !s.sendMutex.TryLock() {
		return
	}
	defer s.sendMutex.Unlock()
	if s.hasSpareWindow() {
		s.connection.outbox.QueueMessage(
			s.markDeferrable(s.encodeUpdate(cmp.Or(s.periodicUpdate.Swap(nil), &kv.Update{}))))
	}
}

// queueMessage passes body to a worker, so that a long attach does not block the read loop.
func (s *session) queueMessage(body mux.Payload) error {
	if body.IsDiscarded() {
		return mux.NewMalformedError("a session message began before its session was open")
	}
	wasIdle, err := s.messages.PushPayload(body)
	if !wasIdle {
		return err
	}
	h := s.channel
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isEnding {
		s.referenceCount.Add(1)
		s.connection.server.workers.StartUrgentTask(s)
	}
	return err
}

// RunTask applies the queued messages in order. After an error the mux.Inbox stays
// in its consuming state, so no later message is applied.
func (s *session) RunTask() {
	defer s.releaseReference()
	for s.ctx.Err() == nil {
		body, found := s.messages.PopPayload()
		if !found {
			return
		}
		next := new(kv.SessionMessage)
		decodedBytes, err := s.channel.decodeMessage(s.getHeader(), body, next)
		if err != nil {
			s.channel.abort(err)
			return
		}
		if next.RequestProgress {
			s.isProbed.Store(true)
		}
		if next.Report != nil && !s.channel.isMultiplexed() {
			s.connection.server.heartbeats.SetActive(&s.heartbeat, next.Report.Active)
		}
		if err := s.guard.sendMessage(s.backend, next); err != nil {
			s.channel.abort(kv.ConvertError(err))
			return
		}
		s.channel.account.Release(budget.Requests, mux.GetWindowCost(body.GetSize())+decodedBytes)
	}
}

// close must be called once, after channel.cancelWork. onEnd, which may be nil, follows the last call to the backend.
func (s *session) close(onEnd func()) {
	s.onEnd = onEnd
	s.cancel()
	s.backend.Close()
	s.window.Wake()
	s.releaseReference()
}

func (s *session) releaseReference() {
	if s.referenceCount.Add(-1) > 0 {
		return
	}
	s.connection.server.heartbeats.SetActive(&s.heartbeat, false)
	s.countOlderGateway(-1)
	if s.onEnd != nil {
		s.onEnd()
	}
	s.connection.openSessions.Done()
}
