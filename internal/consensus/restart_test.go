package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/test/testsupport"
)

// restartIDBit marks the id of a restart command.
const restartIDBit = 1 << 63

func newRecordingCluster(t *testing.T, size int) *testCluster {
	t.Parallel()
	c := newTestCluster(t, codec.V2, size)
	c.recordsRestarts = true
	return c
}

// listRestarts returns the restart commands that a node has applied, and that were made after the command afterID.
func (c *testCluster) listRestarts(index int, afterID uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(c.getProcess(index).machine.getIDs()), func(id uint64) bool {
		return id <= restartIDBit|afterID
	})
}

func TestCreationAndVerifiedRestartsAreNotRecorded(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := newRecordingCluster(t, size)
			c.startAll()
			c.write(0, 3)
			restart := func(index int) {
				c.stop(index)
				if index == 1 {
					c.eraseDirectory(index)
				}
				c.start(index)
				c.waitForRecovery(index)
				c.write(index, 1)
			}
			for index := 0; size > 1 && index < size; index++ {
				restart(index)
			}
			if size == 5 {
				c.stop(4)
				restart(0)
			}
			c.verify()
			if restarts := c.listRestarts(0, 0); len(restarts) > 0 {
				t.Fatalf("the log has %d restart commands, expected none", len(restarts))
			}
		})
	}
}

func TestRestartOfAllNodesIsRecordedFirst(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := newRecordingCluster(t, size)
			c.startAll()
			for range 3 {
				c.write(0, 1)
				c.verify()
				c.stopAll()
				startID := c.lastID.Add(1)
				for index := range c.nodes {
					testsupport.RequireNoError(t,
						c.start(index).Propose(t.Context(), binary.BigEndian.AppendUint64(nil, c.lastID.Add(1))))
				}
				for index := range c.nodes {
					c.waitForRecovery(index)
					if len(c.listRestarts(index, startID)) == 0 {
						t.Fatalf("node %d has recovered without a restart command", index)
					}
				}
				c.write(0, 1)
				ids := c.getProcess(0).machine.getIDs()
				if first := ids[slices.IndexFunc(ids, func(id uint64) bool {
					return id&^restartIDBit > startID
				})]; first&restartIDBit == 0 {
					t.Fatalf("command %d precedes the restart command", first)
				}
				t.Logf("restart commands: %d", len(c.listRestarts(0, startID)))
			}
		})
	}
}

func TestLateNodeSharesTheRestartCommand(t *testing.T) {
	c := newRecordingCluster(t, 5)
	c.useSmallLimits()
	c.startAll()
	c.write(0, 1)
	c.stopAll()
	c.startWithoutLast(c.nodes[4].directory)
	c.write(0, 100)
	expected := c.listRestarts(0, 0)
	c.start(4)
	c.waitForRecovery(4)
	if actual := c.listRestarts(4, 0); len(expected) == 0 || !slices.Equal(actual, expected) {
		t.Fatalf("the late node has the restart commands %v, expected %v and at least one", actual, expected)
	}
}

// startWithoutLast starts every node but the last. That one answers their polls from directory, and takes no further
// part.
func (c *testCluster) startWithoutLast(directory string) {
	last := len(c.nodes) - 1
	stopAnswers := c.answerOnlyPolls(last, directory)
	for index := range last {
		c.start(index)
	}
	for index := range last {
		c.waitForRecovery(index)
	}
	stopAnswers()
}

// answerOnlyPolls stands in for a node with directory, until the result is called. The node's own process
// may go on meanwhile, as behind a partition. The peers never learn of another incarnation.
func (c *testCluster) answerOnlyPolls(index int, directory string) (stop func()) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testsupport.RequireNoError(c.t, err)
	logger := slog.New(slog.DiscardHandler)
	store, err := OpenDisk(c.t.Context(), c.format, directory, logger)
	testsupport.RequireNoError(c.t, err)
	n, err := Open(Config{
		Cluster: c.name, Node: c.peers[index].Name, Peers: c.peers, Listener: listener,
		Dial: network.DialTCP, Disk: store, Machine: &listMachine{}, Logger: logger,
	})
	testsupport.RequireNoError(c.t, err)
	n.incarnations = newIncarnationTable(n.getMembers(), time.Unix(0, 1))
	ctx, cancel := context.WithCancel(c.t.Context())
	var group errgroup.Group
	group.Go(func() error { return n.transport.acceptConnections(ctx, &group) })
	c.nodes[index].substituteAddress.Store(new(listener.Addr().String()))
	return func() {
		c.nodes[index].substituteAddress.Store(nil)
		cancel()
		_ = group.Wait() // the error of ctx
		testsupport.RequireNoError(c.t, store.Close())
	}
}

