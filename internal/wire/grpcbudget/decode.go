package grpcbudget

import (
	"bytes"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/zorvanne/cutover/kv"
)

const (
	// nestedMessageBytes covers the struct of a nested message and its counterpart in package kv.
	nestedMessageBytes = 256
	// listElementBytes is what one byte of a repeated scalar may take.
	listElementBytes = 8
	// maxDepth is twice that of the deepest valid transaction. Each level takes stack in the decoder.
	maxDepth = 4 * kv.MaxTxnOps
)

// incomingMessage makes the codec decode message only once its memory is reserved. Two bytes can decode to a whole struct.
type incomingMessage struct {
	message proto.Message
	stream  *Stream
	// reserve reports whether there is room for size bytes.
	reserve func(size int64) bool
	// The codec sets these. grpc-go would turn an error of the codec into Internal.
	encodedBytes int64
	refusal      error
}

// receive passes m to grpc-go's function for the next message.
func (m *incomingMessage) receive(receiveMessage func(any) error) error {
	m.stream.BeginReceive()
	if err := receiveMessage(m); err != nil {
		return err
	}
	return m.refusal
}

func (m *incomingMessage) decode(data mem.BufferSlice) error {
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	m.stream.EndReceive(buffer.Len())
	encoded := buffer.ReadOnlyData()
	if bytes.HasPrefix(encoded, gzipPrefix) {
		decompressionSlots <- struct{}{}
		defer func() { <-decompressionSlots }()
		encoded, m.refusal = decompressMessage(encoded)
		if m.refusal != nil {
			return nil
		}
	}
	m.encodedBytes = int64(len(encoded))
	size, isTooDeep := measureStructure(encoded, m.message.ProtoReflect().Descriptor(), 0)
	switch {
	case isTooDeep:
		m.refusal = rpctypes.ErrGRPCTooManyOps
	case !m.reserve(m.encodedBytes + size):
		m.refusal = rpctypes.ErrGRPCRequestTooManyRequests
	default:
		return proto.Unmarshal(encoded, m.message)
	}
	return nil
}

// measureStructure returns what decoding data takes beyond its length. It stops at an invalid field, which the decoder reports.
func measureStructure(data []byte, message protoreflect.MessageDescriptor, depth int) (size int64, isTooDeep bool) {
	for isTooDeep = depth > maxDepth; len(data) > 0 && !isTooDeep; {
		number, wireType, tagBytes := protowire.ConsumeTag(data)
		if tagBytes < 0 {
			break
		}
		valueBytes := protowire.ConsumeFieldValue(number, wireType, data[tagBytes:])
		if valueBytes < 0 {
			break
		}
		switch field := message.Fields().ByNumber(number); {
		case field == nil:
		case field.Message() != nil && wireType == protowire.BytesType:
			nested, _ := protowire.ConsumeBytes(data[tagBytes:])
			var nestedSize int64
			nestedSize, isTooDeep = measureStructure(nested, field.Message(), depth+1)
			size += nestedMessageBytes + nestedSize
		case field.IsList():
			size += listElementBytes * int64(valueBytes)
		}
		data = data[tagBytes+valueBytes:]
	}
	return size, isTooDeep
}
