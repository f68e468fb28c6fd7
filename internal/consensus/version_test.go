package consensus

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/test/testsupport"
)

func (c *testCluster) waitForLogText(index int, text string) {
	c.t.Helper()
	testsupport.WaitUntil(c.t, time.Minute, "the log holds "+text, func() bool {
		return strings.Contains(c.nodes[index].log.String(), text)
	})
}

func TestSupportedVersionNeedsEveryMember(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	waitForVersion := func(expected version.Number) {
		t.Helper()
		testsupport.WaitUntil(t, time.Minute, "the version changes", func() bool {
			return c.getProcess(0).GetSupportedVersion() == expected
		})
	}
	c.startAll()
	waitForVersion(version.Current)
	c.stop(2)
	waitForVersion(0)
	c.start(2)
	waitForVersion(version.Current)
}

func TestOlderPeerIsRefused(t *testing.T) {
	runForBothFormats(t, func(t *testing.T, format codec.Format) {
		c := newTestCluster(t, format, 3)
		c.startAll()
		c.stop(1)
		testsupport.RequireNoError(t, c.getProcess(0).disk.RequireVersion(version.Current+1))
		c.start(1)
		for index := range 2 {
			c.waitForLogText(index, "node n2 supports only feature version")
		}
	})
}

func TestRefusalOfOnePeerDoesNotHideAnother(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	c.getProcess(0).transport.logRefusal(2, "second", errRefused)
	c.getProcess(0).transport.logRefusal(3, "third", errRefused)
	c.waitForLogText(0, "address=second")
	c.waitForLogText(0, "address=third")
}

func TestConnectedPeerIsDroppedWhenItsBuildBecomesTooOld(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	testsupport.RequireNoError(t, c.getProcess(0).disk.RequireVersion(version.Current+1))
	testsupport.WaitUntil(t, testTimeout, "no peer is connected", func() bool {
		return len(c.getProcess(0).ListConnectedPeers()) == 0
	})
}

func TestPeerOfFirstReleaseIsRefused(t *testing.T) {
	runForBothFormats(t, func(t *testing.T, format codec.Format) {
		c := newTestCluster(t, format, 1)
		c.startAll()
		socket, err := net.Dial("tcp", c.peers[0].Address)
		testsupport.RequireNoError(t, err)
		defer socket.Close()
		_, err = socket.Write([]byte("cutover-peer/" + format.String() + "\n"))
		testsupport.RequireNoError(t, err)
		c.waitForLogText(0, "runs release v0.1.0")
	})
}