// The running node lacks the lost commands too, and its own process has no reason to doubt its disk.
func TestRunningMinorityRecordsRestoreOfMajority(t *testing.T) {
	c := newRecordingCluster(t, 3)
	c.startAll()
	c.write(0, 1)
	c.verify()
	var backups [2]string
	for index := range backups {
		c.stop(index)
		backups[index] = c.copyDirectory(index)
		c.start(index)
		c.waitForRecovery(index)
	}
	c.write(2, 1)
	c.nodes[2].isIsolated.Store(true)
	lostID := c.write(0, 3)
	c.stop(0)
	c.stop(1)
	testsupport.WaitUntil(t, testTimeout, "the isolated node has no connection", func() bool {
		return len(c.getProcess(2).ListConnectedPeers()) == 0
	})
	for index, backup := range backups {
		c.restoreDirectory(index, backup)
		c.start(index)
	}
	c.nodes[2].isIsolated.Store(false)
	testsupport.RequireNoError(t, c.getProcess(2).ReadBarrier(t.Context()))
	if len(c.listRestarts(2, lostID)) == 0 {
		t.Fatal("the running node passed a read barrier without a restart command")
	}
}

// The last node misses a restore of the others, whose polls an empty replacement answers. Both histories continue the
// same backup with an election.
func TestNodeThatMissedARestoreNeverMixesHistories(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"running", "checkpointed", "logged", "behind the trimmed log"} {
		t.Run(state, func(t *testing.T) {
			c := newRecordingCluster(t, 5)
			isTrimmed := state == "behind the trimmed log"
			isRunning := state == "running" || isTrimmed
			c.startAll()
			c.write(0, 1)
			c.stopAll()
			var backups [4]string
			for index := range backups {
				backups[index] = c.copyDirectory(index)
			}
			c.startAll()
			lostID := c.write(4, 20)
			if state == "checkpointed" {
				c.getProcess(4).RequestCheckpoint()
				testsupport.WaitUntil(t, testTimeout, "the checkpoint is saved", func() bool {
					return c.getProcess(4).GetState().CheckpointIndex > 20
				})
			}
			c.nodes[4].isIsolated.Store(isRunning)
			if !isRunning {
				c.stop(4)
			}
			if isTrimmed {
				c.useSmallLimits()
			}
			for index, backup := range backups {
				c.stop(index)
				c.restoreDirectory(index, backup)
			}
			c.startWithoutLast(t.TempDir())
			c.acknowledged = nil
			c.write(0, 40)
			for index := 0; isTrimmed && index < len(backups); index++ {
				testsupport.WaitUntil(t, testTimeout, "the log is trimmed past the lost entries", func() bool {
					c.write(0, 1)
					firstIndex, _ := c.getProcess(index).storage.FirstIndex()
					return firstIndex > c.getProcess(4).GetState().AppliedIndex+1
				})
			}
			c.nodes[4].isIsolated.Store(false)
			if !isRunning {
				c.start(4)
			}
			// A supervisor restarts the node, which must refuse again.
			for attempt := range 3 {
				if err := c.waitForFailure(4); !errors.Is(err, errAbandonedHistory) {
					t.Fatalf("the node stopped with %v, expected errAbandonedHistory", err)
				}
				if attempt == 2 {
					c.eraseDirectory(4)
				}
				c.start(4)
			}
			c.waitForRecovery(4)
			c.verify()
			if c.getProcess(4).machine.hasApplied(lostID) {
				t.Fatalf("the node has applied the lost command %d", lostID)
			}
		})
	}
}

// The backup's uncommitted entries outnumber the lost ones, so the clock-derived term starts after the last lost index.
func TestLostHistoryShorterThanTheBackupIsNotReplaced(t *testing.T) {
	t.Parallel()
	for _, replacement := range []string{"entries", "checkpoint"} {
		t.Run(replacement, func(t *testing.T) {
			c := newRecordingCluster(t, 5)
			c.startAll()
			c.write(0, 1)
			c.stopAll()
			var backups [4]string
			for index := range backups {
				backups[index] = c.copyDirectory(index)
			}
			c.startAll()
			_, lostIndex := c.writeDurably(4)
			c.stopAll()
			for index, backup := range backups {
				c.restoreDirectory(index, backup)
				c.extendLog(index, lostIndex+10)
			}
			c.startRestored(len(backups), replacement == "checkpoint", lostIndex+20)
			c.start(4)
			if err := c.waitForFailure(4); !errors.Is(err, errAbandonedHistory) {
				t.Fatalf("the node stopped with %v, expected errAbandonedHistory", err)
			}
		})
	}
}

