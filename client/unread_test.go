package client_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/socket"
)

// starvedConnection starts no read while readGate is locked, as in a process that is short of CPU.
type starvedConnection struct {
	net.Conn
	readGate sync.Mutex
}

func (c *starvedConnection) NetConn() net.Conn { return c.Conn }

func (c *starvedConnection) Read(buffer []byte) (int, error) {
	c.readGate.Lock()
	conn := c.Conn
	c.readGate.Unlock()
	return conn.Read(buffer)
}

func TestUnreadHeartbeatsCauseNoDial(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var connections []*starvedConnection
	listConnections := func() []*starvedConnection {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(connections)
	}
	config := clienttest.StartSite(t).GetConfig()
	config.Clusters = config.Clusters[:1]
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		mutex.Lock()
		defer mutex.Unlock()
		conn, err := network.DialTCP(ctx, address)
		if err != nil {
			return nil, err
		}
		connections = append(connections, &starvedConnection{Conn: conn})
		return connections[len(connections)-1], nil
	}
	clienttest.StartClient(t, config)
	for _, conn := range listConnections() {
		conn.readGate.Lock()
		defer conn.readGate.Unlock()
	}
	clienttest.WaitUntil(t, "a heartbeat is unread", func() bool {
		return slices.ContainsFunc(listConnections(), func(conn *starvedConnection) bool {
			return socket.HasUnreadData(conn)
		})
	})
	expectedCount := len(listConnections())
	time.Sleep(2 * route.IdleTimeout)
	if count := len(listConnections()); count != expectedCount {
		t.Errorf("the client has dialed %d connections, expected %d", count, expectedCount)
	}
}
