// Package drain tracks the gRPC connections of stock etcd clients, and moves the clients off a server.
//
// A server cannot tell whether a connecting client has another endpoint, so until it is
// retired it refuses no connection and fails no call. It closes each connection gracefully,
// about once a minute, and keeps ending long-lived streams, which a client reopens on the next of its endpoints.
package drain

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

const (
	pollInterval = 20 * time.Millisecond
	// A draining connection serves each stream for shortStreamLifetime, until it has ended
	// maxShortStreamCount of them. Its client then probably has no other endpoint.
	shortStreamLifetime = 100 * time.Millisecond
	maxShortStreamCount = 12
	longStreamLifetime  = 10 * time.Second
	// persistentStreamAge is how long a stream must stay on a draining connection to be reported.
	persistentStreamAge = time.Second
	// A connection opened during the drain lasts between 1 and 2 times minConnectionLifetime.
	// Its client then resolves the server's name again.
	minConnectionLifetime = 40 * time.Second
	// A retired server closes one connection each closeInterval on average, and all within maxCloseSpread.
	closeInterval  = 2 * time.Millisecond
	maxCloseSpread = 4 * time.Second
	// maxListedAddressCount bounds Status.UnmanagedClients.
	maxListedAddressCount = 100
	// summaryLifetime lets all pollers of the status share one pass over the connections.
	summaryLifetime = 100 * time.Millisecond
)

// Table holds the connections of one listener. The zero value is ready to use, and drains none.
type Table struct {
	mutex       sync.Mutex
	state       replication.DrainState
	connections map[*connection]struct{}

	summarizedAt time.Time
	hosts        []replication.HostClients
	addresses    []string
}

// connection is guarded by the mutex of its Table.
type connection struct {
	address, host string
	// rank orders the connections for a paced drain, in thousandths.
	rank uint32
	// requestClose sends GOAWAY, and closes the connection when its calls have ended.
	requestClose        func()
	closeTimer          *time.Timer
	draining, isClosing bool
	endedStreamCount    int
	streams             map[*stream]struct{}
}

type stream struct {
	// end is closed, by endTimer, to ask the stream's handler to return.
	end      chan struct{}
	endTimer *time.Timer
	// drainingSince is zero unless the connection is draining.
	drainingSince time.Time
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
	if state == t.state {
		return
	}
	t.state = state
	for c := range t.connections {
		switch {
		case c.isClosing:
		case state.Retired:
			t.scheduleClose(c, rand.N(min(time.Duration(len(t.connections))*closeInterval, maxCloseSpread)))
		case !c.draining && c.rank < state.Admitted:
			t.closeConnection(c)
		case c.draining && state.Admitted == 0:
			c.draining, c.endedStreamCount = false, 0
			c.cancelClose()
			for s := range c.streams {
				s.cancelEnd()
			}
		}
	}
}

// CloseConnections refuses new connections and closes the others gracefully. It returns when none is left or ctx ends.
func (t *Table) CloseConnections(ctx context.Context) {
	t.SetState(replication.DrainState{Admitted: replication.FullAdmission, Retired: true})
	for ctx.Err() == nil && t.countConnections() > 0 {
		time.Sleep(pollInterval)
	}
}

func (t *Table) countConnections() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.connections)
}

func (t *Table) scheduleClose(c *connection, delay time.Duration) {
	c.cancelClose()
	c.closeTimer = time.AfterFunc(delay, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.closeConnection(c)
	})
}

func (c *connection) cancelClose() {
	if c.closeTimer != nil {
		c.closeTimer.Stop()
	}
}

func (t *Table) closeConnection(c *connection) {
	c.draining, c.isClosing = true, true
	c.requestClose()
	for s := range c.streams {
		t.scheduleEnd(c, s)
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
		t.connections = map[*connection]struct{}{}
	}
	c.rank, c.draining, c.streams = rand.Uint32N(replication.FullAdmission), t.state.Admitted > 0, map[*stream]struct{}{}
	if c.draining {
		t.scheduleClose(c, minConnectionLifetime+rand.N(minConnectionLifetime))
	}
	t.connections[c], t.summarizedAt = struct{}{}, time.Time{}
	return true
}

func (t *Table) remove(c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.cancelClose()
	delete(t.connections, c)
	t.summarizedAt = time.Time{}
}

func (t *Table) addStream(c *connection) *stream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := &stream{end: make(chan struct{})}
	c.streams[s] = struct{}{}
	if c.draining {
		t.scheduleEnd(c, s)
	}
	return s
}

func (t *Table) removeStream(c *connection, s *stream) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s.cancelEnd()
	delete(c.streams, s)
}

// scheduleEnd waits even on a closing connection, so that the GOAWAY reaches the client before the end of the stream.
func (t *Table) scheduleEnd(c *connection, s *stream) {
	s.cancelEnd()
	lifetime := shortStreamLifetime
	if c.endedStreamCount >= maxShortStreamCount && !c.isClosing {
		lifetime = longStreamLifetime
	}
	s.drainingSince = time.Now()
	s.endTimer = time.AfterFunc(lifetime, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		select {
		case <-s.end:
		default:
			c.endedStreamCount++
			close(s.end)
		}
	})
}

func (s *stream) cancelEnd() {
	if s.endTimer != nil {
		s.endTimer.Stop()
	}
	s.drainingSince = time.Time{}
}

// isPersistent reports whether the client keeps reopening a stream on this connection.
func (c *connection) isPersistent(now time.Time) bool {
	for s := range c.streams {
		if c.endedStreamCount >= maxShortStreamCount && !s.drainingSince.IsZero() && now.Sub(s.drainingSince) > persistentStreamAge {
			return true
		}
	}
	return false
}

// FillStatus sets the fields of status that describe etcd clients.
func (t *Table) FillStatus(status *replication.Status) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now := time.Now(); now.Sub(t.summarizedAt) >= summaryLifetime {
		t.summarizedAt = now
		t.hosts, t.addresses = t.summarizeConnections(now)
	}
	status.UnmanagedHosts, status.UnmanagedClients = t.hosts, t.addresses
}

func (t *Table) summarizeConnections(now time.Time) (hosts []replication.HostClients, addresses []string) {
	byHost := map[string]replication.HostClients{}
	for c := range t.connections {
		clients := byHost[c.host]
		clients.Host = c.host
		clients.ConnectionCount++
		if c.isPersistent(now) {
			clients.PersistentCount++
		}
		if byHost[c.host] = clients; len(addresses) < maxListedAddressCount {
			addresses = append(addresses, c.address)
		}
	}
	slices.Sort(addresses)
	return slices.SortedFunc(maps.Values(byHost), func(a, b replication.HostClients) int { return cmp.Compare(a.Host, b.Host) }), addresses
}