// writeDurably commits a command through a node, waits until that node has synced it, and returns its commit index.
func (c *testCluster) writeDurably(index int) (id, commitIndex uint64) {
	id = c.write(index, 1)
	process := c.getProcess(index)
	commitIndex = process.GetState().CommitIndex
	testsupport.WaitUntil(c.t, testTimeout, "the disk has the entry", func() bool {
		_, last := process.storage.getPosition()
		return last.Index >= commitIndex
	})
	return id, commitIndex
}

// modifyStoredState calls modify with the disk of a stopped node.
func (c *testCluster) modifyStoredState(index int, modify func(*disk.Store, storedState) error) {
	store, err := OpenDisk(c.t.Context(), c.format, c.nodes[index].directory, slog.New(slog.DiscardHandler))
	testsupport.RequireNoError(c.t, err)
	defer store.Close()
	stored, err := loadStoredState(store)
	testsupport.RequireNoError(c.t, err)
	testsupport.RequireNoError(c.t, modify(store, stored))
}

// extendLog appends uncommitted entries of its last term to a stopped node's log, up to lastIndex. An empty log has no
// such term, and stays empty.
func (c *testCluster) extendLog(index int, lastIndex uint64) {
	c.modifyStoredState(index, func(store *disk.Store, stored storedState) error {
		if len(stored.entries) == 0 {
			return nil
		}
		last := getEntryID(stored.entries[len(stored.entries)-1])
		var entries []*raftpb.Entry
		for next := last.Index + 1; next <= lastIndex; next++ {
			entries = append(entries, &raftpb.Entry{Index: new(next), Term: &last.Term})
		}
		return store.AppendLog(nil, entries, true)
	})
}

// startRestored starts the first nodeCount nodes, beside an empty replacement of the last one, and commits a command.
// If trimsLogs is set, it writes until their logs start after trimIndex.
func (c *testCluster) startRestored(nodeCount int, trimsLogs bool, trimIndex uint64) {
	if trimsLogs {
		c.useSmallLimits()
	}
	c.acknowledged = nil
	c.startWithoutLast(c.t.TempDir())
	c.write(0, 1)
	for index := 0; trimsLogs && index < nodeCount; index++ {
		testsupport.WaitUntil(c.t, testTimeout, "the log is trimmed", func() bool {
			c.write(0, 1)
			firstIndex, _ := c.getProcess(index).storage.FirstIndex()
			return firstIndex > trimIndex
		})
	}
}

// loadCommitIndex returns the commit index that a crash of a node would leave on its disk, or 0 if the copy is corrupt.
func (c *testCluster) loadCommitIndex(index int) uint64 {
	store, err := OpenDisk(c.t.Context(), c.format, c.copyDirectory(index), slog.New(slog.DiscardHandler))
	testsupport.RequireNoError(c.t, err)
	defer store.Close()
	stored, err := loadStoredState(store)
	testsupport.RequireNoError(c.t, err)
	return stored.commitIndex
}

// No later entry carries the commit index of the last one, and checkHistory needs it after a restart.
func TestIdleNodeStoresItsCommitIndex(t *testing.T) {
	c := newRecordingCluster(t, 3)
	c.startAll()
	for index := range c.nodes {
		c.write(index, 1)
		commitIndex := c.getProcess(index).GetState().CommitIndex
		testsupport.WaitUntil(t, testTimeout, "the disk has the commit index", func() bool {
			return c.loadCommitIndex(index) >= commitIndex
		})
	}
	c.verify()
}

// saveUnversionedIdentity rewrites a stopped node's identity as release v0.1.0 stored it.
func (c *testCluster) saveUnversionedIdentity(index int) {
	store, err := OpenDisk(c.t.Context(), c.format, c.nodes[index].directory, slog.New(slog.DiscardHandler))
	testsupport.RequireNoError(c.t, err)
	defer store.Close()
	stored, err := loadStoredState(store)
	testsupport.RequireNoError(c.t, err)
	data := c.format.Marshal(&identityRecord{Version: recordVersion, Identity: stored.identity})
	testsupport.RequireNoError(c.t, store.SaveRoot(identityRootName, disk.Root{Data: data}))
}

