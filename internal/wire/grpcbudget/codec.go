package grpcbudget

import (
	"runtime"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/flow/budget"
)

// minBufferBytes is above the size up to which mem.NewBuffer ignores its pool.
const minBufferBytes = 1<<10 + 128

var smallBuffers = sync.Pool{New: func() any { return new([minBufferBytes]byte) }}

// encodedMessage is a message that is charged until grpc-go frees it. It is the mem.BufferPool of its one buffer.
type encodedMessage struct {
	data    []byte
	charge  budget.Unsent
	cleanup runtime.Cleanup
}

// encodeMessage calls charge once, with the memory that the result takes.
func encodeMessage(message proto.Message, charge func(size int) budget.Unsent) (any, error) {
	encoded := &encodedMessage{}
	if size := proto.Size(message); size <= minBufferBytes {
		encoded.data = smallBuffers.Get().(*[minBufferBytes]byte)[:0]
	} else {
		encoded.data = make([]byte, 0, size)
	}
	var err error
	encoded.data, err = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(encoded.data, message)
	if encoded.charge = charge(cap(encoded.data)); err != nil {
		encoded.charge.Release()
		return nil, status.Errorf(codes.Internal, "cannot encode %T: %v", message, err)
	}
	// grpc-go drops a buffer without freeing it if its stream is reset just before it is queued.
	encoded.cleanup = runtime.AddCleanup(encoded, budget.Unsent.Release, encoded.charge)
	return encoded, nil
}

// Get implements mem.BufferPool. grpc-go never calls it on the pool of a buffer.
func (m *encodedMessage) Get(length int) *[]byte { return new(make([]byte, length)) }

// Put implements mem.BufferPool.
func (m *encodedMessage) Put(*[]byte) {
	m.cleanup.Stop()
	m.charge.Release()
	if cap(m.data) == minBufferBytes {
		smallBuffers.Put((*[minBufferBytes]byte)(m.data[:minBufferBytes]))
	}
}

// NewCodec returns the protobuf codec, extended to the messages of a Registrar's services.
func NewCodec() encoding.CodecV2 { return codec{encoding.GetCodecV2(protocodec.Name)} }

type codec struct{ encoding.CodecV2 }

func (c codec) Marshal(value any) (mem.BufferSlice, error) {
	if encoded, isEncoded := value.(*encodedMessage); isEncoded {
		return mem.BufferSlice{mem.NewBuffer(&encoded.data, encoded)}, nil
	}
	return c.CodecV2.Marshal(value)
}

func (c codec) Unmarshal(data mem.BufferSlice, value any) error {
	if incoming, isIncoming := value.(*incomingMessage); isIncoming {
		return incoming.decode(data)
	}
	return c.CodecV2.Unmarshal(data, value)
}
