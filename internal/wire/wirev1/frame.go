// Package wirev1 carries frames on one bidirectional gRPC stream:
//
//	service Multiplexer { rpc Connect(stream Batch) returns (stream Batch); } // package cutover.v1
//	message Batch { repeated Frame frames = 1; }
//	message Frame {
//	  uint32 type = 1; uint32 method = 2; uint64 call = 3; uint64 remaining = 4;
//	  bytes payload = 5; uint32 session = 6;
//	}
//
// grpcserver serves that stream like any other. A connection that carries nothing else takes a
// shorter path on both sides, directTransport, which sends the same gRPC messages.
package wirev1

import (
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zorvanne/cutover/internal/wire/mux"
)

// The names of the gRPC stream.
const (
	ServiceName = "cutover.v1.Multiplexer"
	StreamName  = "Connect"
)

// MaxMessageBytes is etcd's limit on a gRPC message from a client.
const MaxMessageBytes = 2 << 20

const (
	framesField  protowire.Number = 1
	payloadField protowire.Number = 5
	sessionField protowire.Number = 6
	// integerFieldCount is the number of varint fields of Frame that are numbered from 1.
	integerFieldCount = 4
)

// AppendFrame adds frame to an encoded Batch.
func AppendFrame(batch []byte, frame mux.Frame) []byte {
	var storage [64]byte
	header := storage[:0]
	for i, value := range [integerFieldCount]uint64{
		uint64(frame.Type), uint64(frame.Method), uint64(frame.ID), frame.Remaining,
	} {
		if value != 0 {
			header = protowire.AppendVarint(protowire.AppendTag(header, protowire.Number(i+1), protowire.VarintType),
				value)
		}
	}
	if frame.Session != 0 {
		header = protowire.AppendVarint(protowire.AppendTag(header, sessionField, protowire.VarintType),
			uint64(frame.Session))
	}
	if len(frame.Payload) > 0 {
		header = protowire.AppendVarint(protowire.AppendTag(header, payloadField, protowire.BytesType),
			uint64(len(frame.Payload)))
	}
	batch = protowire.AppendTag(batch, framesField, protowire.BytesType)
	batch = protowire.AppendVarint(batch, uint64(len(header)+len(frame.Payload)))
	return append(append(batch, header...), frame.Payload...)
}

// parseFrame decodes the first frame of batch, and returns the rest. The payload aliases batch.
func parseFrame(batch []byte) (mux.Frame, []byte, error) {
	number, wireType, tagSize := protowire.ConsumeTag(batch)
	if number != framesField || wireType != protowire.BytesType {
		return mux.Frame{}, nil,
			mux.NewMalformedError("Batch has field %d of wire type %d; expected only frames", number, wireType)
	}
	data, size := protowire.ConsumeBytes(batch[tagSize:])
	if size < 0 {
		return mux.Frame{}, nil, mux.NewMalformedError("Batch.frames: %v", protowire.ParseError(size))
	}
	frame, err := parseFields(data)
	return frame, batch[tagSize+size:], err
}

func parseFields(data []byte) (mux.Frame, error) {
	var integers [integerFieldCount]uint64
	var session uint64
	var payload []byte
	for len(data) > 0 {
		number, wireType, size := protowire.ConsumeTag(data)
		if size < 0 {
			return mux.Frame{}, mux.NewMalformedError("Frame has an invalid tag: %v", protowire.ParseError(size))
		}
		data = data[size:]
		switch {
		case number <= integerFieldCount && wireType == protowire.VarintType:
			integers[number-1], size = protowire.ConsumeVarint(data)
		case number == payloadField && wireType == protowire.BytesType:
			payload, size = protowire.ConsumeBytes(data)
		case number == sessionField && wireType == protowire.VarintType:
			session, size = protowire.ConsumeVarint(data)
		default:
			size = protowire.ConsumeFieldValue(number, wireType, data)
		}
		if size < 0 {
			return mux.Frame{}, mux.NewMalformedError("Frame field %d: %v", number, protowire.ParseError(size))
		}
		data = data[size:]
	}
	if integers[0] > math.MaxUint8 || integers[1] > math.MaxUint8 || session > math.MaxUint32 {
		return mux.Frame{}, mux.NewMalformedError("type %d, method %d or session %d is out of range", integers[0],
			integers[1], session)
	}
	header := mux.Header{Type: mux.FrameType(integers[0]), Method: mux.Method(integers[1]), ID: mux.CallID(integers[2])}
	header.Session = mux.SessionID(session)
	return mux.Frame{Header: header, Remaining: integers[3], Payload: payload}, nil
}

// BatchParser splits Batch messages into frames.
type BatchParser struct{ unread []byte }

// ParseNextFrame is mux.Transport.ReadFrame. readBatch returns the next message, which is valid until its next call.
func (p *BatchParser) ParseNextFrame(readBatch func() ([]byte, error)) (frame mux.Frame, err error) {
	for len(p.unread) == 0 {
		if p.unread, err = readBatch(); err != nil {
			return mux.Frame{}, err
		}
	}
	frame, p.unread, err = parseFrame(p.unread)
	return frame, err
}