func TestDirectoryIsRefusedUnderAnotherClusterNameOrSize(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	c.write(0, 1)
	openNode := func(cluster string, peers []Peer) error {
		logger := slog.New(slog.DiscardHandler)
		store, err := OpenDisk(t.Context(), c.format, c.nodes[0].directory, logger)
		testsupport.RequireNoError(t, err)
		defer store.Close()
		_, err = Open(Config{
			Cluster: cluster, Node: peers[0].Name, Peers: peers, Listener: c.nodes[0].listener,
			Dial: c.newDialer(c.nodes[0]), Disk: store, Machine: &listMachine{}, Logger: logger,
		})
		return err
	}
	for _, origin := range []string{"this build", "an earlier release"} {
		c.stop(0)
		if origin == "an earlier release" {
			c.saveUnversionedIdentity(0)
			c.start(0)
			c.waitForRecovery(0)
			c.stop(0)
		}
		for _, err := range []error{openNode(c.name, c.peers[:1]), openNode("other", c.peers)} {
			if !errors.Is(err, errOtherGroup) || !NeedsOperator(err) {
				t.Errorf("Open of a directory of %s returned %v, expected errOtherGroup", origin, err)
			} else if !strings.Contains(err.Error(), "empty") {
				t.Errorf("Open of a directory of %s returned %v, expected the remedy for a misnamed new cluster",
					origin, err)
			}
		}
		testsupport.RequireNoError(t,
			openNode(c.name, []Peer{
				{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"},
			}))
		c.start(0)
		c.waitForRecovery(0)
	}
	c.verify()
}

func TestInitialCommandReachesReplacedNodes(t *testing.T) {
	t.Parallel()
	const initialID = 1 << 40
	c := newTestCluster(t, codec.V2, 3)
	requireInitial := func(index int, expected bool) {
		t.Helper()
		c.waitForRecovery(index)
		if ids := c.getProcess(index).machine.getIDs(); (ids[0] == initialID) != expected ||
			slices.Contains(ids[1:], initialID) {
			t.Fatalf("node %d applied %v; expected the initial command first: %t", index, ids, expected)
		}
	}
	for _, node := range c.nodes {
		node.initialCommand = binary.BigEndian.AppendUint64(nil, initialID)
	}
	c.startAll()
	c.write(0, 2)
	c.stopAll()
	c.startAll()
	requireInitial(0, false) // This release created the directory.
	c.stopAll()

	for index := range c.nodes {
		c.saveUnversionedIdentity(index)
	}
	c.startAll()
	for index, node := range c.nodes {
		requireInitial(index, true)
		c.stop(index)
		c.eraseDirectory(index)
		node.initialCommand = nil
		c.start(index)
		requireInitial(index, true)
	}
	c.stopAll()
	c.startAll()
	requireInitial(0, true)
}

func TestStoppedNodeStoresItsCommitIndex(t *testing.T) {
	c := newRecordingCluster(t, 3)
	c.startAll()
	c.write(0, 1)
	process := c.getProcess(0)
	commitIndex := process.GetState().CommitIndex
	testsupport.WaitUntil(t, testTimeout, "the disk has the entry", func() bool {
		_, last := process.storage.getPosition()
		return last.Index >= commitIndex
	})
	c.stop(0)
	if storedIndex := c.loadCommitIndex(0); storedIndex < commitIndex {
		t.Errorf("the stored commit index is %d, expected at least %d", storedIndex, commitIndex)
	}
}

// openAloneWithoutAGroup opens a stopped node's directory as one from before release v0.2.0, without any peer.
func (c *testCluster) openAloneWithoutAGroup(index int) error {
	c.saveUnversionedIdentity(index)
	logger, node := slog.New(slog.DiscardHandler), c.nodes[index]
	store, err := OpenDisk(c.t.Context(), c.format, node.directory, logger)
	testsupport.RequireNoError(c.t, err)
	defer store.Close()
	_, err = Open(Config{
		Cluster: c.name, Node: c.peers[index].Name, Peers: c.peers[index : index+1], Listener: node.listener,
		Dial: c.newDialer(node), Disk: store, Machine: &listMachine{}, Logger: logger,
	})
	return err
}

func TestDirectoryWithoutAGroupIsRefusedUnderTooFewPeers(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.writeAndStop()
	if err := c.openAloneWithoutAGroup(2); !errors.Is(err, errOtherGroup) {
		t.Errorf("Open returned %v, expected errOtherGroup", err)
	}
}

func TestKnownIssueFirstMembersDirectoryWithoutAGroupOpensAlone(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.writeAndStop()
	c.modifyStoredState(0, func(store *disk.Store, stored storedState) error {
		return store.AppendLog(&raftpb.HardState{Term: new(stored.term + 1), Vote: new(uint64(1))}, nil, true)
	})
	testsupport.ExpectFailure(t, "bug-wrong-cluster-flags", c.openAloneWithoutAGroup(0) == nil,
		"a member of three opens as a cluster of one")
}
