package grpcbudget

import (
	"bytes"
	"testing"

	"golang.org/x/net/http2"
	"pgregory.net/rapid"
)

func TestWriterDropsOnlyTheResetAtADeadline(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var original, output, deadlineReset bytes.Buffer
		_ = http2.NewFramer(&deadlineReset, nil).WriteRSTStream(1, http2.ErrCodeCancel)
		framer := http2.NewFramer(&original, nil)
		for _, size := range rapid.SliceOf(rapid.IntRange(0, 300)).Draw(t, "sizes") {
			payload := bytes.Repeat([]byte{1}, size+1)
			_ = framer.WriteData(1, false, payload[1:])
			_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: payload})
			_ = framer.WriteContinuation(1, true, payload)
			_ = framer.WriteRSTStream(1, http2.ErrCodeNo)
			original.Write(deadlineReset.Bytes())
		}
		expected, writer := bytes.ReplaceAll(original.Bytes(), deadlineReset.Bytes(), nil), frameWriter{output: &output}
		for original.Len() > 0 {
			_, _ = writer.Write(original.Next(rapid.IntRange(1, 400).Draw(t, "length")))
		}
		if !bytes.Equal(output.Bytes(), expected) {
			t.Fatalf("the output is %x, expected %x", output.Bytes(), expected)
		}
	})
}
