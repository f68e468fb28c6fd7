package etcdconn

import (
	"context"
	"net"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/network/access"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/grpcserver"
	"github.com/zorvanne/cutover/internal/wire/wirev1"
)

const (
	// etcdMethodPrefix starts the full name of every method of etcd's API.
	etcdMethodPrefix = "/etcdserverpb."
	// maintenanceMethodPrefix starts the methods that ask about one server, each on a connection of its own.
	maintenanceMethodPrefix = etcdMethodPrefix + "Maintenance/"
)

// ServeConnection serves conn with server, as a connection of t. It returns when conn and its calls have ended.
func (t *Table) ServeConnection(ctx context.Context, server *grpcserver.Server, conn net.Conn,
	identity security.Identity, account *budget.Account,
) {
	c := &connection{caller: Caller{Address: conn.RemoteAddr().String()}, stopSignal: make(chan struct{})}
	c.host, _, _ = net.SplitHostPort(c.caller.Address)
	c.caller.Identity, c.policy = identity.OmitLimits().String(), identity.NewPolicy()
	c.isLimitedClient = c.policy != nil && identity.Role == security.RoleClient
	if t.AdmitsOnlyClients && identity.Role != "" && identity.Role != security.RoleClient {
		c.policy = access.NewEmptyPolicy(c.caller.Identity)
	}
	served := server.NewConnection(ctx, conn, account, grpcserver.Interceptors{
		Unary: t.newUnaryInterceptor(c), Stream: t.newStreamInterceptor(c), ConvertError: convertOverloadError,
	})
	c.requestClose = served.CloseGracefully
	c.abort = func() {
		socket.ResetOnClose(conn)
		_ = conn.Close() // it may be closed already
	}
	t.delayHandshake(ctx)
	// The connection is refused before the HTTP/2 handshake, so the client sends no call on it.
	if !t.addConnection(c) {
		return
	}
	defer t.removeConnection(c)
	defer security.DrainBeforeExpiry(conn, c.drain)()
	served.Serve()
}

// beginCall returns the handler's context, or the refusal of a server that is certain to serve no call.
// Only clientv3 is refused here: it waits for another connection, while other libraries would use up their attempts.
func (t *Table) beginCall(ctx context.Context, c *connection, method string) (context.Context, error) {
	call := &Call{Library: IdentifyLibrary(ctx), table: t, connection: c}
	c.library.CompareAndSwap(nil, &call.Library)
	if call.Library != replication.LibraryClientv3 {
		c.hasOtherLibrary.Store(true)
	}
	needsStore := strings.HasPrefix(method, etcdMethodPrefix) && !strings.HasPrefix(method, maintenanceMethodPrefix)
	if needsStore && t.isUnusable() {
		if call.Library == replication.LibraryClientv3 {
			return nil, call.Refuse(ctx)
		}
		call.RequestReconnection()
	}
	return context.WithValue(ctx, callKey{}, call), nil
}

func (t *Table) newUnaryInterceptor(c *connection) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		ctx, err := t.beginCall(ctx, c, info.FullMethod)
		if err != nil {
			return nil, err
		}
		return handler(ctx, request)
	}
}

func (t *Table) newStreamInterceptor(c *connection) grpc.StreamServerInterceptor {
	return func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if strings.HasPrefix(info.FullMethod, "/"+wirev1.ServiceName+"/") {
			return c.serveLibrarySession(stream.Context(), func() error { return handler(service, stream) })
		}
		start := time.Now()
		ctx, err := t.beginCall(stream.Context(), c, info.FullMethod)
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

// serveLibrarySession runs one of our own sessions, which came through a gRPC proxy. It ends with the etcd streams of a
// connection that has had any, or it would keep that open until shutdownTimeout.
func (c *connection) serveLibrarySession(ctx context.Context, serve func() error) error {
	c.hasLibrarySession.Store(true)
	go func() {
		select {
		case <-ctx.Done():
		case <-c.stopSignal:
			if c.mayHaveEtcdClient() {
				grpcserver.CancelCall(ctx)
			}
		}
	}()
	return serve()
}

// contextStream replaces the context of a stream.
type contextStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s contextStream) Context() context.Context { return s.ctx }
