package client_test

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/internal/network"
)

// heldConnection delivers no input while hold is locked.
type heldConnection struct {
	net.Conn
	hold *sync.RWMutex
}

func (c heldConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.hold.RLock()
	defer c.hold.RUnlock()
	return count, err
}

func TestStatusIsNotServingWhileEveryNodeIsUnresponsive(t *testing.T) {
	t.Parallel()
	var hold sync.RWMutex
	config := clienttest.StartSite(t).GetConfig()
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := network.DialTCP(ctx, address)
		return heldConnection{conn, &hold}, err
	}
	c := clienttest.StartClient(t, config)
	func() {
		hold.Lock()
		defer hold.Unlock()
		clienttest.WaitUntil(t, "Serving is false", func() bool { return !c.GetStatus().Serving })
	}()
	clienttest.WaitUntil(t, "Serving is true", func() bool { return c.GetStatus().Serving })
}
