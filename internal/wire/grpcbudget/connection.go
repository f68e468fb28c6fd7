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

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/wirev1"
)

const (
	// MaxMessageBytes is etcd's limit on a gRPC message from a client.
	MaxMessageBytes = wirev1.MaxMessageBytes
	// maxInFlightBytes bounds the requests of a connection's unary calls. Further calls wait, unread.
	maxInFlightBytes = 64 << 20
	// maxHeaderBlockBytes is the memory of a header list at grpc-go's limit of 16 MiB.
	maxHeaderBlockBytes = 32 << 20
)

// Connection is a client's connection and its account.
type Connection struct {
	net.Conn
	account  *budget.Account
	inFlight *semaphore.Weighted
	calls    callCounts
	server   *ServerLoad
	writer   settingsWriter
	// The reader owns these. headerBlock is the charge for an incomplete one.
	scanner      frameScanner
	lastStreamID uint32
	headerBlock  charge

	mutex sync.Mutex
	// streams holds the open ones by their HTTP/2 IDs.
	streams map[uint32]*Stream
}

// NewConnection returns conn with its account. The caller closes both. The connections of one listener share server.
func NewConnection(conn net.Conn, account *budget.Account, server *ServerLoad) *Connection {
	c := &Connection{
		Conn: conn, account: account, inFlight: semaphore.NewWeighted(maxInFlightBytes), server: server, writer: settingsWriter{output: conn},
		scanner: newFrameScanner(), streams: map[uint32]*Stream{},
	}
	c.writer.closeStream = c.closeStream
	return c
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
func (c *Connection) ScanInput(data []byte) { c.scanner.scanFrames(data, c.recordInput) }

func (c *Connection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.ScanInput(buffer[:count])
	return count, err
}

func (c *Connection) Write(data []byte) (int, error) {
	count, err := c.writer.Write(data)
	c.account.RecordProgress(count)
	return count, err
}

// recordInput charges for part before grpc-go sees it.
func (c *Connection) recordInput(part framePart) {
	switch part.Type {
	case http2.FrameSettings:
		if part.Flags.Has(http2.FlagSettingsAck) && part.isLast {
			c.writer.recordAcknowledgement()
		}
	case http2.FrameHeaders, http2.FrameContinuation:
		if part.StreamID > c.lastStreamID {
			c.openStream(part.StreamID)
		}
		var next charge
		if !part.isLast || !part.Flags.Has(http2.FlagHeadersEndHeaders) {
			// One byte can repeat an earlier field.
			next = charge{min(c.headerBlock.size+int64(part.byteCount)*headerFieldBytes, maxHeaderBlockBytes), true}
		}
		c.headerBlock.update(c.account, next)
	case http2.FrameData:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if s := c.streams[part.StreamID]; s != nil {
			c.account.RecordProgress(part.byteCount)
			s.undecodedBytes += int64(part.byteCount)
			s.updateCharge()
		}
	case http2.FrameRSTStream:
		c.closeStream(part.StreamID)
	}
}

func (c *Connection) openStream(id uint32) {
	s := &Stream{connection: c, fixedBytes: streamStateBytes, isOpen: true}
	s.applyChange(func() { c.lastStreamID, c.streams[id] = id, s })
}

func (c *Connection) closeStream(id uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s := c.streams[id]; s != nil {
		delete(c.streams, id)
		s.isOpen = false
		s.updateCharge()
	}
}
