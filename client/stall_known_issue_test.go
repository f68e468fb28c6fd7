package client_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/test/testsupport"
)

// lockableConnection delays its writes while writeLock is locked.
type lockableConnection struct {
	net.Conn
	writeLock *sync.RWMutex
}

func (c lockableConnection) Write(data []byte) (int, error) {
	c.writeLock.RLock()
	defer c.writeLock.RUnlock()
	return c.Conn.Write(data)
}

func TestKnownIssuePermittedStallLapsesTheShortestLease(t *testing.T) {
	t.Parallel()
	const stallDuration = 2 * time.Second
	ctx, config := clienttest.NewContext(t), clienttest.StartSite(t).GetConfig()
	var writeLock sync.RWMutex
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		return lockableConnection{connection, &writeLock}, err
	}
	lease, err := clienttest.StartClient(t, config).Grant(ctx, 2*time.Second)
	testsupport.RequireNoError(t, err)
	writeLock.Lock()
	defer writeLock.Unlock()
	time.Sleep(stallDuration)
	testsupport.ExpectFailure(t, "bug-one-way-connection-stalls-requests", lease.Err() != nil,
		"the lease lapses in a stall of %s", stallDuration)
}
