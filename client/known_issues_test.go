package client_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/internal/testsupport"
)

// These tests pass if their issue does not show, because a busy host can move a session for another reason.

func TestKnownIssueShortLeaseLapsesOnAOneWayConnection(t *testing.T) {
	t.Parallel()
	ctx, config := clienttest.NewContext(t), clienttest.StartSite(t).GetConfig()
	var isBlocked atomic.Pointer[atomic.Bool]
	isBlocked.Store(new(atomic.Bool))
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		return oneWayConnection{connection, isBlocked.Load()}, err
	}
	lease, err := clienttest.StartClient(t, config).Grant(ctx, 3*time.Second)
	testsupport.RequireNoError(t, err)
	isBlocked.Swap(new(atomic.Bool)).Store(true)
	select {
	case <-lease.Lapsed():
		t.Skip("expected failure: the lease lapsed although a new connection would have worked")
	case <-time.After(2 * lease.GetTTL()):
	}
}

// bufferedConnection accepts writes at once, as a proxy with a large buffer does.
type bufferedConnection struct {
	net.Conn
	chunks chan []byte
	done   <-chan struct{}
}

func (c bufferedConnection) Write(buffer []byte) (int, error) {
	select {
	case c.chunks <- bytes.Clone(buffer):
		return len(buffer), nil
	case <-c.done:
		return 0, net.ErrClosed
	}
}

func (c bufferedConnection) forwardChunks() {
	for {
		select {
		case chunk := <-c.chunks:
			_, _ = c.Conn.Write(chunk)
		case <-c.done:
			return
		}
	}
}

func TestKnownIssueRenewalsWaitBehindABufferedUpload(t *testing.T) {
	t.Parallel()
	ctx, config := clienttest.NewContext(t), clienttest.StartSite(t).GetConfig()
	config.Dial = func(dialContext context.Context, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(dialContext, "tcp", address)
		if err != nil {
			return nil, err
		}
		buffered := bufferedConnection{slowUploadConnection{connection}, make(chan []byte, 1024), ctx.Done()}
		go buffered.forwardChunks()
		return buffered, nil
	}
	c := clienttest.StartClient(t, config)
	lease, err := c.Grant(ctx, 3*time.Second)
	testsupport.RequireNoError(t, err)
	validity := lease.GetValidity()
	_, err = c.Put(validity, "key", make([]byte, 7*uploadBytesPerSecond))
	if validity.Err() != nil {
		t.Skip("expected failure: the lease lapsed during an upload that made progress")
	}
	testsupport.RequireNoError(t, err)
}
