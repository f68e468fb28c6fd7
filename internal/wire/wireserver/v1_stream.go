package wireserver

import (
	"bytes"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	"github.com/zorvanne/cutover/internal/wire/accept"
	"github.com/zorvanne/cutover/internal/wire/grpcbudget"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/internal/wire/mux/muxserver"
	"github.com/zorvanne/cutover/internal/wire/wirev1"
)

// batchMessage is an encoded Batch.
type batchMessage []byte

// batchCodec passes a batchMessage through, and leaves other messages to the standard codec.
type batchCodec struct{ encoding.CodecV2 }

func (c batchCodec) Marshal(value any) (mem.BufferSlice, error) {
	if batch, ok := value.(batchMessage); ok {
		return mem.BufferSlice{mem.SliceBuffer(bytes.Clone(batch))}, nil
	}
	return c.CodecV2.Marshal(value)
}

func (c batchCodec) Unmarshal(data mem.BufferSlice, value any) error {
	if batch, ok := value.(*batchMessage); ok {
		*batch = data.Materialize()
		return nil
	}
	return c.CodecV2.Unmarshal(data, value)
}

// serveStream serves a Connect stream that arrived through grpc-go, such as one from a proxy.
func serveStream(server any, stream grpc.ServerStream) error {
	client, _ := peer.FromContext(stream.Context())
	transport := &streamTransport{stream: stream, conn: client.Addr.(accept.PeerAddress).Conn}
	charge := grpcbudget.BeginStream(stream.Context())
	defer charge.End(nil)
	transport.ReadBatch = func() ([]byte, error) {
		var batch batchMessage
		charge.BeginReceive()
		err := stream.RecvMsg(&batch)
		charge.EndReceive(len(batch))
		return batch, err
	}
	server.(*muxserver.Server).Serve(transport, client.Addr.(accept.PeerAddress).Peer, func() {})
	return nil
}

// streamTransport is a mux.Transport over a stream of grpc-go.
type streamTransport struct {
	wirev1.BatchParser
	stream grpc.ServerStream
	conn   net.Conn
}

func (t *streamTransport) AppendFrame(batch []byte, frame mux.Frame) []byte {
	return wirev1.AppendFrame(batch, frame)
}

// ParkRead never parks, because the stream ends when serveStream returns.
func (t *streamTransport) ParkRead(func()) bool { return false }

// TryWrite writes nothing, because SendMsg may block.
func (t *streamTransport) TryWrite([]byte) int { return 0 }

func (t *streamTransport) Write(batch []byte) error { return t.stream.SendMsg(batchMessage(batch)) }

// Close ends the whole connection, because grpc-go has no other way to interrupt a server's RecvMsg.
func (t *streamTransport) Close() { _ = t.conn.Close() }

// DiscardInput implements muxserver.SharedTransport.
func (t *streamTransport) DiscardInput() {
	for err := error(nil); err == nil; {
		_, err = t.ReadBatch()
	}
}
