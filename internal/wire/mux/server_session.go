package mux

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/kv"
)

// sessionAgeIntervalBytes is the size of the updates between two with a kv.Update.SessionAge.
const sessionAgeIntervalBytes = 8 << 10

// ParkingSession is a kv.Session whose receiver can wait without a goroutine.
type ParkingSession interface {
	// ReceiveOrPark is Receive without the wait. If it returns nil, nil, it will call resume
	// on another goroutine once there may be an update, or the session has ended.
	ReceiveOrPark(resume func()) (*kv.Update, error)
}

// ReceiveOrPark calls that method of session, or Receive if session is no ParkingSession.
func ReceiveOrPark(ctx context.Context, session kv.Session, resume func()) (*kv.Update, error) {
	if parking, ok := session.(ParkingSession); ok {
		return parking.ReceiveOrPark(resume)
	}
	return session.Receive(ctx)
}

// PooledSession is a ParkingSession that can call resume on a worker of pool.
type PooledSession interface{ SetPool(pool *wakeup.Pool) }

// RequestRecorder is a kv.Session that takes the requests of its connection as proof that the client is running.
type RequestRecorder interface {
	// RecordRequest must not block.
	RecordRequest()
}

// FlowSource is a kv.Session that controls its client's flow.
type FlowSource interface {
	// GetFlow returns the Flow for a client that was last sent previous, and has requestCount requests in progress. It must not block.
	GetFlow(previous kv.Flow, requestCount int64) kv.Flow
}

// serverSession connects a backend's session to a connection.
type serverSession struct {
	connection *serverConnection
	backend    kv.Session
	// recorder is backend, or nil.
	recorder RequestRecorder
	// flowSource is backend, or nil. flow is the last one that was sent; its writer holds sendMutex.
	flowSource FlowSource
	flow       atomic.Pointer[kv.Flow]
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	window     sendWindow
	messages   inbox
	heartbeat  heartbeatState
	// sendMutex keeps a heartbeat or periodicUpdate from following an update that closed the window.
	sendMutex sync.Mutex
	// periodicUpdate waits for a packet that is sent anyway. It is set without sendMutex, because
	// a heartbeat that finds sendMutex locked relies on the holder to send something.
	periodicUpdate atomic.Pointer[kv.Update]
	// isProbed is true from a request for progress until the backend's next update. It
	// stops the heartbeats, which would otherwise hide a backend that has hung.
	isProbed atomic.Bool
	// startedAt is the origin of kv.Update.SessionAge. Only sendUpdate uses bytesSinceSessionAge.
	startedAt            time.Time
	bytesSinceSessionAge int
}

