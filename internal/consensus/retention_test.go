package consensus

import (
	"context"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/testsupport"
)

// appendEmptyEntries extends storage through lastIndex, with a new term every 50 entries.
func appendEmptyEntries(t *testing.T, storage *logStorage, lastIndex uint64) {
	t.Helper()
	for index, _ := storage.LastIndex(); index < lastIndex; index++ {
		testsupport.RequireNoError(t,
			storage.appendEntries([]*raftpb.Entry{{Term: new(1 + index/50), Index: new(index + 1)}}))
	}
}

func newSavedCheckpoint(index uint64, byteCount int64) *savedCheckpoint {
	return &savedCheckpoint{checkpoint{id: entryID{Index: index}}, byteCount}
}

// The tail is 10 entries, and the limit 60. checkpointCost is in entries too.
func TestRetentionTrim(t *testing.T) {
	for name, testCase := range map[string]struct {
		applied, checkpoint, resumeIndex uint64
		checkpointCost                   int64
		isConnected                      bool
		expectedFirstIndex               uint64
	}{
		"keeps the tail":                            {100, 100, 100, 0, true, 91},
		"keeps unapplied entries":                   {50, 100, 100, 0, true, 41},
		"stops at the checkpoint":                   {100, 30, 100, 0, true, 31},
		"needs a checkpoint to trim":                {100, 0, 100, 0, true, 1},
		"keeps a connected member's log":            {100, 100, 50, 0, true, 51},
		"keeps it only within the limit":            {100, 100, 20, 0, true, 41},
		"keeps an absent member's cheaper log":      {100, 100, 50, 50, false, 51},
		"drops an absent member's costlier log":     {100, 100, 50, 48, false, 91},
		"drops an absent member's log at the limit": {100, 100, 39, 1000, false, 91},
	} {
		storage := newLogStorage(nil)
		appendEmptyEntries(t, storage, 100)
		retention := logRetention{
			tailBytes: 10 * entryOverheadBytes, maxBytes: 60 * entryOverheadBytes,
			resumeIndexes: []uint64{testCase.resumeIndex},
		}
		current := newSavedCheckpoint(testCase.checkpoint,
			testCase.checkpointCost*entryOverheadBytes/checkpointCostFactor)
		retention.trim(storage, listIDs(1), testCase.applied, current, func(nodeID) bool {
			return testCase.isConnected
		})
		if firstIndex, _ := storage.FirstIndex(); firstIndex != testCase.expectedFirstIndex {
			t.Errorf("%s: the first index is %d, expected %d", name, firstIndex, testCase.expectedFirstIndex)
		}
	}
}

func TestRetentionKeepsTheLimitForAConnectedMemberThatTheLogNoLongerReaches(t *testing.T) {
	storage := newLogStorage(nil)
	retention := logRetention{
		tailBytes: 10 * entryOverheadBytes, maxBytes: 60 * entryOverheadBytes, resumeIndexes: []uint64{20},
	}
	for _, step := range []struct{ snapshotIndex, applied, expectedFirstIndex uint64 }{
		{0, 70, 21}, {0, 90, 31}, {0, 100, 41}, {500, 100, 501}, {0, 530, 501}, {0, 600, 541},
	} {
		if step.snapshotIndex > 0 {
			testsupport.RequireNoError(t, storage.resetTo(entryID{Term: 9, Index: step.snapshotIndex}))
		}
		appendEmptyEntries(t, storage, step.applied)
		retention.trim(storage, listIDs(1), step.applied, newSavedCheckpoint(step.applied, 1<<30), func(nodeID) bool {
			return true
		})
		if firstIndex, _ := storage.FirstIndex(); firstIndex != step.expectedFirstIndex {
			t.Fatalf("after %+v the first index is %d", step, firstIndex)
		}
	}
}

func TestRetentionLimitFollowsMemory(t *testing.T) {
	for memoryBytes, expected := range map[int64]int64{0: 2 << 30, 4 << 30: 512 << 20, 128 << 30: 2 << 30} {
		if actual := getRetentionLimit(memoryBytes); actual != expected {
			t.Errorf("the limit for %d bytes of memory is %d, expected %d", memoryBytes, actual, expected)
		}
	}
}

func TestSnapshotOfferNamesTheRetainedIndexNotTheNewestCheckpoint(t *testing.T) {
	retained, newest := entryID{Term: 2, Index: 57}, entryID{Term: 2, Index: 81}
	storage := newLogStorage(func() entryID { return newest })
	appendEmptyEntries(t, storage, 100)
	retention := logRetention{maxBytes: maxRetainedBytes, resumeIndexes: []uint64{retained.Index}}
	retention.trim(storage, listIDs(1), 100, newSavedCheckpoint(newest.Index, 0), func(nodeID) bool { return true })
	snapshot, err := storage.Snapshot()
	testsupport.RequireNoError(t, err)
	if offered := getSnapshotID(snapshot); offered != retained {
		t.Fatalf("the offer names %+v, expected %+v", offered, retained)
	}
}

