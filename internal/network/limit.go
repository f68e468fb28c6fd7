package network

import (
	"container/list"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"syscall"

	"github.com/zorvanne/cutover/internal/network/socket"
)

const (
	// descriptorReserve is what clients leave of the process's descriptors. A third of it is for bridges, the
	// orchestrator and refusals on the clients' listener; the rest is for the other listeners, dials and files.
	descriptorReserve = 1536
	// A listener for peers or nodes gets the reserve over internalDivisor, and the debug listener over debugDivisor.
	internalDivisor, debugDivisor = 6, 24
	// minConnectionCount is what the peers of a Raft node need.
	minConnectionCount = 16
)

// getDescriptorBudget returns the process's descriptor limit and the part of it that clients must leave.
func getDescriptorBudget() (limit, reserve int64) {
	var current syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &current) // It fails only for an invalid resource.
	limit = int64(min(current.Cur, 1<<30))
	return limit, min(descriptorReserve, limit/2)
}

// GetMaxClientCount returns how many client connections this process serves at once.
func GetMaxClientCount() int64 {
	limit, reserve := getDescriptorBudget()
	return limit - reserve
}

func getMaxConnectionCount(class Class) int64 {
	limit, reserve := getDescriptorBudget()
	if class != ClassClient {
		return max(minConnectionCount, reserve/internalDivisor)
	}
	return limit - reserve*2/3
}

// ListenForDebug returns a TCP listener on address for a few connections, to which no fault applies.
func ListenForDebug(address string) (net.Listener, error) {
	_, reserve := getDescriptorBudget()
	return listenWithLimit(address, max(minConnectionCount, reserve/debugDivisor))
}

func listenWithLimit(address string, maxCount int64) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	tcp := listener.(*net.TCPListener)
	return &limitedListener{
		TCPListener: tcp, maxCount: maxCount, releaseSocket: socket.CloseListenerFirstAtExit(tcp),
		idleByHost: map[netip.Addr]*list.List{}, busiest: list.New(),
	}, nil
}

// limitedListener holds at most maxCount connections. A further one replaces an idle connection; see findReplaced.
// If none is idle, it is closed at once, so that its client tries another server.
type limitedListener struct {
	*net.TCPListener
	maxCount      int64
	releaseSocket func()

	mutex sync.Mutex
	count int64
	// idle holds the *countedConnection values that are idle, the oldest first.
	idle list.List
	// idleByHost holds them for each host that has any. busiest is the list that last grew beyond all others.
	idleByHost map[netip.Addr]*list.List
	busiest    *list.List
}

func (l *limitedListener) Close() error {
	l.releaseSocket()
	return l.TCPListener.Close()
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		replaced, isAdmitted := l.admitConnection()
		if replaced != nil {
			_ = replaced.Close()
		}
		if isAdmitted {
			socket.UseLinearTimeouts(conn)
			socket.DelayAcks(conn)
			raw := socket.WrapRaw(conn)
			counted := &countedConnection{
				Conn: raw, TryWriter: socket.NewTryWriter(raw), Parker: socket.NewParker(raw), listener: l,
				host: conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(),
			}
			counted.setIdle(true)
			return counted, nil
		}
		_ = conn.Close()
	}
}

// admitConnection counts a new connection if there is room for it once the caller has closed replaced.
func (l *limitedListener) admitConnection() (replaced *countedConnection, isAdmitted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count >= l.maxCount {
		if l.idle.Len() == 0 {
			return nil, false
		}
		replaced = l.findReplaced()
		replaced.removeFromListener()
	}
	l.count++
	return replaced, true
}

// findReplaced returns the connection that has been idle for longest, unless the busiest host has more idle ones than
// its host. So a host that opens connections without completing a handshake replaces only its own.
func (l *limitedListener) findReplaced() *countedConnection {
	oldest := l.idle.Front().Value.(*countedConnection)
	if l.busiest.Len() > l.idleByHost[oldest.host].Len() {
		return l.busiest.Front().Value.(*countedConnection)
	}
	return oldest
}

// MarkInUse keeps a full listener from closing conn for a new connection. An accepted connection is idle until
// its server calls this, after the handshake. A wrapper of that connection needs a NetConn method, as tls.Conn has.
// Unless socket.MarkClient has marked conn, it also gets socket.CloseFirstAtExit.
func MarkInUse(conn net.Conn) {
	switch c := conn.(type) {
	case *countedConnection:
		release := socket.CloseFirstAtExit(c.Conn)
		c.listener.mutex.Lock()
		defer c.listener.mutex.Unlock()
		c.removeFromIdleList()
		if c.isRemoved || c.releaseSocket != nil {
			release()
		} else {
			c.releaseSocket = release
		}
	case interface{ NetConn() net.Conn }:
		MarkInUse(c.NetConn())
	}
}

// TrackHTTPState is the ConnState of an http.Server. A connection is in use from a request's header until its response.
func TrackHTTPState(conn net.Conn, state http.ConnState) {
	if state == http.StateActive || state == http.StateIdle {
		setIdle(conn, state == http.StateIdle)
	}
}

func setIdle(conn net.Conn, isIdle bool) {
	switch c := conn.(type) {
	case *countedConnection:
		c.setIdle(isIdle)
	case interface{ NetConn() net.Conn }:
		setIdle(c.NetConn(), isIdle)
	}
}

type countedConnection struct {
	net.Conn
	socket.TryWriter
	socket.Parker
	listener *limitedListener
	host     netip.Addr
	// listener.mutex guards the fields below. The elements are nil while the connection is in use.
	idleElement, hostElement *list.Element
	isRemoved                bool
	releaseSocket            func()
}

func (c *countedConnection) setIdle(isIdle bool) {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	c.removeFromIdleList()
	if !isIdle || c.isRemoved {
		return
	}
	l := c.listener
	ofHost := l.idleByHost[c.host]
	if ofHost == nil {
		ofHost = list.New()
		l.idleByHost[c.host] = ofHost
	}
	c.idleElement, c.hostElement = l.idle.PushBack(c), ofHost.PushBack(c)
	if ofHost.Len() > l.busiest.Len() {
		l.busiest = ofHost
	}
}

// removeFromIdleList and removeFromListener need listener.mutex.
func (c *countedConnection) removeFromIdleList() {
	if c.idleElement != nil {
		c.listener.idle.Remove(c.idleElement)
		ofHost := c.listener.idleByHost[c.host]
		if ofHost.Remove(c.hostElement); ofHost.Len() == 0 {
			delete(c.listener.idleByHost, c.host)
		}
		c.idleElement, c.hostElement = nil, nil
	}
}

func (c *countedConnection) removeFromListener() {
	c.removeFromIdleList()
	if !c.isRemoved {
		c.isRemoved = true
		c.listener.count--
	}
}

func (c *countedConnection) Close() error {
	c.listener.mutex.Lock()
	c.removeFromListener()
	if c.releaseSocket != nil {
		c.releaseSocket()
	}
	c.listener.mutex.Unlock()
	return c.Conn.Close()
}

// NetConn returns the wrapped connection.
func (c *countedConnection) NetConn() net.Conn { return c.Conn }
