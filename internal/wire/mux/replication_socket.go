package mux

import (
	"net"

	"github.com/zorvanne/cutover/internal/network/socket"
)

// MaxUnsentBytes is how much of a large message may precede a priority message in the kernel, besides the bytes in
// flight.
const MaxUnsentBytes = 64 << 10

// MarkReplicationConnection sets the socket options of a connection without a session. Both ends must call it.
// Its confirmations and polls are failure detectors, so on a slow link they must not wait for the transfer of a large
// message.
func MarkReplicationConnection(conn net.Conn) {
	socket.MarkPeer(conn)
	socket.LimitUnsentBytes(conn, MaxUnsentBytes)
}
