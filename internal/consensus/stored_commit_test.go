package consensus

import (
	"log/slog"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/test/testsupport"
)

// logCallback runs in the goroutine that logs, once for each line.
type logCallback func()

func (f logCallback) Write(line []byte) (int, error) {
	f()
	return len(line), nil
}

// openNode opens a stopped node of c, and does not run it.
func openNode(t *testing.T, c *testCluster, index int) *Node {
	logger := slog.New(slog.DiscardHandler)
	store, err := OpenDisk(t.Context(), c.format, c.nodes[index].directory, logger)
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	n, err := Open(Config{
		Cluster: c.name, Node: c.peers[index].Name, Peers: c.peers, Listener: borrowedListener{c.nodes[index].listener},
		Dial: network.DialTCP, Disk: store, Machine: &listMachine{}, Logger: logger,
	})
	testsupport.RequireNoError(t, err)
	return n
}

// One message names a new leader, replaces the last entry and commits its replacement. The loop logs that leader in
// between.
func TestStoredCommitIndexCoversNoReplacedEntry(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	_, writtenIndex := c.writeDurably(0)
	c.stopAll()
	c.lowerCommitIndex(0, writtenIndex-1)
	n := openNode(t, c, 0)
	applier := newApplier(n)
	l, err := newLoop(n, joinDecision{}, newAppender(n, applier), applier)
	testsupport.RequireNoError(t, err)
	term, last := n.storage.getPosition()
	previousTerm, err := n.storage.Term(last.Index - 1)
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, l.replica.raft.Step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(n.getMembers().self%3 + 1)), Term: new(term + 1),
		Index: new(last.Index - 1), LogTerm: &previousTerm,
		Entries: []*raftpb.Entry{{Index: &last.Index, Term: new(term + 1)}}, Commit: &last.Index,
	}))

	var concurrent *raftpb.HardState
	n.logger = slog.New(slog.NewTextHandler(logCallback(func() { concurrent = n.getStateToWrite(nil) }), nil))
	l.flush()
	if commitIndex := n.commitIndex.Load(); concurrent == nil || commitIndex != last.Index {
		t.Fatalf("the sampled state is %v and the commit index %d, expected a sample and %d", concurrent, commitIndex,
			last.Index)
	}
	if concurrent.GetCommit() >= last.Index {
		t.Errorf("a concurrent write would store commit index %d, while the disk has the replaced entry at %d",
			concurrent.GetCommit(), last.Index)
	}
}

// lowerCommitIndex leaves a stopped node's disk as after a power loss that preceded the record of any later commit
// index.
func (c *testCluster) lowerCommitIndex(index int, commitIndex uint64) {
	c.modifyStoredState(index, func(store *disk.Store, stored storedState) error {
		return store.AppendLog(&raftpb.HardState{Term: &stored.term, Vote: &stored.vote, Commit: &commitIndex}, nil,
			true)
	})
}
