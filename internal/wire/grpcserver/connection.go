package grpcserver

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/peer"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/h2server"
)

const (
	// maxInFlightBytes bounds the requests of a connection's running unary calls. Further calls wait, unread.
	maxInFlightBytes = 64 << 20
	// openingTimeout bounds the wait for the first bytes, and for the header of an HTTP/1.1 request.
	openingTimeout = 10 * time.Second
)

// http1Openings are the first bytes of the methods of HTTP/1.1.
var http1Openings = []string{"GET ", "POST", "HEAD", "PUT ", "DELE", "OPTI", "PATC"}

type connectionKey struct{}

// Connection is one client's connection.
type Connection struct {
	server       *Server
	conn         net.Conn
	account      *budget.Account
	interceptors Interceptors
	// base is the parent of each call's context. It is never cancelled, so calls share no lock through it.
	base     context.Context
	inFlight *semaphore.Weighted
	// lanes holds those of reads and of other calls, for Server.scheduler and then for Server.uploadScheduler.
	lanes       [4]lane
	streamCount atomic.Int64
	handlers    sync.WaitGroup
	// closing ends at CloseGracefully.
	closing      context.Context
	beginClosing context.CancelFunc
}

// NewConnection returns the server's side of conn. Its handlers get the values of ctx, and conn's addresses as the
// peer.Peer. The caller closes account after Serve.
func (s *Server) NewConnection(ctx context.Context, conn net.Conn, account *budget.Account, interceptors Interceptors,
) *Connection {
	c := &Connection{
		server: s, conn: conn, account: account, interceptors: interceptors,
		inFlight: semaphore.NewWeighted(maxInFlightBytes),
	}
	c.lanes = [...]lane{
		{scheduler: s.scheduler, isRead: true}, {scheduler: s.scheduler},
		{scheduler: s.uploadScheduler, isRead: true}, {scheduler: s.uploadScheduler},
	}
	ctx = context.WithValue(context.WithoutCancel(ctx), connectionKey{}, c)
	c.base = peer.NewContext(ctx, &peer.Peer{Addr: conn.RemoteAddr(), LocalAddr: conn.LocalAddr()})
	c.closing, c.beginClosing = context.WithCancel(context.Background())
	return c
}

func findConnection(ctx context.Context) *Connection {
	c, _ := ctx.Value(connectionKey{}).(*Connection)
	return c
}

// Serve returns when the connection is closed and its handlers have returned.
func (c *Connection) Serve() {
	defer c.handlers.Wait()
	defer c.conn.Close()
	opening := make([]byte, len(http1Openings[0]))
	_ = c.conn.SetReadDeadline(time.Now().Add(openingTimeout))
	if _, err := io.ReadFull(c.conn, opening); err != nil {
		return
	}
	conn := NewReplayingConnection(c.conn, opening)
	if slices.Contains(http1Openings, string(opening)) {
		c.serveHTTP1(conn)
		return
	}
	http2Connection := h2server.NewConnection(conn, c.account, c.newObserver)
	http2Connection.GetReadDelay = c.getReadDelay
	defer c.onClosing(http2Connection.CloseGracefully)()
	http2Connection.Serve()
}

// CloseGracefully makes the client send its further calls and its parked ones on another connection, and closes this
// one when the others have ended. It does not block.
func (c *Connection) CloseGracefully() { c.beginClosing() }

// onClosing calls announce before it abandons the parked calls, so that the client does not repeat them here.
func (c *Connection) onClosing(announce func()) (stop func() bool) {
	return context.AfterFunc(c.closing, func() {
		announce()
		for index := range c.lanes {
			c.lanes[index].scheduler.closeLane(&c.lanes[index])
		}
	})
}

func (c *Connection) selectLane(m *method, isUpload bool) *lane {
	lanes := c.lanes[:2]
	if isUpload {
		lanes = c.lanes[2:]
	}
	if m.isRead {
		return &lanes[0]
	}
	return &lanes[1]
}

// replayingConnection returns replayed before the rest of its input.
type replayingConnection struct {
	net.Conn
	replayed []byte
}

// NewReplayingConnection returns conn with a copy of consumed, the bytes that have been read from it, before its input.
func NewReplayingConnection(conn net.Conn, consumed []byte) net.Conn {
	if inner, isReplaying := conn.(*replayingConnection); isReplaying {
		return &replayingConnection{inner.Conn, slices.Concat(consumed, inner.replayed)}
	}
	return &replayingConnection{conn, bytes.Clone(consumed)}
}

func (c *replayingConnection) Read(buffer []byte) (int, error) {
	if len(c.replayed) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.replayed)
	c.replayed = c.replayed[count:]
	return count, nil
}
