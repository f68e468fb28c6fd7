// Package accept divides the connections of a listener between the multiplexer and the
// server of stock clients, by their first bytes.
package accept

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/grpcserver"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/internal/wire/mux/muxserver"
)

// retryInterval is the wait after Accept has failed for lack of descriptors or memory.
const retryInterval = 20 * time.Millisecond

// Router says where each connection goes.
type Router struct {
	// NewTransport returns the transport of a connection for Multiplexer,
	// or nil, without consuming anything, for one that goes to ServeStock.
	NewTransport func(conn net.Conn, reader *socket.Reader) (mux.Transport, error)
	Multiplexer  *muxserver.Server
	// ServeStock returns when conn has ended, and so have its calls. The router closes conn when ctx ends.
	ServeStock func(ctx context.Context, conn net.Conn, peer muxserver.Peer, account *budget.Account)
}

// Serve accepts connections until ctx ends. It closes the listener and the connections.
func (r Router) Serve(ctx context.Context, listener net.Listener) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	goroutines.Go(func() {
		<-ctx.Done()
		_ = listener.Close()
	})
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			goroutines.Go(func() { r.routeConnection(ctx, conn, &goroutines) })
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
func (r Router) routeConnection(ctx context.Context, conn net.Conn, served *sync.WaitGroup) {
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
		defer r.Multiplexer.ReleaseClient()
		account := r.Multiplexer.OpenClientAccount(peer, func() { _ = conn.Close() })
		defer account.Close()
		r.ServeStock(ctx, grpcserver.NewReplayingConnection(conn, reader.GetBuffered()), peer, account)
	}
	_ = closeConnection()
}
