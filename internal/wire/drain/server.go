package drain

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// etcdMethodPrefix starts the full name of every method of etcd's API.
	etcdMethodPrefix = "/etcdserverpb."
	// maintenanceMethodPrefix starts the methods that ask about one server, each on a connection of its own.
	maintenanceMethodPrefix = etcdMethodPrefix + "Maintenance/"
)

// Server serves each connection with a grpc.Server of its own, because GracefulStop
// is the only way that grpc-go offers to send GOAWAY at a chosen time.
type Server struct {
	table         *Table
	newGRPCServer func(...grpc.ServerOption) *grpc.Server
}

// NewServer returns a server whose connections are in t. newGRPCServer must apply its options.
func (t *Table) NewServer(newGRPCServer func(...grpc.ServerOption) *grpc.Server) *Server {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startedAt = time.Now()
	return &Server{table: t, newGRPCServer: newGRPCServer}
}

// Serve returns the error of Accept, once it has closed every connection and every handler has returned.
func (s *Server) Serve(listener net.Listener) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		goroutines.Go(func() { s.serveConnection(ctx, conn, listener.Addr().String()) })
	}
}

// Stop does nothing: Serve stops when its listener fails.
func (s *Server) Stop() {}

func (s *Server) serveConnection(ctx context.Context, conn net.Conn, listenAddress string) {
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &connection{address: conn.RemoteAddr().String(), listenAddress: listenAddress, openedAt: time.Now()}
	c.host, _, _ = net.SplitHostPort(c.address)
	var server *grpc.Server
	created := make(chan struct{})
	c.requestClose = sync.OnceFunc(func() {
		go func() {
			<-created
			server.GracefulStop()
			cancel()
		}()
	})
	s.table.delayHandshake(ctx)
	// The connection is refused before the HTTP/2 handshake, so the client sends no call on it.
	if !s.table.add(c) {
		return
	}
	defer s.table.remove(c)
	server = s.newGRPCServer(grpc.ChainUnaryInterceptor(s.newUnaryInterceptor(c)), grpc.ChainStreamInterceptor(s.newStreamInterceptor(c)))
	close(created)
	// Serve returns when it has handed over the connection, which the server continues to serve.
	_ = server.Serve(&singleListener{conn: &watchedConnection{Conn: conn, onClose: cancel, isClosedByClient: &c.isClosedByClient}})
	<-ctx.Done()
	_ = conn.Close()
	server.Stop()
}

func (s *Server) newUnaryInterceptor(c *connection) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		library := c.recordCall(ctx, info.FullMethod)
		if err := s.table.refuseIfUnusable(c, library, info.FullMethod); err != nil {
			return nil, err
		}
		call := &Stream{Library: library, table: s.table, connection: c, probeIndex: s.table.recordArrival(c, false)}
		response, err := handler(context.WithValue(ctx, streamKey{}, call), request)
		c.recordCallResult(ctx, err)
		return response, err
	}
}

// recordCall returns the library of the connection, which its first call determines.
func (c *connection) recordCall(ctx context.Context, method string) replication.EtcdLibrary {
	c.usageMutex.Lock()
	defer c.usageMutex.Unlock()
	if c.usage.library == "" {
		c.usage.library = IdentifyLibrary(ctx)
		c.isDirect.Store(slices.Contains(metadata.ValueFromIncomingContext(ctx, ":authority"), c.listenAddress))
	}
	if !strings.HasPrefix(method, maintenanceMethodPrefix) {
		c.usage.recordCall(time.Now())
	}
	c.usage.wasRedirected = c.usage.wasRedirected || method == pb.Cluster_MemberList_FullMethodName
	return c.usage.library
}

func (s *Server) newStreamInterceptor(c *connection) grpc.StreamServerInterceptor {
	return func(service any, serverStream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if !strings.HasPrefix(info.FullMethod, etcdMethodPrefix) {
			// This is one of our own sessions, which came through a gRPC proxy.
			s.table.remove(c)
			return handler(service, serverStream)
		}
		library := c.recordCall(serverStream.Context(), info.FullMethod)
		if err := s.table.refuseIfUnusable(c, library, info.FullMethod); err != nil {
			return err
		}
		s.table.recordArrival(c, true)
		tracked := s.table.addStream(c, library)
		defer s.table.removeStream(tracked)
		return handler(service, contextStream{serverStream, context.WithValue(serverStream.Context(), streamKey{}, tracked)})
	}
}

// contextStream replaces the context of a stream.
type contextStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s contextStream) Context() context.Context { return s.ctx }

// watchedConnection reports its Close, and that of the client.
type watchedConnection struct {
	net.Conn
	onClose          func()
	isClosedByClient *atomic.Bool
}

func (c *watchedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.recordError(err)
	return count, err
}

func (c *watchedConnection) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.recordError(err)
	return count, err
}

// recordError counts a reset too, which a client causes by closing its socket with unread input.
func (c *watchedConnection) recordError(err error) {
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
		c.isClosedByClient.Store(true)
	}
}

func (c *watchedConnection) Close() error {
	defer c.onClose()
	return c.Conn.Close()
}

// singleListener accepts one connection, and then fails.
type singleListener struct {
	conn     net.Conn
	accepted bool
}

func (l *singleListener) Accept() (net.Conn, error) {
	if l.accepted {
		return nil, net.ErrClosed
	}
	l.accepted = true
	return l.conn, nil
}

func (l *singleListener) Close() error { return nil }

func (l *singleListener) Addr() net.Addr { return l.conn.LocalAddr() }
