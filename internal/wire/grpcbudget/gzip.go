package grpcbudget

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// gzipPrefix starts every gzip stream and no protobuf message, in which it would be the undefined wire type 7.
var gzipPrefix = []byte{0x1f, 0x8b}

// decompressionSlots bounds the decompressed messages that are not yet charged to a connection.
var decompressionSlots = make(chan struct{}, 8)

// AcceptGzip returns the option with which a server passes gzip messages to NewCodec, which decompresses them.
// grpc-go's own decompressor would allocate MaxMessageBytes for any number of small messages, outside the budget.
func AcceptGzip() grpc.ServerOption {
	//nolint:staticcheck // Its successor is global, and compresses replies too.
	return grpc.RPCDecompressor(deferredDecompressor{})
}

type deferredDecompressor struct{}

func (deferredDecompressor) Type() string { return "gzip" }

func (deferredDecompressor) Do(compressed io.Reader) ([]byte, error) {
	data, err := io.ReadAll(compressed)
	if err == nil && !bytes.HasPrefix(data, gzipPrefix) {
		return nil, errors.New("the message has no gzip header")
	}
	return data, err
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
