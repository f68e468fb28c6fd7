package grpcbudget

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// grpc-go starts a goroutine for every call that arrives, before any admission queue sees it, so a greedy client could
// take all of a server's CPU and memory. A busy server therefore gives each connection a credit of unary calls, as
// HTTP/2's limit on concurrent streams. Further calls wait in the client, and open streams keep flowing.
// A new keepalive stream waits behind those calls, so the server periodically suspends the limit, and
// refuses the part of the backlog for which it has no room. See journal/stock-overload.md.
const (
	// callCapacity is the number of unary calls that a server should have in progress.
	callCapacity = 1024
	minCredit    = 4
	// unlimitedCredit is that of a connection that has never met a busy server.
	unlimitedCredit = 0
	// A limit lasts between half of maxLimitDuration and all of it, and is then suspended for at least flushDuration.
	maxLimitDuration = 3 * time.Second
	flushDuration    = 500 * time.Millisecond
	// Past maxCallCount calls in progress, a flush admits no call beyond a connection's credit.
	maxCallCount = 4 * callCapacity
	// A server is busy for busyDuration after it has had half of callCapacity.
	busyDuration = 2 * time.Second
)

// getCredit returns the credit of a connection that had previous, and has callCount of a server's totalCount calls in progress.
// It grows only with its use, so that no backlog arrives at once. A change of under a quarter is not worth a frame.
func getCredit(previous, callCount, totalCount int64) int64 {
	credit := max(min(callCount*callCapacity/totalCount, 2*callCount), minCredit)
	switch {
	case totalCount > callCapacity && (previous == unlimitedCredit || 4*credit <= 3*previous):
	case previous != unlimitedCredit && 4*credit >= 5*previous:
	default:
		return previous
	}
	return credit
}

// ServerLoad counts the unary calls in progress on a server. The zero value is ready to use.
type ServerLoad struct {
	callCount atomic.Int64
	busyAt    atomic.Pointer[time.Time]
}

func (l *ServerLoad) addCall() (callCount int64) {
	if callCount = l.callCount.Add(1); callCount > callCapacity/2 {
		l.busyAt.Store(new(time.Now()))
	}
	return callCount
}

// IsBusy reports whether the clients of the server of ctx's call may have backlogs, behind which a new stream would wait.
func IsBusy(ctx context.Context) bool {
	c := findConnection(ctx)
	if c == nil {
		return false
	}
	busyAt := c.server.busyAt.Load()
	return c.server.callCount.Load() > callCapacity/2 || busyAt != nil && time.Since(*busyAt) < busyDuration
}

// callCounts holds what a connection has in progress.
type callCounts struct {
	mutex                          sync.Mutex
	callCount, streamCount, credit int64
	// flushedAt is when the limit was suspended. It is zero while the client has been told its credit.
	flushedAt time.Time
}

func (c *callCounts) isLimited() bool { return c.credit != unlimitedCredit && c.flushedAt.IsZero() }

// beginCall counts a unary call until endCall, and reports whether the server has room for it.
func (c *Connection) beginCall() bool {
	calls := &c.calls
	calls.mutex.Lock()
	defer calls.mutex.Unlock()
	calls.callCount++
	totalCount, wasLimited := c.server.addCall(), calls.isLimited()
	if !calls.flushedAt.IsZero() {
		if time.Since(calls.flushedAt) < flushDuration {
			return totalCount <= maxCallCount || calls.callCount <= calls.credit
		}
		calls.credit, calls.flushedAt = unlimitedCredit, time.Time{}
	}
	if credit := getCredit(calls.credit, calls.callCount, totalCount); credit != calls.credit {
		calls.credit = credit
		c.writer.setStreamLimit(calls.streamCount + credit)
		if !wasLimited {
			time.AfterFunc(maxLimitDuration/2+rand.N(maxLimitDuration/2), c.flushBacklog)
		}
	}
	return true
}

// flushBacklog lets the client send the calls and open the streams that wait for credit.
func (c *Connection) flushBacklog() {
	c.calls.mutex.Lock()
	defer c.calls.mutex.Unlock()
	c.calls.flushedAt = time.Now()
	c.writer.setStreamLimit(MaxStreamCount)
}

func (c *Connection) endCall() {
	c.calls.mutex.Lock()
	defer c.calls.mutex.Unlock()
	c.calls.callCount--
	c.server.callCount.Add(-1)
}

// addStreams keeps watch and keepalive streams from using up the credit.
func (c *Connection) addStreams(count int64) {
	c.calls.mutex.Lock()
	defer c.calls.mutex.Unlock()
	if c.calls.streamCount += count; c.calls.isLimited() {
		c.writer.setStreamLimit(c.calls.streamCount + c.calls.credit)
	}
}
