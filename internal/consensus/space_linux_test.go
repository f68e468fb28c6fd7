package consensus

import (
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/test/crashfs"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestRemovedNodeStopsOnAFullDisk(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		const removed = 2
		c, files := newTestCluster(t, codec.V2, 5), crashfs.New(t)
		c.nodes[removed].directory = files.GetPath("removed")
		c.startAll()
		c.nodes[removed].isIsolated.Store(true)
		files.SetFreeBytes(0)
		c.write(0, 1)
		c.changeMember(0, removed, RoleLeaving, RoleRemoved)
		c.nodes[removed].isIsolated.Store(false)
		c.requireRemoval(removed)
	})
}

func TestClusterRestartsAlthoughTheLongestLogIsOnAFullDisk(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		const full = 0
		c, files := newTestCluster(t, codec.V2, 3), crashfs.New(t)
		files.EnablePreallocation()
		c.recordsRestarts, c.nodes[full].directory = true, files.GetPath("full")
		c.startAll()
		testsupport.WaitUntil(t, testTimeout, "the node leads", func() bool {
			leader := c.getProcess(c.waitForLeader())
			return c.getProcess(full).GetState().IsLeader ||
				leader.TransferLeadership(t.Context(), c.peers[full].Name) == nil
		})
		c.stop(1)
		c.stop(2)
		_, last := c.getProcess(full).storage.getPosition()
		c.tryWrite(full, 256, 0)
		testsupport.WaitUntil(t, testTimeout, "the entry is durable", func() bool {
			_, current := c.getProcess(full).storage.getPosition()
			return current != last
		})
		c.stop(full)
		files.SetFreeBytes(0)
		c.startAll()
		c.write(1, 1)
		c.verify()
	})
}
