package grpcserver

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/flow/budget"
)

const (
	// A message follows a compression flag and its length.
	prefixBytes = 5
	// Buffers of up to 1<<maxPooledExponent bytes are reused.
	minPooledExponent, maxPooledExponent = 7, 19
)

var messagePools [maxPooledExponent + 1]sync.Pool

// encodedMessage is a message with its prefix. It is charged until its Release.
type encodedMessage struct {
	data   []byte
	charge budget.Unsent
}

func allocateMessage(size int) *encodedMessage {
	exponent := max(bits.Len(uint(prefixBytes+size-1)), minPooledExponent)
	if exponent > maxPooledExponent {
		return &encodedMessage{data: make([]byte, prefixBytes, prefixBytes+size)}
	}
	if pooled, isFound := messagePools[exponent].Get().(*encodedMessage); isFound {
		return pooled
	}
	return &encodedMessage{data: make([]byte, prefixBytes, 1<<exponent)}
}

// Release must be called once, when the message has been sent or dropped.
func (m *encodedMessage) Release() {
	m.charge.Release()
	if cap(m.data) <= 1<<maxPooledExponent {
		m.data = m.data[:prefixBytes]
		messagePools[bits.Len(uint(cap(m.data)-1))].Put(m)
	}
}

// encodeMessage encodes a proto.Message or a RawMessage. It calls charge once, with the memory that the result takes.
func encodeMessage(message any, charge func(size int) budget.Unsent) (encoded *encodedMessage, err error) {
	switch message := message.(type) {
	case RawMessage:
		encoded = allocateMessage(len(message))
		encoded.data = append(encoded.data, message...)
	default:
		typed := message.(proto.Message)
		encoded = allocateMessage(proto.Size(typed))
		encoded.data, err = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(encoded.data, typed)
	}
	encoded.charge = charge(cap(encoded.data))
	if err != nil {
		encoded.charge.Release()
		return nil, status.Errorf(codes.Internal, "cannot encode %T: %v", message, err)
	}
	binary.BigEndian.PutUint32(encoded.data[1:], uint32(len(encoded.data)-prefixBytes))
	return encoded, nil
}
