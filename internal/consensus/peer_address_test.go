package consensus

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestReplacementAtAnotherAddressIsDiagnosedOnBothEnds(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	c.stop(2)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testsupport.RequireNoError(t, err)
	moved := c.nodes[2]
	defer moved.listener.Close()
	moved.listener, moved.directory, moved.configured = listener, t.TempDir(), slices.Clone(c.peers)
	moved.configured[2].Address = listener.Addr().String()
	c.start(2)

	expected := fmt.Sprintf("member=n3 address=%s peer=n1 dialed_address=%s", listener.Addr(), c.peers[2].Address)
	testsupport.WaitUntil(t, testTimeout, "n1 and n3 log "+expected, func() bool {
		return strings.Contains(c.nodes[0].log.String(), expected) && strings.Contains(moved.log.String(), expected)
	})
	if log := c.nodes[0].log.String(); strings.Contains(log, "member=n2 address=") {
		t.Errorf("n1 reports the address of n2, which is correct:\n%s", log)
	}
}
