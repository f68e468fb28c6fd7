package gateway

import (
	"context"
	"net"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

// maxStartupWait is how long connections wait for a starting gateway to reach a cluster.
const maxStartupWait = 1500 * time.Millisecond

// startupListener closes the connections of a gateway that is slow to start. The npm package
// waits for a handshake without a timeout, and so do its keepalive streams that have selected the host.
type startupListener struct {
	net.Listener
	// firstConnection is closed when no more connections are rejected. It may hold one that arrived after the startup.
	firstConnection chan net.Conn
}

// newStartupListener rejects connections from maxStartupWait on, until startupContext ends.
func newStartupListener(startupContext context.Context, listener net.Listener) net.Listener {
	l := &startupListener{Listener: listener, firstConnection: make(chan net.Conn, 1)}
	go l.rejectConnections(startupContext)
	return l
}

func (l *startupListener) rejectConnections(startupContext context.Context) {
	defer close(l.firstConnection)
	if !wakeup.Sleep(startupContext, maxStartupWait) {
		return
	}
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return
		}
		if startupContext.Err() != nil {
			l.firstConnection <- conn
			return
		}
		_ = conn.Close()
	}
}

func (l *startupListener) Accept() (net.Conn, error) {
	if conn, isReceived := <-l.firstConnection; isReceived {
		return conn, nil
	}
	return l.Listener.Accept()
}
