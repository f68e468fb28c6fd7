package grpcbudget

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

// parseFrameHeader reads the first frameHeaderBytes of data.
func parseFrameHeader(data []byte) http2.FrameHeader {
	return http2.FrameHeader{
		Length: binary.BigEndian.Uint32(data) >> 8, Type: http2.FrameType(data[3]), Flags: http2.Flags(data[4]),
		StreamID: binary.BigEndian.Uint32(data[5:]) & (1<<31 - 1),
	}
}

// frameScanner follows the HTTP/2 frames in a client's bytes.
type frameScanner struct {
	// header holds the first headerBytes of the next frame, or else remainingBytes of the payload of frame are to come.
	header                      [frameHeaderBytes]byte
	headerBytes, remainingBytes int
	frame                       http2.FrameHeader
	// paddingBytes ends the payload of a DATA frame.
	paddingBytes int
}

// framePart is what one read holds of a frame.
type framePart struct {
	http2.FrameHeader
	// byteCount excludes the frame's header, and the padding of a DATA frame.
	byteCount int
	isLast    bool
}

func newFrameScanner() frameScanner {
	const prefaceType = 0xff
	return frameScanner{frame: http2.FrameHeader{Type: prefaceType}, remainingBytes: len(http2.ClientPreface)}
}

// scanFrames calls visit at least once for each frame whose header is complete.
func (s *frameScanner) scanFrames(data []byte, visit func(framePart)) {
	for len(data) > 0 {
		if s.remainingBytes == 0 {
			copied := copy(s.header[s.headerBytes:], data)
			if s.headerBytes, data = s.headerBytes+copied, data[copied:]; s.headerBytes < frameHeaderBytes {
				return
			}
			s.frame = parseFrameHeader(s.header[:])
			s.headerBytes, s.remainingBytes, s.paddingBytes = 0, int(s.frame.Length), 0
		}
		isPadded := s.frame.Type == http2.FrameData && s.frame.Flags.Has(http2.FlagDataPadded)
		if isPadded && s.remainingBytes == int(s.frame.Length) && min(s.remainingBytes, len(data)) > 0 {
			s.paddingBytes, s.remainingBytes, data = int(data[0]), s.remainingBytes-1, data[1:]
		}
		size := min(s.remainingBytes, len(data))
		visit(framePart{s.frame, max(min(size, s.remainingBytes-s.paddingBytes), 0), size == s.remainingBytes})
		s.remainingBytes, data = s.remainingBytes-size, data[size:]
	}
}
