package grpcserver

import (
	"bytes"
	"compress/gzip"
	"io"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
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
	// stackBytesPerLevel is what a goroutine's stack, which grows by doubling, can take for one level of nesting.
	stackBytesPerLevel = 2 << 10
	// callOverheadBytes covers the stack for freeLevelCount levels.
	freeLevelCount = 6
)

// decompressionSlots bounds the decompressed messages that are not yet charged to a connection.
var decompressionSlots = make(chan struct{}, 8)

// RawMessage is a message that a stream sends or receives without a protobuf type.
type RawMessage []byte

// decodeMessage fills message, a proto.Message or a *RawMessage, only once reserve has found room for it,
// because two bytes can decode to a whole struct.
func decodeMessage(data []byte, isCompressed bool, message any, reserve func(size int64) bool) (err error) {
	if isCompressed {
		decompressionSlots <- struct{}{}
		defer func() { <-decompressionSlots }()
		data, err = decompressMessage(data)
		if err != nil {
			return err
		}
	}
	if raw, isRaw := message.(*RawMessage); isRaw {
		*raw = data
		return nil
	}
	typed := message.(proto.Message)
	size, depth := measureStructure(data, typed.ProtoReflect().Descriptor(), 0)
	switch {
	case depth > maxDepth:
		return rpctypes.ErrGRPCTooManyOps
	case !reserve(int64(len(data)+getStackBytes(depth)) + size):
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	if err := proto.Unmarshal(data, typed); err != nil {
		return status.Errorf(codes.Internal, "cutover: cannot decode the request: %v", err)
	}
	return nil
}

// decompressMessage returns errors with the codes of grpc-go's decompressor.
func decompressMessage(compressed []byte) (data []byte, err error) {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(reader, MaxMessageBytes+1))
	}
	switch {
	case err != nil:
		return nil, status.Errorf(codes.Internal, "cutover: cannot decompress the message: %v", err)
	case len(data) > MaxMessageBytes:
		return nil, status.Errorf(codes.ResourceExhausted,
			"cutover: the decompressed message exceeds %d bytes", MaxMessageBytes)
	}
	return data, nil
}

func getStackBytes(depth int) int { return stackBytesPerLevel * max(0, depth-freeLevelCount) }

// measureStructure returns what the structs of data take beyond its length, and the depth of the deepest. It stops
// past maxDepth, and at an invalid field, which the decoder reports.
func measureStructure(data []byte, message protoreflect.MessageDescriptor, depth int) (size int64, deepest int) {
	for deepest = depth; len(data) > 0 && deepest <= maxDepth; {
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
			nestedSize, nestedDepth := measureStructure(nested, field.Message(), depth+1)
			size, deepest = size+nestedMessageBytes+nestedSize, max(deepest, nestedDepth)
		case field.IsList():
			size += listElementBytes * int64(valueBytes)
		}
		data = data[tagBytes+valueBytes:]
	}
	return size, deepest
}
