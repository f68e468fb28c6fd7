// Package wirev2 carries frames over TCP in the v2 format: after a preface in each direction,
//
//	length uint16 | type uint8 | method uint8 | call uvarint | remaining uvarint | payload
//
// length counts all that follows. If type has the bit sessionFlag, a session uint32 follows method. Both are
// little-endian.
package wirev2

import (
	"encoding/binary"

	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
)

const (
	lengthBytes  = 2
	sessionFlag  = 0x80
	sessionBytes = 4
	// The bounds of a frame's length field.
	minFrameBytes = 4
	maxFrameBytes = 2 + sessionBytes + 2*binary.MaxVarintLen64 + mux.MaxFragmentBytes
)

func appendFrame(batch []byte, frame mux.Frame) []byte {
	start := len(batch)
	batch = append(batch, 0, 0, byte(frame.Type), byte(frame.Method))
	if frame.Session != 0 {
		batch[start+lengthBytes] |= sessionFlag
		batch = binary.LittleEndian.AppendUint32(batch, uint32(frame.Session))
	}
	batch = binary.AppendUvarint(batch, uint64(frame.ID))
	batch = binary.AppendUvarint(batch, frame.Remaining)
	batch = append(batch, frame.Payload...)
	binary.LittleEndian.PutUint16(batch[start:], uint16(len(batch)-start-lengthBytes))
	return batch
}

func readFrame(reader *socket.Reader) (mux.Frame, error) {
	prefix, err := reader.Peek(lengthBytes)
	if err != nil {
		return mux.Frame{}, err
	}
	length := int(binary.LittleEndian.Uint16(prefix))
	if length < minFrameBytes || length > maxFrameBytes {
		return mux.Frame{}, mux.NewMalformedError("length %d is outside [%d, %d]", length, minFrameBytes, maxFrameBytes)
	}
	data, err := reader.Peek(lengthBytes + length)
	if err != nil {
		return mux.Frame{}, err
	}
	reader.Discard(len(data))
	return parseFrame(data[lengthBytes:])
}

// parseFrame decodes a frame without its length field. The payload aliases data.
func parseFrame(data []byte) (mux.Frame, error) {
	header := mux.Header{Type: mux.FrameType(data[0] &^ sessionFlag), Method: mux.Method(data[1])}
	fields := data[2:]
	if data[0]&sessionFlag != 0 {
		if len(fields) < sessionBytes {
			return mux.Frame{}, mux.NewMalformedError("the session field has %d of %d bytes", len(fields), sessionBytes)
		}
		header.Session, fields = mux.SessionID(binary.LittleEndian.Uint32(fields)), fields[sessionBytes:]
	}
	id, idSize := binary.Uvarint(fields)
	if idSize <= 0 {
		return mux.Frame{}, mux.NewMalformedError("the call field is not a valid varint")
	}
	header.ID = mux.CallID(id)
	remaining, remainingSize := binary.Uvarint(fields[idSize:])
	if remainingSize <= 0 {
		return mux.Frame{}, mux.NewMalformedError("the remaining field is not a valid varint")
	}
	return mux.Frame{Header: header, Remaining: remaining, Payload: fields[idSize+remainingSize:]}, nil
}
