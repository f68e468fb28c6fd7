package network

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/zorvanne/cutover/internal/network/socket"
)

const (
	// descriptorReserve is what clients leave of the process's descriptors. A third of it is for
	// bridges, the orchestrator and refusals on the clients' listener; the rest is for peers and files.
	descriptorReserve = 1536
	// maxInternalConnections bounds a listener that serves only peers or nodes.
	maxInternalConnections = 256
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
	if class != ClassClient {
		return maxInternalConnections
	}
	limit, reserve := getDescriptorBudget()
	return limit - reserve*2/3
}

// limitedListener closes each connection beyond maxCount at once, so that its client tries another node.
type limitedListener struct {
	*net.TCPListener
	maxCount int64
	count    atomic.Int64
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		if l.count.Add(1) <= l.maxCount {
			raw := socket.WrapRaw(conn)
			return &countedConnection{Conn: raw, TryWriter: socket.NewTryWriter(raw), Parker: socket.NewParker(raw), listener: l}, nil
		}
		l.count.Add(-1)
		_ = conn.Close()
	}
}

type countedConnection struct {
	net.Conn
	socket.TryWriter
	socket.Parker
	listener  *limitedListener
	closeOnce sync.Once
}

func (c *countedConnection) Close() error {
	c.closeOnce.Do(func() { c.listener.count.Add(-1) })
	return c.Conn.Close()
}

// NetConn returns the wrapped connection.
func (c *countedConnection) NetConn() net.Conn { return c.Conn }
