// Package accept divides the connections of a listener between the multiplexer and a
// gRPC server, by their first bytes.
package accept

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/grpcbudget"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/internal/wire/mux/muxserver"
)

// retryInterval is the wait after Accept has failed for lack of descriptors or memory.
const retryInterval = 20 * time.Millisecond

// Router says where each connection goes.
type Router struct {
	// NewTransport returns the transport of a connection for Multiplexer,
	// or nil, without consuming anything, for one that goes to GRPC.
	NewTransport func(conn net.Conn, reader *socket.Reader) (mux.Transport, error)
	Multiplexer  *muxserver.Server
	GRPC         GRPCServer
	// GRPCLoad counts the calls of the connections that go to GRPC.
	GRPCLoad *grpcbudget.ServerLoad
}

// GRPCServer is the part of a grpc.Server that a Router uses. Accept fails before Stop is called.
type GRPCServer interface {
	Serve(net.Listener) error
	Stop()
}

// Serve accepts connections until ctx ends. It closes the listener and the connections, and stops r.GRPC.
func (r Router) Serve(ctx context.Context, listener net.Listener) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	handoff := &channelListener{address: listener.Addr(), connections: make(chan net.Conn), ctx: ctx}
	// This Serve fails only when ctx has ended.
	goroutines.Go(func() { _ = r.GRPC.Serve(handoff) })
	goroutines.Go(func() {
		<-ctx.Done()
		_ = listener.Close()
		r.GRPC.Stop()
	})
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			goroutines.Go(func() { r.routeConnection(ctx, conn, handoff.connections, &goroutines) })
		case ctx.Err() != nil:
			return nil
		case isResourceShortage(err):
			time.Sleep(retryInterval)
		default:
			return err
		}
	}
}

func isResourceShortage(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno.Temporary() || errno == syscall.ENOBUFS || errno == syscall.ENOMEM
}

// routeConnection adds a connection of the multiplexer to served until it ends.
func (r Router) routeConnection(ctx context.Context, conn net.Conn, handoff chan<- net.Conn, served *sync.WaitGroup) {
	stopTracking := context.AfterFunc(ctx, func() { _ = conn.Close() })
	closeConnection := func() error {
		stopTracking()
		return conn.Close()
	}
	identity, err := security.GetPeer(conn)
	if err != nil {
		_ = closeConnection()
		return
	}
	peer := muxserver.Peer{Address: conn.RemoteAddr().String(), Identity: identity, Conn: conn}
	reader := socket.NewReader(conn)
	_ = conn.SetReadDeadline(time.Now().Add(mux.HandshakeTimeout))
	transport, err := r.NewTransport(conn, reader)
	_ = conn.SetReadDeadline(time.Time{})
	if err == nil && transport != nil {
		served.Add(1)
		r.Multiplexer.Serve(transport, peer, func() {
			_ = closeConnection()
			served.Done()
		})
		return
	}
	if err == nil && r.Multiplexer.AdmitClient(peer) == nil {
		socket.MarkClient(conn)
		network.MarkInUse(conn)
		closeUncounted, account := closeConnection, r.Multiplexer.OpenClientAccount(peer, func() { _ = conn.Close() })
		closeConnection = sync.OnceValue(func() error {
			r.Multiplexer.ReleaseClient()
			account.Close()
			return closeUncounted()
		})
		metered := grpcbudget.NewConnection(conn, account, r.GRPCLoad)
		metered.ScanInput(reader.GetBuffered())
		select {
		case handoff <- &grpcConnection{Connection: metered, peer: peer, replayed: bytes.Clone(reader.GetBuffered()), close: closeConnection}:
			return
		case <-ctx.Done():
		}
	}
	_ = closeConnection()
}

// grpcConnection returns the bytes that the router has read before the rest.
type grpcConnection struct {
	*grpcbudget.Connection
	peer     muxserver.Peer
	replayed []byte
	close    func() error
}

func (c *grpcConnection) Read(buffer []byte) (int, error) {
	if len(c.replayed) == 0 {
		return c.Connection.Read(buffer)
	}
	count := copy(buffer, c.replayed)
	c.replayed = c.replayed[count:]
	return count, nil
}

func (c *grpcConnection) Close() error { return c.close() }

func (c *grpcConnection) RemoteAddr() net.Addr {
	return PeerAddress{Addr: c.Conn.RemoteAddr(), Peer: c.peer, Conn: c, metered: c.Connection}
}

// PeerAddress is the type of peer.Peer.Addr in the handlers of Router.GRPC. It lets one close its connection.
type PeerAddress struct {
	net.Addr
	Peer muxserver.Peer
	Conn net.Conn

	metered *grpcbudget.Connection
}

// GetConnection implements grpcbudget.Address.
func (a PeerAddress) GetConnection() *grpcbudget.Connection { return a.metered }

// channelListener accepts the connections sent to a channel, until ctx ends.
type channelListener struct {
	address     net.Addr
	connections chan net.Conn
	ctx         context.Context
}

func (l *channelListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *channelListener) Close() error { return nil }

func (l *channelListener) Addr() net.Addr { return l.address }
