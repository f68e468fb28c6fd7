package etcdconn

import (
	"context"
	"net"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/wirev1"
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
		goroutines.Go(func() { s.serveConnection(ctx, conn) })
	}
}

// Stop does nothing: Serve stops when its listener fails.
func (s *Server) Stop() {}

func (s *Server) serveConnection(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &connection{address: conn.RemoteAddr().String(), stopSignal: make(chan struct{})}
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
	if !s.table.addConnection(c) {
		return
	}
	defer s.table.removeConnection(c)
	server = s.newGRPCServer(
		grpc.ChainUnaryInterceptor(s.newUnaryInterceptor(c)), grpc.ChainStreamInterceptor(s.newStreamInterceptor(c)))
	close(created)
	// Serve returns when it has handed over the connection, which the server continues to serve.
	_ = server.Serve(&singleListener{conn: &watchedConnection{Conn: conn, onClose: cancel}})
	<-ctx.Done()
	_ = conn.Close()
	server.Stop()
}

// beginCall returns the handler's context, or the refusal of a server that is certain to serve no call.
// Only clientv3 is refused here: it waits for another connection, while other libraries would use up their attempts.
func (s *Server) beginCall(ctx context.Context, c *connection, method string) (context.Context, error) {
	call := &Call{Library: IdentifyLibrary(ctx), table: s.table, connection: c}
	c.library.CompareAndSwap(nil, &call.Library)
	needsStore := strings.HasPrefix(method, etcdMethodPrefix) && !strings.HasPrefix(method, maintenanceMethodPrefix)
	if needsStore && s.table.isUnusable() {
		if call.Library == replication.LibraryClientv3 {
			return nil, call.Refuse(ctx)
		}
		call.RequestReconnection()
	}
	return context.WithValue(ctx, callKey{}, call), nil
}

func (s *Server) newUnaryInterceptor(c *connection) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		ctx, err := s.beginCall(ctx, c, info.FullMethod)
		if err != nil {
			return nil, err
		}
		return handler(ctx, request)
	}
}

func (s *Server) newStreamInterceptor(c *connection) grpc.StreamServerInterceptor {
	return func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if strings.HasPrefix(info.FullMethod, "/"+wirev1.ServiceName+"/") {
			// This is one of our own sessions, which came through a gRPC proxy.
			s.table.removeConnection(c)
			return handler(service, stream)
		}
		start := time.Now()
		ctx, err := s.beginCall(stream.Context(), c, info.FullMethod)
		if err != nil {
			return err
		}
		err = handler(service, contextStream{stream, ctx})
		if status.Code(err) == codes.Unavailable {
			wakeup.Sleep(ctx, refusalDelay-time.Since(start))
		}
		return err
	}
}

// contextStream replaces the context of a stream.
type contextStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s contextStream) Context() context.Context { return s.ctx }

// watchedConnection reports its Close.
type watchedConnection struct {
	net.Conn
	onClose func()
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
