package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client/internal/clienttest"
)

// slowCloseConnection decrements openCount at the end of a delayed Close.
type slowCloseConnection struct {
	net.Conn
	openCount *atomic.Int64
	closeOnce sync.Once
}

func (c *slowCloseConnection) Close() error {
	time.Sleep(50 * time.Millisecond)
	c.closeOnce.Do(func() { c.openCount.Add(-1) })
	return c.Conn.Close()
}

func TestCloseReturnsAfterItsConnectionsAreClosed(t *testing.T) {
	t.Parallel()
	var openCount atomic.Int64
	config := clienttest.StartSite(t).GetConfig()
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		openCount.Add(1)
		return &slowCloseConnection{Conn: conn, openCount: &openCount}, nil
	}
	clienttest.StartClient(t, config).Close()
	if count := openCount.Load(); count != 0 {
		t.Fatalf("%d connections are open after Close; expected 0", count)
	}
}
