package drain

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// A draining connection serves each stream for shortStreamLifetime, until it has ended
	// maxShortStreamCount of them. Its client then probably has no other endpoint.
	shortStreamLifetime = 100 * time.Millisecond
	maxShortStreamCount = 12
	longStreamLifetime  = 10 * time.Second
	// slowReturnWeight is how many streams one counts for whose client takes about 0.5 s longer to return.
	slowReturnWeight = 4
	// recountPeriod exceeds the time in which a source-only client's stream makes isReturning true on some node: about 2 s for each node.
	recountPeriod = 20 * time.Second
	// persistentStreamAge is how long a stream must stay on a draining connection to be reported.
	persistentStreamAge = time.Second
	// reopenPeriod exceeds the time that a client takes to reopen a stream, and persistentStreamAge after that.
	reopenPeriod = 2 * time.Second
	// maxRedirectCount bounds the consecutive streams of one connection for which TryRedirect succeeds.
	maxRedirectCount = 2
)

type streamKey struct{}

// Stream is the drain's view of one gRPC stream. Its handler ends it, with Unavailable.
type Stream struct {
	// Library is the client's.
	Library replication.EtcdLibrary
	// HasReturned is true if the drain has ended an earlier stream of the connection.
	HasReturned bool

	table      *Table
	connection *connection
	// probeIndex is the result of recordArrival for a unary call.
	probeIndex uint64
	// The other fields are guarded by the mutex of table.
	moveSignal, closeSignal chan struct{}
	timer                   *time.Timer
	// drainingSince is zero unless the connection is draining.
	drainingSince time.Time
	isRedirected  bool
}

// GetStream returns the Stream of a handler's context. That of a unary call, or one that no Table tracks, gets no signal.
func GetStream(ctx context.Context) *Stream {
	if s, found := ctx.Value(streamKey{}).(*Stream); found {
		return s
	}
	return &Stream{Library: IdentifyLibrary(ctx)}
}

// GetMoveSignal returns a channel that is closed when the stream should end, if its client can
// continue elsewhere without harm. That never happens unless Library.CanMove.
func (s *Stream) GetMoveSignal() <-chan struct{} { return s.moveSignal }

// GetCloseSignal returns a channel that is closed when the stream must end, because the server is about to stop.
func (s *Stream) GetCloseSignal() <-chan struct{} { return s.closeSignal }

// TryRedirect reports whether a stream that is costly to set up should end at once, since it would be moved
// anyway. It returns false for a client that keeps coming back, so that one without another endpoint is served.
func (s *Stream) TryRedirect() bool {
	// The npm client doubles its delay after each stream that ends early.
	if s.table == nil || s.Library != replication.LibraryClientv3 {
		return false
	}
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	c := s.connection
	if !c.draining || c.endedStreamCount >= maxShortStreamCount || c.redirectCount == maxRedirectCount {
		c.redirectCount = 0
		return false
	}
	c.redirectCount++
	s.isRedirected = true
	return true
}

// RecordSlowReturn counts an ending stream with slowReturnWeight in isReturning, so that its client is reported as early as any other.
func (s *Stream) RecordSlowReturn() {
	if !s.HasReturned {
		return
	}
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	s.connection.slowReturnCount++
}

func (t *Table) addStream(c *connection, library replication.EtcdLibrary) *Stream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := &Stream{Library: library, table: t, connection: c, moveSignal: make(chan struct{}), closeSignal: make(chan struct{})}
	c.streams[s], s.HasReturned = struct{}{}, c.endedStreamCount > 0
	if c.draining {
		t.scheduleEnd(s)
	}
	return s
}

func (t *Table) removeStream(s *Stream) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c := s.connection
	if s.isRedirected || isClosed(s.moveSignal) {
		c.streamEndedAt = time.Now()
		c.updateUsage(func(used *usage) { used.wasRedirected = true })
	}
	s.cancelEnd()
	delete(c.streams, s)
}

// scheduleEnd waits even on a closing connection, so that the GOAWAY reaches the client before the end of the stream.
func (t *Table) scheduleEnd(s *Stream) {
	if s.drainingSince.IsZero() {
		s.drainingSince = time.Now()
	}
	c, signal, lifetime := s.connection, s.moveSignal, shortStreamLifetime
	switch {
	case t.state.Retired && c.isClosing:
		signal = s.closeSignal
	case !s.Library.CanMove():
		return
	case c.endedStreamCount >= maxShortStreamCount && !c.isClosing:
		lifetime = longStreamLifetime
	}
	if s.timer != nil {
		s.timer.Stop()
	}
	s.timer = time.AfterFunc(lifetime, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if !isClosed(signal) {
			c.endedStreamCount++
			close(signal)
		}
	})
}

func (s *Stream) cancelEnd() {
	if s.timer != nil {
		s.timer.Stop()
	}
	s.drainingSince = time.Time{}
}

// isPersistent reports whether the client keeps a stream on this connection, or keeps reopening one, despite the drain.
func (c *connection) isPersistent(now time.Time) bool {
	for s := range c.streams {
		if !s.drainingSince.IsZero() && now.Sub(s.drainingSince) > persistentStreamAge {
			return true
		}
	}
	return c.endedStreamCount > maxShortStreamCount && c.mayReopenStream(now)
}

// isReturning reports whether the client's streams have come back a few times. That also happens by chance
// to a client that lists the gateways, so it must not prolong a stream. See journal/bug-retire-scenario-times-out.md.
func (c *connection) isReturning() bool {
	// An npm keepalive stream reopens without delay, so it never increments slowReturnCount.
	if c.endedStreamCount >= maxShortStreamCount && c.getUsage().library == replication.LibraryNode {
		return true
	}
	return c.slowReturnCount > 0 && c.endedStreamCount+(slowReturnWeight-1)*c.slowReturnCount > maxShortStreamCount
}

func (c *connection) mayReopenStream(now time.Time) bool {
	return now.Sub(c.streamEndedAt) < reopenPeriod
}

func (t *Table) expireReopeningConnections(now time.Time) {
	for len(t.reopeningConnections) > 0 && !t.reopeningConnections[0].mayReopenStream(now) {
		t.reopeningConnections[0] = nil
		t.reopeningConnections = t.reopeningConnections[1:]
	}
}

func isClosed(signal chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
