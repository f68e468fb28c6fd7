package grpcbudget

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// grpc-go starts a goroutine for every call that arrives, before any admission queue sees it, so a greedy client could
// take all of a server's CPU and memory. A busy server therefore gives each connection a credit of unary calls, as
// HTTP/2's limit on concurrent streams. Further calls wait in the client, and open streams keep flowing.
// A new stream waits there too, but shedding the calls instead loses far more leases; see journal/stock-call-shedding.md.
const (
	// callCapacity is the number of unary calls that a server should have in progress.
	callCapacity = 1024
	minCredit    = 4
	// unlimitedCredit is that of a connection whose server is not busy, or has not yet reached callCapacity.
	unlimitedCredit = 0
	// A server is busy for busyDuration after it has had half of callCapacity.
	busyDuration = 2 * time.Second
)

// getCredit returns the credit of a connection that had previous, and has callCount of a server's totalCount calls in progress,
// which come from callerCount connections. An equal share is the minimum, or a connection that opens late would keep minCredit.
// A credit grows only with its use, so that no backlog arrives at once. A change of under a quarter is not worth a frame.
func getCredit(previous, callCount, totalCount, callerCount int64) int64 {
	share := max(callCount*callCapacity/totalCount, callCapacity/callerCount, minCredit)
	switch grown := min(share, 2*callCount); {
	case totalCount > callCapacity && (previous == unlimitedCredit || 4*share <= 3*previous):
		return share
	case previous != unlimitedCredit && 4*grown >= 5*previous:
		return grown
	}
	return previous
}

// ServerLoad counts the unary calls in progress on a server. The zero value is ready to use.
type ServerLoad struct {
	callCount atomic.Int64
	// callerCount counts the connections with a call in progress.
	callerCount atomic.Int64
	busyAt      atomic.Pointer[time.Time]
}

func (l *ServerLoad) addCall() (callCount int64) {
	if callCount = l.callCount.Add(1); callCount > callCapacity/2 {
		l.busyAt.Store(new(time.Now()))
	}
	return callCount
}

// isBusy reports whether the server's clients may have backlogs.
func (l *ServerLoad) isBusy() bool {
	busyAt := l.busyAt.Load()
	return l.callCount.Load() > callCapacity/2 || busyAt != nil && time.Since(*busyAt) < busyDuration
}

// callCounts holds what a connection has in progress.
type callCounts struct {
	mutex                          sync.Mutex
	callCount, streamCount, credit int64
}

// beginCall counts a unary call until endCall.
func (c *Connection) beginCall() {
	c.calls.mutex.Lock()
	defer c.calls.mutex.Unlock()
	if c.calls.callCount++; c.calls.callCount == 1 {
		c.server.callerCount.Add(1)
	}
	switch credit := getCredit(c.calls.credit, c.calls.callCount, c.server.addCall(), c.server.callerCount.Load()); {
	case c.calls.credit != unlimitedCredit && !c.server.isBusy():
		// Calls in transit are not counted, so a distant client's credit may never grow by use.
		c.calls.credit = unlimitedCredit
		c.writer.setStreamLimit(MaxStreamCount)
	case credit != c.calls.credit:
		c.calls.credit = credit
		c.writer.setStreamLimit(c.calls.streamCount + credit)
	}
}

func (c *Connection) endCall() {
	c.calls.mutex.Lock()
	defer c.calls.mutex.Unlock()
	if c.calls.callCount--; c.calls.callCount == 0 {
		c.server.callerCount.Add(-1)
	}
	c.server.callCount.Add(-1)
}

// addStreams keeps watch and keepalive streams from using up the credit.
func (c *Connection) addStreams(count int64) {
	c.calls.mutex.Lock()
	defer c.calls.mutex.Unlock()
	if c.calls.streamCount += count; c.calls.credit != unlimitedCredit {
		c.writer.setStreamLimit(c.calls.streamCount + c.calls.credit)
	}
}

// ReleaseCredit counts the unary call of ctx as a stream until it calls reacquire, which it must do before it returns.
// A call that waits for long would otherwise block its connection's other calls, and make the server seem busy.
func ReleaseCredit(ctx context.Context) (reacquire func()) {
	c := findConnection(ctx)
	if c == nil {
		return func() {}
	}
	c.endCall()
	c.addStreams(1)
	return func() {
		c.addStreams(-1)
		c.beginCall()
	}
}
