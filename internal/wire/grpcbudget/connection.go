// Package grpcbudget charges the calls and messages of a grpc-go connection to a budget.Account.
// grpc-go bounds a connection's memory only for each stream, and queues a unary reply of any size.
package grpcbudget

import (
	"context"
	"net"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/peer"

	"github.com/zorvanne/cutover/internal/budget"
)

const (
	// MaxMessageBytes is etcd's limit on a gRPC message from a client.
	MaxMessageBytes = 2 << 20
	// maxInFlightBytes bounds the requests of a connection's unary calls. Further calls wait, unread.
	maxInFlightBytes = 64 << 20
)

// Connection is a client's connection and its account.
type Connection struct {
	net.Conn
	account  *budget.Account
	inFlight *semaphore.Weighted
	calls    callCounts
	server   *ServerLoad
	writer   settingsWriter
	// scanner belongs to the reader.
	scanner acknowledgementScanner

	mutex sync.Mutex
	// undecodedCount counts the unary calls whose request is not decoded yet. undecodedBytes is charged for
	// what grpc-go may have buffered for them: the bytes that arrived meanwhile, less those decoded.
	undecodedCount, undecodedBytes int64
}

// NewConnection returns conn with its account. The caller closes both. The connections of one listener share server.
func NewConnection(conn net.Conn, account *budget.Account, server *ServerLoad) *Connection {
	return &Connection{
		Conn: conn, account: account, inFlight: semaphore.NewWeighted(maxInFlightBytes), server: server, writer: settingsWriter{output: conn},
		scanner: acknowledgementScanner{skippedBytes: len(http2.ClientPreface)},
	}
}

// Address is a peer.Peer.Addr that leads to a Connection.
type Address interface{ GetConnection() *Connection }

// findConnection returns nil if the server of ctx's call has no budget.
func findConnection(ctx context.Context) *Connection {
	if client, found := peer.FromContext(ctx); found {
		if address, hasConnection := client.Addr.(Address); hasConnection {
			return address.GetConnection()
		}
	}
	return nil
}

// ScanInput follows the client's frames. The caller of NewConnection passes it the bytes that it has already read from conn.
func (c *Connection) ScanInput(data []byte) {
	for range c.scanner.countAcknowledgements(data) {
		c.writer.recordAcknowledgement()
	}
}

func (c *Connection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.ScanInput(buffer[:count])
	if c.updateUndecoded(0, int64(count)) {
		c.account.RecordProgress(count)
	}
	return count, err
}

func (c *Connection) Write(data []byte) (int, error) {
	count, err := c.writer.Write(data)
	c.account.RecordProgress(count)
	return count, err
}

// updateUndecoded adds to undecodedCount and undecodedBytes, and reports whether any request is undecoded.
func (c *Connection) updateUndecoded(callCount, byteCount int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousBytes := c.undecodedBytes
	c.undecodedCount += callCount
	c.undecodedBytes = max(0, min(previousBytes+byteCount, c.undecodedCount*MaxMessageBytes))
	c.account.Charge(budget.Requests, c.undecodedBytes-previousBytes)
	return c.undecodedCount > 0
}
