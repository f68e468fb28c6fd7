package cluster

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestViewKeepsTheCauseOfARefusedDial(t *testing.T) {
	// A socket that is bound and does not listen refuses connections, and no other test can get its port.
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	testsupport.RequireNoError(t, err)
	defer unix.Close(descriptor)
	testsupport.RequireNoError(t, unix.Bind(descriptor, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	bound, err := unix.Getsockname(descriptor)
	testsupport.RequireNoError(t, err)
	address := fmt.Sprintf("127.0.0.1:%d", bound.(*unix.SockaddrInet4).Port)
	dialTLS := securitytest.Issue(t, t.TempDir(), "orchestrator").WrapDialer(network.DialTCP,
		security.Identity{Role: security.RoleNode})
	for _, format := range []codec.Format{codec.V1, codec.V2} {
		for index, dial := range []network.DialFunc{nil, network.NewDialer(network.ClassControl), dialTLS} {
			client := New(Address{Format: format, Endpoints: []string{address}}, dial)
			client.pollNode(t.Context(), 0)
			client.nodes[0].Close()
			if view := client.GetView().Nodes[0]; view.Err == nil || !errors.Is(view.DialErr, syscall.ECONNREFUSED) {
				t.Errorf("%v, dialer %d: the view is %+v, expected ECONNREFUSED", format, index, view)
			}
		}
	}
}
