package consensus

import (
	"context"
	"encoding/binary"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/wakeup"
)

func TestReadsCompleteWhileTheLeadersWindowIsFull(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	// Commands arrive during each round, so the leader's window is always full.
	c.setDiskLatency(5 * time.Millisecond)
	c.startAll()
	leader := c.getProcess(c.waitForLeader())

	var proposer sync.WaitGroup
	defer proposer.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	proposer.Go(func() {
		for wakeup.Sleep(ctx, 100*time.Microsecond) {
			if err := leader.Propose(ctx, binary.BigEndian.AppendUint64(nil, c.lastID.Add(1))); err != nil &&
				ctx.Err() == nil {
				t.Errorf("Propose returned %v", err)
				return
			}
		}
	})
	c.write(c.waitForLeader(), 1)
	for barrierIndex := range 32 {
		nodeIndex := barrierIndex % len(c.nodes)
		process, commitIndex := c.getProcess(nodeIndex), leader.GetState().CommitIndex
		if err := process.ReadBarrier(ctx); err != nil {
			t.Fatalf("read barrier %d on node %s returned %v", barrierIndex, c.peers[nodeIndex].Name, err)
		}
		if appliedIndex := process.GetState().AppliedIndex; appliedIndex < commitIndex {
			t.Fatalf("node %s passed a read barrier at index %d, expected at least %d", c.peers[nodeIndex].Name,
				appliedIndex, commitIndex)
		}
	}
}
