package wireserver

import (
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/wire/grpcserver"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/internal/wire/mux/muxserver"
	"github.com/zorvanne/cutover/internal/wire/wirev1"
)

// peerKey has the muxserver.Peer in the context of a gRPC call.
type peerKey struct{}

// serveStream serves a Connect stream of another gRPC client than ours, such as a proxy.
func serveStream(server any, stream grpc.ServerStream) error {
	transport := &streamTransport{stream: stream}
	server.(*muxserver.Server).Serve(transport, stream.Context().Value(peerKey{}).(muxserver.Peer), func() {})
	return nil
}

// streamTransport is a mux.Transport over a gRPC stream.
type streamTransport struct {
	wirev1.BatchParser
	stream grpc.ServerStream
}

func (t *streamTransport) readBatch() ([]byte, error) {
	var batch grpcserver.RawMessage
	err := t.stream.RecvMsg(&batch)
	return batch, err
}

func (t *streamTransport) ReadFrame() (mux.Frame, error) { return t.ParseNextFrame(t.readBatch) }

func (t *streamTransport) AppendFrame(batch []byte, frame mux.Frame) []byte {
	return wirev1.AppendFrame(batch, frame)
}

// ParkRead never parks, because the stream ends when serveStream returns.
func (t *streamTransport) ParkRead(func()) bool { return false }

// TryWrite writes nothing, because SendMsg may block.
func (t *streamTransport) TryWrite([]byte) int { return 0 }

func (t *streamTransport) Write(batch []byte) error {
	return t.stream.SendMsg(grpcserver.RawMessage(batch))
}

// Close leaves the connection's other streams, which may be those of other clients.
func (t *streamTransport) Close() { grpcserver.CancelCall(t.stream.Context()) }

// DiscardInput implements muxserver.SharedTransport.
func (t *streamTransport) DiscardInput() {
	for err := error(nil); err == nil; {
		_, err = t.readBatch()
	}
}