func newServerSession(connection *serverConnection, backend kv.Session) *serverSession {
	s := &serverSession{
		connection: connection,
		backend:    backend,
		startedAt:  time.Now(),
		messages:   inbox{format: connection.server.format, outbox: &connection.outbox, windowBytes: messageWindowBytes},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.window.initialize(updateWindowBytes)
	s.recorder, _ = backend.(RequestRecorder)
	s.flow.Store(&kv.Flow{Credit: kv.MaxCredit, HeartbeatInterval: kv.ActiveHeartbeatInterval})
	// A client of release v0.1.0 ignores a Flow, so it needs its heartbeats at the fixed interval.
	if connection.clientVersion != 0 {
		s.flowSource, _ = backend.(FlowSource)
	}
	if budgeted, isBudgeted := backend.(budget.Session); isBudgeted {
		budgeted.SetAccount(connection.account)
	}
	if pooled, isPooled := backend.(PooledSession); isPooled {
		pooled.SetPool(&connection.server.workers)
	}
	return s
}

func (s *serverSession) startUpdates() {
	var resume func()
	resume = func() {
		if isParked := s.sendUpdates(resume); !isParked {
			s.goroutines.Done()
		}
	}
	s.goroutines.Add(1)
	go resume()
}

// sendUpdates takes an update from the backend only when the client has room for it.
func (s *serverSession) sendUpdates(resume func()) (isParked bool) {
	for s.waitForWindow() && s.ctx.Err() == nil {
		update, err := ReceiveOrPark(s.ctx, s.backend, resume)
		if err != nil {
			s.connection.abortConnection(kv.ConvertError(err))
			return false
		}
		if update == nil {
			return true
		}
		if wasProbed := s.isProbed.Swap(false); update.IsPeriodic && !wasProbed {
			s.periodicUpdate.Store(update)
			continue
		}
		s.sendUpdate(update)
	}
	return false
}

func (s *serverSession) sendUpdate(update *kv.Update) {
	size := estimateSize(update)
	if s.bytesSinceSessionAge += size; s.bytesSinceSessionAge >= sessionAgeIntervalBytes {
		update.SessionAge, s.bytesSinceSessionAge = time.Since(s.startedAt), 0
	}
	var large message
	if size > blockBytes {
		// Its encoding can outlast the client's silence timeout, so heartbeats must continue. A later update carries the Flow.
		large = encodeMessage(s.connection.server.format, Header{Type: FrameSession}, update)
	}
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	// Earlier progress must not follow update.
	s.periodicUpdate.Store(nil)
	if large.payload != nil {
		s.connection.outbox.sendMessage(s.chargeUpdate(large))
	} else {
		s.connection.outbox.sendMessage(s.encodeUpdate(update))
	}
}

// waitForWindow counts as a transfer: a client can read its socket and still not consume its updates.
func (s *serverSession) waitForWindow() bool {
	if s.window.available.Load() <= 0 {
		s.connection.account.BeginTransfer()
		defer s.connection.account.EndTransfer()
	}
	return s.window.waitUntilOpen(s.ctx.Done())
}

// getChangedFlow returns nil if the client has the current Flow.
func (s *serverSession) getChangedFlow() *kv.Flow {
	if s.flowSource == nil {
		return nil
	}
	previous := *s.flow.Load()
	if flow := s.flowSource.GetFlow(previous, s.connection.usedSlots[MethodDo].Load()); flow != previous {
		return new(flow)
	}
	return nil
}

// encodeUpdate adds a changed Flow to update, and charges the account and the window for it. The caller holds sendMutex.
func (s *serverSession) encodeUpdate(update *kv.Update) message {
	if flow := s.getChangedFlow(); flow != nil {
		update.Flow = flow
		s.flow.Store(flow)
	}
	return s.chargeUpdate(encodeMessage(s.connection.server.format, Header{Type: FrameSession}, update))
}

func (s *serverSession) chargeUpdate(next message) message {
	// A larger update closes the window, so the backend's charge for it lasts until the client has consumed it.
	next.charge = s.connection.account.ChargeUnsent(budget.Updates, min(next.getSize(), updateWindowBytes))
	s.window.recordQueued(next.getSize())
	return next
}

// hasSpareWindow leaves half the window to sendUpdates, which may have just found it open, and must not overrun it.
func (s *serverSession) hasSpareWindow() bool { return s.window.available.Load() > updateWindowBytes/2 }

func (s *serverSession) sendHeartbeat() {
	if s.isProbed.Load() || !s.sendMutex.TryLock() {
		return
	}
	defer s.sendMutex.Unlock()
	if s.hasSpareWindow() {
		s.connection.outbox.sendMessage(s.encodeUpdate(cmp.Or(s.periodicUpdate.Swap(nil), &kv.Update{})))
	}
}

// queuePendingUpdate puts periodicUpdate or a changed Flow, if any, into the write of the reply that the caller sends next.
func (s *serverSession) queuePendingUpdate() {
	if s.periodicUpdate.Load() == nil && s.getChangedFlow() == nil || !s.sendMutex.TryLock() {
		return
	}
	defer s.sendMutex.Unlock()
	if s.hasSpareWindow() {
		s.connection.outbox.queueMessage(s.encodeUpdate(cmp.Or(s.periodicUpdate.Swap(nil), &kv.Update{})))
	}
}

// queueMessage passes body to a worker, so that a long attach does not block the read loop.
func (s *serverSession) queueMessage(body payload) error {
	wasIdle, err := s.messages.pushPayload(body)
	if wasIdle {
		s.goroutines.Add(1)
		s.connection.server.workers.StartUrgentTask(s)
	}
	return err
}

// RunTask applies the queued messages in order. After an error the inbox stays
// in its consuming state, so no later message is applied.
func (s *serverSession) RunTask() {
	defer s.goroutines.Done()
	for s.ctx.Err() == nil {
		body, found := s.messages.popPayload()
		if !found {
			return
		}
		next := new(kv.SessionMessage)
		decodedBytes, err := s.connection.decodeMessage(Header{Type: FrameSession}, body, next)
		if err != nil {
			s.connection.abortConnection(err)
			return
		}
		if next.RequestProgress {
			s.isProbed.Store(true)
		}
		if next.Report != nil {
			s.connection.server.heartbeats.setActive(s, next.Report.Active)
		}
		if err := s.backend.Send(next); err != nil {
			s.connection.abortConnection(kv.ConvertError(err))
			return
		}
		s.connection.account.Release(budget.Requests, getWindowCost(body.getSize())+decodedBytes)
	}
}

func (s *serverSession) close() {
	s.cancel()
	s.backend.Close()
	s.goroutines.Wait()
	s.connection.server.heartbeats.setActive(s, false)
}
