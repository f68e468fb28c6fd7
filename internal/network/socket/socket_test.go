package socket

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"
)

func TestReaderReturnsTheStream(t *testing.T) {
	stream := make([]byte, 1<<20)
	for i := range stream {
		stream[i] = byte(i % 251)
	}
	rapid.Check(t, func(t *rapid.T) {
		var pieces []io.Reader
		expected := stream
		for _, size := range rapid.SliceOfN(rapid.IntRange(1, 20_000), 0, 40).Draw(t, "piece sizes") {
			pieces, expected = append(pieces, bytes.NewReader(expected[:size])), expected[size:]
		}
		reader := NewReader(io.MultiReader(append(pieces, bytes.NewReader(expected))...))
		expected = stream
		for _, count := range rapid.SliceOfN(rapid.IntRange(1, MaxPeekBytes), 1, 8).Draw(t, "counts") {
			if actual, err := reader.Peek(count); err != nil || !bytes.Equal(actual, expected[:count]) {
				t.Fatalf("Peek(%d) returned other bytes, or the error %v", count, err)
			}
			discarded := rapid.OneOf(rapid.Just(count), rapid.IntRange(0, count)).Draw(t, "discarded")
			reader.Discard(discarded)
			expected = expected[discarded:]
		}
	})
}

func TestHasPrefixStopsAtFirstDifference(t *testing.T) {
	for input, expected := range map[string]bool{"prefix and more": true, "prefix": true, "prex": false, "x": false} {
		reader := NewReader(iotest.OneByteReader(strings.NewReader(input)))
		if actual, err := reader.HasPrefix("prefix"); err != nil || actual != expected {
			t.Errorf("%q gave %t and %v; expected %t", input, actual, err, expected)
		}
		if buffered := string(reader.GetBuffered()); buffered != input[:min(len(input), len("prefix"))] {
			t.Errorf("%q left %q buffered", input, buffered)
		}
	}
}

func TestTryWriteStopsAtAFullSocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	peer, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	writer, data, writtenBytes := NewTryWriter(conn), make([]byte, 1<<20), 0
	for count := 1; count > 0; writtenBytes += count {
		count = writer.TryWrite(data)
	}
	_ = conn.Close()
	if readBytes, err := io.Copy(io.Discard, peer); err != nil || writtenBytes == 0 ||
		readBytes != int64(writtenBytes) {
		t.Fatalf("wrote %d bytes, and read %d with error %v", writtenBytes, readBytes, err)
	}
}
