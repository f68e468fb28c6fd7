package grpcbudget

import (
	"context"
	"reflect"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/zorvanne/cutover/internal/flow/budget"
)

const (
	// streamStateBytes is charged for grpc-go's state of a stream, which outlasts its handler until the status is sent.
	streamStateBytes = 1 << 10
	// Metadata is charged beyond ordinaryMetadataBytes, with headerFieldBytes for each value.
	ordinaryMetadataBytes = 1 << 10
	headerFieldBytes      = 48
	messagePrefixBytes    = 5
)

// Stream is the charge for what grpc-go holds of one call: its metadata, the messages that
// have not been decoded, and an unsent status. The methods of a nil *Stream do nothing.
type Stream struct {
	connection *Connection

	// connection.mutex guards the other fields.
	fixedBytes, undecodedBytes int64
	// isOpen is true until the server has sent the status, or either side has reset the stream.
	isOpen                            bool
	hasHandler, isReceiving, hasEnded bool
	charge                            charge
}

// charge is a part of an account's Requests.
type charge struct {
	size       int64
	isTransfer bool
}

func (c *charge) update(account *budget.Account, next charge) {
	account.Charge(budget.Requests, next.size-c.size)
	if next.isTransfer && !c.isTransfer {
		account.BeginTransfer()
	} else if c.isTransfer && !next.isTransfer {
		account.EndTransfer()
	}
	*c = next
}

// streamIDIndex caches the result of a slow lookup.
var streamIDIndex atomic.Pointer[[]int]

// getStreamID returns the HTTP/2 stream of a handler's ctx. grpc-go does not export it.
func getStreamID(ctx context.Context) uint32 {
	stream := reflect.ValueOf(grpc.ServerTransportStreamFromContext(ctx)).Elem()
	if streamIDIndex.Load() == nil {
		field, _ := stream.Type().FieldByName("id")
		streamIDIndex.Store(&field.Index)
	}
	return uint32(stream.FieldByIndex(*streamIDIndex.Load()).Uint())
}

// BeginStream charges for the metadata of a handler's ctx. It returns nil if the server has no budget. The handler must call End.
func BeginStream(ctx context.Context) *Stream {
	c := findConnection(ctx)
	if c == nil {
		return nil
	}
	id, metadataBytes := getStreamID(ctx), 0
	fields, _ := metadata.FromIncomingContext(ctx)
	for name, values := range fields {
		for _, value := range values {
			metadataBytes += headerFieldBytes + len(name) + len(value)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := c.streams[id]
	if s == nil {
		s = &Stream{connection: c}
	}
	s.hasHandler = true
	s.fixedBytes += int64(max(metadataBytes-ordinaryMetadataBytes, 0))
	s.updateCharge()
	return s
}

// End records that the handler has returned err.
func (s *Stream) End(err error) {
	s.applyChange(func() {
		if s.hasHandler, s.hasEnded = false, true; err != nil {
			s.fixedBytes += int64(len(err.Error()))
		}
	})
}

// BeginReceive records that the handler waits for a message, until EndReceive.
func (s *Stream) BeginReceive() { s.applyChange(func() { s.isReceiving = true }) }

// EndReceive records that grpc-go has passed on a message of size bytes.
func (s *Stream) EndReceive(size int) {
	s.applyChange(func() {
		s.isReceiving, s.undecodedBytes = false, max(s.undecodedBytes-int64(messagePrefixBytes+size), 0)
	})
}

func (s *Stream) applyChange(change func()) {
	if s == nil {
		return
	}
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	change()
	s.updateCharge()
}

func (s *Stream) updateCharge() {
	var next charge
	if s.isOpen || s.hasHandler {
		// The server waits for the client to complete a message, or to read the status.
		next = charge{s.fixedBytes + s.undecodedBytes, s.isReceiving && s.undecodedBytes > 0 || s.hasEnded}
	}
	s.charge.update(s.connection.account, next)
}
