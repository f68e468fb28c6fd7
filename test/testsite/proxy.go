package testsite

import (
	"cmp"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/time/rate"

	"github.com/zorvanne/cutover/test/testsupport"
)

// proxyBufferBytes is the size of a proxy's reads, and of the receive buffers in front of a limiter.
const proxyBufferBytes = 64 << 10

// ProxyConfig describes a Proxy.
type ProxyConfig struct {
	// Address defaults to a free loopback port.
	Address string
	// Backends get the connections in round-robin order.
	Backends []string
	// RequestLimiter and ReplyLimiter, unless nil, limit the bytes to and from the backends. Proxies may share one.
	RequestLimiter, ReplyLimiter *rate.Limiter
}

// Proxy forwards TCP connections, and injects faults into them.
type Proxy struct {
	Address       string
	dropsRequests atomic.Bool

	mutex       sync.Mutex
	connections []*proxiedConnection
}

type proxiedConnection struct {
	downstream, upstream net.Conn
	dropsReplies         atomic.Bool
}

// StartProxy returns a proxy that runs until the test ends.
func StartProxy(tb testing.TB, config ProxyConfig) *Proxy {
	listener, err := net.Listen("tcp", cmp.Or(config.Address, "127.0.0.1:0"))
	testsupport.RequireNoError(tb, err)
	p := &Proxy{Address: listener.Addr().String()}
	var acceptor, copiers sync.WaitGroup
	tb.Cleanup(func() {
		listener.Close()
		acceptor.Wait()
		p.CloseConnections()
		copiers.Wait()
	})
	acceptor.Go(func() {
		for index := 0; ; index++ {
			downstream, err := listener.Accept()
			if err != nil {
				return
			}
			upstream, err := net.Dial("tcp", config.Backends[index%len(config.Backends)])
			if err != nil {
				downstream.Close()
				continue
			}
			c := &proxiedConnection{downstream: downstream, upstream: upstream}
			p.mutex.Lock()
			p.connections = append(p.connections, c)
			p.mutex.Unlock()
			forward := func(destination, source net.Conn, limiter *rate.Limiter, isDropped *atomic.Bool) {
				copyUnlessDropped(destination, source, limiter, isDropped)
				if !p.dropsRequests.Load() && !c.dropsReplies.Load() {
					destination.Close()
				}
			}
			copiers.Go(func() { forward(upstream, downstream, config.RequestLimiter, &p.dropsRequests) })
			copiers.Go(func() { forward(downstream, upstream, config.ReplyLimiter, &c.dropsReplies) })
		}
	})
	return p
}

// copyUnlessDropped returns when source ends.
func copyUnlessDropped(destination, source net.Conn, limiter *rate.Limiter, isDropped *atomic.Bool) {
	buffer := make([]byte, proxyBufferBytes)
	if limiter != nil {
		// The sender must notice the limit, so the kernel may not grow this buffer. Only a closed connection fails.
		_ = source.(*net.TCPConn).SetReadBuffer(proxyBufferBytes)
		buffer = buffer[:min(len(buffer), limiter.Burst())]
	}
	for {
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		if limiter != nil {
			_ = limiter.WaitN(context.Background(), count) // count is at most the burst.
		}
		if !isDropped.Load() {
			_, _ = destination.Write(buffer[:count]) // The other direction's read finds a closed connection.
		}
	}
}

// DropRequests discards all bytes to the backends for good. Neither end learns that the other has closed.
func (p *Proxy) DropRequests() { p.dropsRequests.Store(true) }

// DropReplies is DropRequests for the other direction of the open connections, and of no later one.
func (p *Proxy) DropReplies() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections {
		connection.dropsReplies.Store(true)
	}
}

// CloseConnections closes both ends of the open connections.
func (p *Proxy) CloseConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections {
		connection.downstream.Close()
		connection.upstream.Close()
	}
}
