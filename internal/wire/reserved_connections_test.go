package wire_test

import (
	"net"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestPlaintextClientCannotTakeAReservedConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	serveListener(t, codec.V2, listener, wireserver.Backend{
		Status: func(*replication.StatusRequest) *replication.Status { return &replication.Status{} },
	})
	client := newEndpointClient(t, codec.V2, listener.Addr().String(), network.DialTCP)
	status, err := callWithRetries(t, client.GetStatus, nil)
	testsupport.ExpectFailure(t, "bug-client-takes-reserved-connections",
		err == nil && status.Capacity.ConnectionCount == 0,
		"any caller gets a connection that counts toward no client limit")
}
