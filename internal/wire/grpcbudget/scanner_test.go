package grpcbudget

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"golang.org/x/net/http2"

	"github.com/zorvanne/cutover/internal/flow/budget"
)

func TestInputIsChargedUntilItsStreamCloses(t *testing.T) {
	input := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(input, nil)
	for _, id := range []uint32{1, 3} {
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: make([]byte, 20)})
		_ = framer.WriteContinuation(id, true, nil)
		_ = framer.WriteDataPadded(id, false, make([]byte, 100), make([]byte, 7))
		_ = framer.WriteData(id, false, make([]byte, 50))
	}
	_ = framer.WriteRSTStream(1, http2.ErrCodeCancel)
	for readBytes := 1; readBytes <= input.Len(); readBytes++ {
		c := NewConnection(nil, budget.New(budget.DefaultLimits).OpenAccount(func() {}), &ServerLoad{})
		c.writer.output = io.Discard
		for data := range slices.Chunk(input.Bytes(), readBytes) {
			c.ScanInput(data)
		}
		s := c.streams[3]
		if len(c.streams) != 1 || s.charge != (charge{size: streamStateBytes + 150}) || c.headerBlock != (charge{}) {
			t.Fatalf("reads of %d bytes leave %d streams, %+v and a header block of %+v", readBytes, len(c.streams), s, c.headerBlock)
		}
		if s.End(io.EOF); !s.charge.isTransfer {
			t.Fatalf("an unsent status has the charge %+v", s.charge)
		}
		_ = http2.NewFramer(c, nil).WriteHeaders(http2.HeadersFrameParam{StreamID: 3, EndHeaders: true, EndStream: true})
		if len(c.streams) != 0 || s.charge != (charge{}) {
			t.Fatalf("the status leaves %d streams and the charge %+v", len(c.streams), s.charge)
		}
	}
}
