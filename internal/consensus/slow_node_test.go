package consensus

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestLeaderWithABlockedLoopIsReplaced(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	leader := c.waitForLeader()
	// Each step of the loop takes this mutex.
	mutex := &c.getProcess(leader).proposals.mutex
	mutex.Lock()
	defer mutex.Unlock()
	c.write(c.waitForLeader(leader), 1)
}

func TestNodeWithASlowDiskDoesNotDelayAFailover(t *testing.T) {
	m := newModel(5, 0, ruleNone)
	m.elect(m.nodes[0], m.nodes...)
	survivors := m.nodes[1:]
	survivors[0].replica.isDiskSlow = true
	for _, node := range survivors {
		node.replica.startFailover()
		m.flush(node)
	}
	for range 2 {
		m.runUntilIdle(survivors...)
		for _, node := range survivors {
			node.replica.tickFailover()
			m.flush(node)
		}
	}
	m.runUntilIdle(survivors...)
	if !survivors[1].isLeader() {
		t.Fatal("the second in succession does not lead after two ticks")
	}
}

// fullDiskMachine has no space for a checkpoint.
type fullDiskMachine struct{ StateMachine }

func (fullDiskMachine) Apply(uint64, [][]byte) error { return nil }

func (fullDiskMachine) Checkpoint() func(context.Context, disk.Root) (disk.Root, error) {
	return func(context.Context, disk.Root) (disk.Root, error) { return disk.Root{}, syscall.ENOSPC }
}

func TestFetchLeavesASourceThatCannotWriteACheckpoint(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.newMachine = func(int, *disk.Store) StateMachine { return fullDiskMachine{} }
	c.startAll()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if fetched, err := c.getProcess(0).fetchCheckpointFrom(ctx, 2, fetchRequest{minimumIndex: 1}); fetched != nil ||
		err != nil {
		t.Fatalf("the fetch returned %+v and error %v, expected neither", fetched, err)
	}
}

func TestCheckpointPrecedesALogThatWouldFillTheDisk(t *testing.T) {
	t.Parallel()
	const freeBytes = 4 << 20
	c := newTestCluster(t, codec.V2, 1)
	c.tuning.checkpointInterval, c.tuning.getFreeBytes = time.Hour, func(*disk.Store) int64 { return freeBytes }
	c.startAll()
	c.writeCommand(0, freeBytes/2, testTimeout)
	testsupport.WaitUntil(t, testTimeout, "there is a checkpoint", func() bool {
		return c.getProcess(0).GetState().CheckpointIndex > 1
	})
}
