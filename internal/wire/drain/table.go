// Package drain tracks the gRPC connections of stock etcd clients, and moves the clients off a server.
//
// A server cannot tell whether a connecting client has another endpoint, so until it is retired it
// refuses no connection and fails no call. If the client's library is known to continue elsewhere, it keeps
// ending long-lived streams, which the client reopens on the next of its endpoints. About once a minute it also closes
// the connection gracefully, if a redial may reach another server. It only reports the clients of other libraries.
// A server that can serve no call at all sends its clients to their other endpoints.
package drain

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/grpcbudget"
)

const (
	pollInterval = 20 * time.Millisecond
	// A connection opened during the drain lasts between 1 and 2 times minConnectionLifetime.
	// Its client then resolves the server's name again.
	minConnectionLifetime = 40 * time.Second
	// A retired server closes one connection each closeInterval on average, and all within maxCloseSpread.
	closeInterval  = 2 * time.Millisecond
	maxCloseSpread = 4 * time.Second
	// shutdownTimeout bounds the wait for clients to finish their calls and leave.
	shutdownTimeout = 6 * time.Second
	// CircuitBreakerPeriod is for how long the npm package avoids a host after three failures. A gateway that stops with such a client serves for that
	// long first, because in a rolling restart the client may still avoid the gateway that has just returned.
	CircuitBreakerPeriod = 5 * time.Second
)

// Table holds the connections of one listener. The zero value is ready to use, and drains none.
type Table struct {
	// IsGateway makes the status list every closed connection, for comparison with a node's recent callers.
	IsGateway bool
	// Load counts the calls of the listener's connections.
	Load grpcbudget.ServerLoad

	// isUnusable spares each call the mutex.
	isUnusable atomic.Bool
	// isStopping keeps the table retired.
	isStopping atomic.Bool
	// outageCheckCount counts the checks since the server last served or completed a request.
	outageCheckCount atomic.Int64
	// checkCount counts all checks of MeasureOutages, and a bridge's last report of a busy server expires when it
	// reaches peerBusyUntilCheck. That excludes a pause of this process, in which no report can arrive.
	checkCount, peerBusyUntilCheck atomic.Int64

	mutex       sync.Mutex
	startedAt   time.Time
	state       replication.DrainState
	connections map[*connection]struct{}
	// hostCounts counts the connections by host.
	hostCounts map[string]int
	departures departureLog
	// reopeningConnections holds, in the order of their removal, the drained connections whose clients may be about to reopen a stream.
	reopeningConnections []*connection

	summarizedAt time.Time
	hosts        []replication.HostClients
	addresses    []string
}

// connection is guarded by the mutex of its Table.
type connection struct {
	address, host, listenAddress string
	openedAt                     time.Time
	// isDirect is true if the :authority of the first call is listenAddress. clientv3 sets it to the endpoint that it dialed.
	isDirect atomic.Bool
	// hasRefusedCall is true if the connection must close, so that its client uses its other endpoints.
	hasRefusedCall bool
	// rank orders the connections for a paced drain, in thousandths.
	rank uint32
	// requestClose sends GOAWAY, and closes the connection when its calls have ended.
	requestClose        func()
	closeTimer          *time.Timer
	draining, isClosing bool
	isClosedByClient    atomic.Bool

	streams                                          map[*Stream]struct{}
	endedStreamCount, slowReturnCount, redirectCount int
	// streamEndedAt is when the drain last ended a stream.
	streamEndedAt time.Time

	// usageMutex alone guards usage and arrivals, so that a call does not contend for the Table.
	usageMutex sync.Mutex
	usage      usage
	arrivals   arrivalLog
}

func (c *connection) getUsage() usage {
	c.usageMutex.Lock()
	defer c.usageMutex.Unlock()
	return c.usage
}

func (c *connection) updateUsage(update func(*usage)) {
	c.usageMutex.Lock()
	defer c.usageMutex.Unlock()
	update(&c.usage)
}

// Run follows getState until ctx ends.
func (t *Table) Run(ctx context.Context, getState func() replication.DrainState) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		t.SetState(getState())
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// SetState starts, advances or undoes the drain.
func (t *Table) SetState(state replication.DrainState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state == t.state || t.isStopping.Load() && !state.Retired {
		return
	}
	t.state = state
	t.isUnusable.Store(state.UnusableReason != "")
	for c := range t.connections {
		switch {
		case state.Retired:
			t.scheduleDrain(c, rand.N(min(time.Duration(len(t.connections))*closeInterval, maxCloseSpread)))
		case !c.draining && c.rank < state.Admitted:
			t.drainConnection(c)
		case c.draining && !c.isClosing && state.Admitted == 0:
			c.draining, c.endedStreamCount, c.slowReturnCount = false, 0, 0
			c.cancelDrain()
			for s := range c.streams {
				s.cancelEnd()
			}
		}
	}
}

func (t *Table) hasNpmClient() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for c := range t.connections {
		if c.getUsage().library == replication.LibraryNode {
			return true
		}
	}
	return false
}

