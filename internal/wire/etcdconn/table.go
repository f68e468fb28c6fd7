// Package etcdconn serves the gRPC connections of stock etcd clients. It lists them for the status,
// and closes them when the server cannot serve or stops, so that their clients use another server.
package etcdconn

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/network/access"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// A server that stops closes one connection each closeInterval on average, and all within maxCloseSpread.
	closeInterval  = 2 * time.Millisecond
	maxCloseSpread = 4 * time.Second
	// goAwayDelay lets a GOAWAY reach the client before the end of a stream, which it then reopens elsewhere.
	goAwayDelay = 100 * time.Millisecond
	// shutdownTimeout bounds the wait for clients to finish their calls and leave.
	shutdownTimeout = 6 * time.Second
	// Calls that still wait at abandonTimeout get an error, because npm repeats a write whose connection just closes.
	abandonTimeout = shutdownTimeout - time.Second
	// circuitBreakerPeriod is for how long the npm package avoids a host after three failures.
	circuitBreakerPeriod = 5 * time.Second
	// maxListedAddressCount bounds Status.UnmanagedClients.
	maxListedAddressCount = 100
	// summaryLifetime lets all pollers of the status share one pass over the connections.
	summaryLifetime = 100 * time.Millisecond
)

// Table holds the connections of one listener. The zero value is ready to use.
type Table struct {
	// IsGateway makes a server that stops with an npm client serve for circuitBreakerPeriod first,
	// because in a rolling restart that client may still avoid the gateway that has just returned.
	IsGateway bool
	// AdmitsOnlyClients permits no key to a certificate with another role. It can still read the server's status.
	AdmitsOnlyClients bool

	// waitingCalls maps each *Call that waits for the store to its outageAction.
	waitingCalls sync.Map
	rules        atomic.Pointer[Rules]
	// unusableReason is nil unless the server can serve no call.
	unusableReason atomic.Pointer[string]
	isDegraded     atomic.Bool
	// outageCheckCount counts the checks since the server last served or completed a request.
	outageCheckCount atomic.Int64

	mutex        sync.Mutex
	isStopping   bool
	connections  map[*connection]struct{}
	summarizedAt time.Time
	hosts        []replication.HostClients
	addresses    []string
}

type connection struct {
	caller Caller
	policy *access.Policy
	host   string
	// library is that of the first call. A proxy may carry several on one connection, so it selects no answer.
	library atomic.Pointer[replication.EtcdLibrary]
	// hasOtherLibrary means that some call was not of clientv3.
	hasOtherLibrary atomic.Bool
	// hasLibrarySession means that a proxy has carried a session of this module's client library on it.
	hasLibrarySession atomic.Bool
	isLimitedClient   bool
	// isObserver means that the caller is an orchestrator, a bridge or a command, which polls the server's status.
	isObserver atomic.Bool
	// abort resets the connection.
	abort func()
	// requestClose sends GOAWAY, and closes the connection when its calls have ended. It does not block.
	requestClose     func()
	isCloseScheduled atomic.Bool
	// stopSignal is closed when the streams must end, because the server stops or a certificate is about to expire.
	stopSignal chan struct{}
	drainOnce  sync.Once
}

// drain moves the client's further calls, and then its streams, to another connection. It does not block.
func (c *connection) drain() {
	c.drainOnce.Do(func() {
		c.requestClose()
		time.AfterFunc(goAwayDelay, func() { close(c.stopSignal) })
	})
}

// mayHaveEtcdClient is false while c has carried sessions of the client library, and no other call.
func (c *connection) mayHaveEtcdClient() bool {
	return c.library.Load() != nil || !c.hasLibrarySession.Load()
}

// MarkAsObserver stops counting the call's connection as a client's, and reports whether it did. A client with limits
// is never an observer.
func (c *Call) MarkAsObserver() bool {
	c.connection.isObserver.Store(!c.connection.isLimitedClient)
	return !c.connection.isLimitedClient
}

func (c *connection) getLibrary() replication.EtcdLibrary {
	if library := c.library.Load(); library != nil {
		return *library
	}
	return libraryUnknown
}

// addConnection reports whether the server accepts c.
func (t *Table) addConnection(c *connection) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isStopping || t.isDegraded.Load() {
		return false
	}
	if t.connections == nil {
		t.connections = map[*connection]struct{}{}
	}
	t.connections[c] = struct{}{}
	return true
}

func (t *Table) removeConnection(c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.connections, c)
}

// FillStatus sets the fields of status that describe etcd clients.
func (t *Table) FillStatus(status *replication.Status) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now := time.Now(); now.Sub(t.summarizedAt) >= summaryLifetime {
		t.summarizedAt = now
		t.hosts, t.addresses = t.summarizeConnections()
	}
	status.UnmanagedHosts, status.UnmanagedClients = t.hosts, t.addresses
}

func (t *Table) summarizeConnections() (hosts []replication.HostClients, addresses []string) {
	type hostKey struct {
		host    string
		library replication.EtcdLibrary
		group   string
	}
	counts := map[hostKey]int64{}
	for c := range t.connections {
		if !c.mayHaveEtcdClient() || c.isObserver.Load() {
			continue
		}
		counts[hostKey{c.host, c.getLibrary(), c.caller.FindGroup(t.rules.Load())}]++
		if len(addresses) < maxListedAddressCount {
			addresses = append(addresses, c.caller.Address)
		}
	}
	for key, count := range counts {
		hosts = append(hosts, replication.HostClients{
			Host: key.host, Library: key.library, Group: key.group, ConnectionCount: count,
		})
	}
	slices.SortFunc(hosts, func(a, b replication.HostClients) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Library, b.Library), cmp.Compare(a.Group, b.Group))
	})
	slices.Sort(addresses)
	return hosts, addresses
}

// NewServeContext returns the context of a server that lets its clients finish their calls and leave when ctx ends.
func (t *Table) NewServeContext(ctx context.Context) (context.Context, context.CancelFunc) {
	serveContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		defer cancel()
		t.CloseConnections(serveContext)
	})
	return serveContext, func() {
		stop()
		cancel()
	}
}

// CloseConnections refuses new connections and closes the others gracefully. It returns when none is left, when ctx
// ends, or after shutdownTimeout. It must be called at most once.
func (t *Table) CloseConnections(ctx context.Context) {
	if t.IsGateway && t.hasNpmClient() {
		wakeup.Sleep(ctx, circuitBreakerPeriod)
	}
	t.scheduleCloses()
	ctx, cancel := context.WithTimeout(ctx, shutdownTimeout)
	defer cancel()
	for start := time.Now(); ctx.Err() == nil && t.countConnections() > 0; {
		if time.Since(start) >= abandonTimeout {
			for _, action := range t.waitingCalls.Range {
				action.(outageAction).cancel()
			}
		}
		wakeup.Sleep(ctx, checkInterval)
	}
}

func (t *Table) scheduleCloses() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isStopping = true
	spread := min(time.Duration(len(t.connections))*closeInterval, maxCloseSpread)
	for c := range t.connections {
		time.AfterFunc(rand.N(spread), c.drain)
	}
}

func (t *Table) hasNpmClient() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for c := range t.connections {
		if c.getLibrary() == replication.LibraryNode {
			return true
		}
	}
	return false
}

// countConnections omits those of the client library, whose sessions have their own shutdown.
func (t *Table) countConnections() (count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for c := range t.connections {
		if c.mayHaveEtcdClient() {
			count++
		}
	}
	return count
}