// paddedMachine is a listMachine whose checkpoints start with a chunk of 1 MiB.
type paddedMachine struct {
	*listMachine
}

func (m paddedMachine) Checkpoint() func(context.Context, disk.Root) (disk.Root, error) {
	write := m.listMachine.Checkpoint()
	return func(ctx context.Context, previous disk.Root) (root disk.Root, err error) {
		padding := previous.Chunks[:min(len(previous.Chunks), 1)]
		m.disk.Retain(padding)
		if len(padding) == 0 {
			padding = []disk.ChunkID{0}
			if padding[0], err = m.disk.WriteChunk(ctx, make([]byte, 1<<20)); err != nil {
				return root, err
			}
		}
		root, err = write(ctx, disk.Root{})
		root.Chunks = append([]disk.ChunkID{padding[0]}, root.Chunks...)
		return root, err
	}
}

func (m paddedMachine) Restore(root disk.Root) error {
	return m.listMachine.Restore(disk.Root{Data: root.Data, Chunks: root.Chunks[1:]})
}

// The absent member is the first leader, and it returns to the third, which knows its index only from heartbeats.
func TestAbsentMemberCatchesUpFromLogThatIsCheaperThanCheckpoint(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.useSmallLimits()
	c.padsCheckpoints = true
	c.startAll()
	absent := c.waitForLeader()
	c.write(absent, 1)
	for _, node := range c.nodes {
		process := node.process.Load()
		process.RequestCheckpoint()
		testsupport.WaitUntil(t, testTimeout, "the checkpoint is saved", func() bool {
			return process.GetState().CheckpointIndex > 0
		})
	}
	c.nodes[absent].isIsolated.Store(true)
	second := c.waitForLeader(absent)
	testsupport.WaitUntil(t, testTimeout, "the absent member is disconnected", func() bool {
		return len(c.getProcess(second).ListConnectedPeers()) == 1
	})
	c.write(second, 100)
	testsupport.WaitUntil(t, testTimeout, "the leadership is transferred", func() bool {
		return c.getProcess(second).TransferLeadership(t.Context(), "") == nil
	})
	third := c.waitForLeader(absent)
	testsupport.WaitUntil(t, testTimeout, "the checkpoint is far past the absent member", func() bool {
		c.write(third, 1)
		return c.getProcess(third).GetState().CheckpointIndex > 150
	})
	c.nodes[absent].isIsolated.Store(false)
	c.verify()
	if count := c.getProcess(absent).machine.restoreCount.Load(); count != 0 {
		t.Fatalf("the returning member restored %d checkpoints, expected 0", count)
	}
	testsupport.WaitUntil(t, testTimeout, "every node has released the retained log", func() bool {
		for index := range c.nodes {
			if firstIndex, _ := c.getProcess(index).storage.FirstIndex(); firstIndex < 100 {
				return false
			}
		}
		return true
	})
}

// The rejection that causes an offer and a tick that trims the log fall into one step of the loop.
func TestTrimInTheStepOfAnOfferKeepsTheOfferedLog(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	c.write(0, 10)
	c.writeDurably(0)
	c.stopAll()
	n := openNode(t, c, 0)
	term, last := n.storage.getPosition()
	// The log for an absent member is retained while it is cheaper than this checkpoint.
	n.checkpoints.current.Store(&savedCheckpoint{checkpoint{id: last}, 1 << 20})
	const offeredIndex = 5
	testsupport.RequireNoError(t, n.storage.Compact(offeredIndex))
	n.transport.startLink = func(*link) {}
	n.transport.updateLinks(n.getMembers())
	applier := newApplier(n)
	l, err := newLoop(n, joinDecision{}, newAppender(n, applier), applier)
	testsupport.RequireNoError(t, err)
	l.retention.tailBytes = 0
	stepResponse := func(kind raftpb.MessageType, from nodeID, response *raftpb.Message) {
		response.Type, response.From, response.Term = kind.Enum(), new(uint64(from)), new(term+1)
		testsupport.RequireNoError(t, l.replica.raft.Step(response))
	}
	testsupport.RequireNoError(t, l.replica.raft.Campaign())
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		for _, peer := range l.replica.peers {
			stepResponse(kind, peer, new(raftpb.Message))
		}
	}
	l.flush()

	lagging := l.replica.peers[0]
	stepResponse(raftpb.MsgAppResp, lagging,
		&raftpb.Message{Index: &last.Index, Reject: new(true), RejectHint: new(uint64(1))})
	l.tick(time.Now())
	l.flush()
	firstIndex, _ := n.storage.FirstIndex()
	resumeIndex := l.retention.resumeIndexes[lagging-1]
	if resumeIndex != offeredIndex || firstIndex != offeredIndex+1 {
		t.Errorf("the offer names index %d and the log starts at %d, expected %d and %d", resumeIndex, firstIndex,
			offeredIndex, offeredIndex+1)
	}
}
