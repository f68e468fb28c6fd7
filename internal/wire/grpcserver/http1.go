package grpcserver

import (
	"context"
	"net"
	"net/http"
	"sync"
)

// maxHTTP1HeaderBytes keeps a header within the allowance that a connection has outside the budget.
const maxHTTP1HeaderBytes = 32 << 10

// http1ConnKey is the key of the net.Conn in the context of an HTTP/1 request.
type http1ConnKey struct{}

// serveHTTP1 gives conn an http.Server of its own, which can then be told to close just that connection.
func (c *Connection) serveHTTP1(conn net.Conn) {
	listener := &singleListener{conn: conn, done: make(chan struct{})}
	server := &http.Server{
		Handler: http.HandlerFunc(c.serveHTTP), ReadHeaderTimeout: openingTimeout, MaxHeaderBytes: maxHTTP1HeaderBytes,
		BaseContext: func(net.Listener) context.Context { return context.WithValue(c.base, http1ConnKey{}, conn) },
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				_ = listener.Close()
			}
		},
	}
	defer c.onClosing(func() { server.SetKeepAlivesEnabled(false) })()
	// Serve fails when the connection has ended.
	_ = server.Serve(listener)
}

// singleListener accepts one connection, and then waits for its Close.
type singleListener struct {
	conn       net.Conn
	isAccepted bool
	done       chan struct{}
	closeOnce  sync.Once
}

func (l *singleListener) Accept() (net.Conn, error) {
	if l.isAccepted {
		<-l.done
		return nil, net.ErrClosed
	}
	l.isAccepted = true
	return l.conn, nil
}

func (l *singleListener) Close() error {
	l.closeOnce.Do(func() { close(l.done) })
	return nil
}

func (l *singleListener) Addr() net.Addr { return l.conn.LocalAddr() }
