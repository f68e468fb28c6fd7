package wirev2

import (
	"net"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
	"golang.org/x/net/http2"
)

const (
	// preface is as long as HTTP/2's, so that a gRPC server refuses it without waiting for more.
	preface = "cutover wire v2 of 0.2+\n"
	// firstPreface is that of release v0.1.0, whose payloads have another encoding.
	firstPreface = "cutover wire protocol 2\n"
	// A gRPC server starts with a frame header whose last 6 bytes say SETTINGS, no flags, stream 0.
	http2HeaderBytes    = 9
	http2SettingsSuffix = "\x04\x00\x00\x00\x00\x00"
)

type transport struct {
	socket.TryWriter
	conn   net.Conn
	reader socket.Reader
	// prefaceSent and prefaceChecked let the prefaces travel with the first frames.
	prefaceSent, prefaceChecked bool
}

// NewClientTransport returns the client's end of conn.
func NewClientTransport(conn net.Conn) mux.Transport {
	return newTransport(conn, socket.NewReader(conn))
}

// newTransport takes over the state of reader, so that a read touches one allocation fewer.
func newTransport(conn net.Conn, reader *socket.Reader) *transport {
	return &transport{TryWriter: socket.NewTryWriter(conn), conn: conn, reader: *reader}
}

func (t *transport) AppendFrame(batch []byte, frame mux.Frame) []byte {
	if !t.prefaceSent {
		batch, t.prefaceSent = append(batch, preface...), true
	}
	return appendFrame(batch, frame)
}

func (t *transport) Write(batch []byte) error {
	_, err := t.conn.Write(batch)
	return err
}

func (t *transport) ReadFrame() (mux.Frame, error) {
	if !t.prefaceChecked {
		if err := t.checkPreface(); err != nil {
			return mux.Frame{}, err
		}
		t.prefaceChecked = true
	}
	return readFrame(&t.reader)
}

func (t *transport) ParkRead(resume func()) bool { return t.reader.ParkRead(resume) }

// ObservePartialReads implements mux.PartialReadSource.
func (t *transport) ObservePartialReads(observe func()) { t.reader.OnPartialRead = observe }

func (t *transport) checkPreface() error {
	received, err := t.reader.Peek(http2HeaderBytes)
	if err != nil {
		return err
	}
	if string(received[http2HeaderBytes-len(http2SettingsSuffix):]) == http2SettingsSuffix {
		return kv.NewError(kv.CodeIncompatible,
			"the server at %s speaks gRPC (protocol v1); this client speaks protocol v2", t.conn.RemoteAddr())
	}
	if string(received) == preface[:http2HeaderBytes] {
		if received, err = t.reader.Peek(len(preface)); err != nil {
			return err
		}
	}
	if string(received) == firstPreface {
		return kv.NewError(kv.CodeIncompatible, "%v",
			version.CheckPeer(t.conn.RemoteAddr().String(), 0, version.Oldest))
	}
	if string(received) != preface {
		return kv.NewError(kv.CodeIncompatible, "%s does not speak protocol v2: it sent %q; expected %q",
			t.conn.RemoteAddr(), received, preface)
	}
	t.reader.Discard(len(preface))
	return nil
}

func (t *transport) Close() { _ = t.conn.Close() }

// NewServerTransport returns nil if the connection starts with HTTP/2's preface.
func NewServerTransport(conn net.Conn, reader *socket.Reader) (mux.Transport, error) {
	if isGRPC, err := reader.HasPrefix(http2.ClientPreface); isGRPC || err != nil {
		return nil, err
	}
	return newTransport(conn, reader), nil
}