// NewServeContext returns the context of a server that lets its clients finish their calls and leave when ctx ends.
func (t *Table) NewServeContext(ctx context.Context) (context.Context, context.CancelFunc) {
	serveContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		defer cancel()
		t.CloseConnections(serveContext, shutdownTimeout)
	})
	return serveContext, func() {
		stop()
		cancel()
	}
}

// CloseConnections refuses new connections and closes the others gracefully. It returns when none is left,
// when ctx ends, or after timeout. A gateway with an npm client first serves every client for CircuitBreakerPeriod.
func (t *Table) CloseConnections(ctx context.Context, timeout time.Duration) {
	if t.IsGateway && t.hasNpmClient() {
		wakeup.Sleep(ctx, CircuitBreakerPeriod)
	}
	t.isStopping.Store(true)
	t.SetState(replication.DrainState{Admitted: replication.FullAdmission, Retired: true})
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil && t.countConnections() > 0 {
		time.Sleep(pollInterval)
	}
}

func (t *Table) countConnections() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.connections)
}

func (t *Table) scheduleDrain(c *connection, delay time.Duration) {
	c.cancelDrain()
	var timer *time.Timer
	timer = time.AfterFunc(delay, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if c.closeTimer == timer {
			t.drainConnection(c)
		}
	})
	c.closeTimer = timer
}

func (t *Table) scheduleNextDrain(c *connection) {
	t.scheduleDrain(c, minConnectionLifetime+rand.N(minConnectionLifetime))
}

func (c *connection) cancelDrain() {
	if c.closeTimer != nil {
		c.closeTimer.Stop()
		c.closeTimer = nil
	}
}

// shouldStayOpen reports whether a redial would reach this server again, or a new connection has yet to show that by a call.
// A redial cannot be distinguished from the start of another client of the host, so a needless one can block a retire.
func (c *connection) shouldStayOpen(used usage) bool {
	if used.library == "" {
		return time.Since(c.openedAt) < minConnectionLifetime
	}
	return used.library == replication.LibraryClientv3 && c.isDirect.Load() && !c.hasRefusedCall
}

// drainConnection closes c only if its client will dial again at once. A client that
// waits for its next call would be invisible until then, although it depends on this server.
func (t *Table) drainConnection(c *connection) {
	if c.isReturning() {
		c.updateUsage(func(used *usage) { used.returningUntil = time.Now().Add(recountPeriod) })
	}
	used := c.getUsage()
	library := used.getLibrary()
	switch c.draining = true; {
	case c.isClosing:
	case !t.state.Retired && c.shouldStayOpen(used):
		// Without this reset, any client that keeps opening new streams would reach maxShortStreamCount.
		c.endedStreamCount, c.slowReturnCount = 0, 0
		t.scheduleNextDrain(c)
	case !t.state.Retired && t.hostCounts[c.host] <= 2*replication.MaxListedConnectionCount && t.departures.isRedialDue(c.host, time.Now()):
		// Two clients that redial together could exchange their usage. A host's count includes the closing connections.
		t.scheduleDrain(c, pollInterval)
		return
	case t.state.Retired || library == replication.LibraryClientv3 || library.CanMove() && len(c.streams) > 0:
		c.isClosing, used.wasRedirected = true, used.wasRedirected || len(c.streams) > 0
		t.departures.addDeparture(c.host, departure{usage: used, time: time.Now(), isDrained: true})
		c.requestClose()
	default:
		t.scheduleNextDrain(c)
	}
	for s := range c.streams {
		t.scheduleEnd(s)
	}
}

// add reports whether the server accepts c.
func (t *Table) add(c *connection) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.state.Retired {
		return false
	}
	if t.connections == nil {
		t.connections, t.hostCounts = map[*connection]struct{}{}, map[string]int{}
	}
	c.rank, c.draining, c.streams = rand.Uint32N(replication.FullAdmission), t.state.Admitted > 0, map[*Stream]struct{}{}
	if c.usage = t.departures.takeUsage(c.host, time.Now()); c.draining {
		t.scheduleNextDrain(c)
	}
	t.connections[c], t.summarizedAt = struct{}{}, time.Time{}
	t.hostCounts[c.host]++
	return true
}

// remove does nothing if c has been removed.
func (t *Table) remove(c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, found := t.connections[c]; !found {
		return
	}
	if t.hostCounts[c.host]--; t.hostCounts[c.host] == 0 {
		delete(t.hostCounts, c.host)
	}
	if !c.isClosing {
		used := c.getUsage()
		// A gateway reports replaced departures too, and a node none without a call.
		isVoluntary := c.isClosedByClient.Load() && !t.IsGateway && !used.calledAt.IsZero()
		t.departures.addDeparture(c.host, departure{usage: used, time: time.Now(), isVoluntary: isVoluntary, isClosedByClient: c.isClosedByClient.Load()})
	} else if now := time.Now(); c.mayReopenStream(now) {
		t.expireReopeningConnections(now)
		t.reopeningConnections = append(t.reopeningConnections, c)
	}
	c.cancelDrain()
	delete(t.connections, c)
	t.summarizedAt = time.Time{}
}
