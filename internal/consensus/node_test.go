package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestOneNodeRestartsFromCheckpointAndLog(t *testing.T) {
	runForBothFormats(t, func(t *testing.T, format codec.Format) {
		c := newTestCluster(t, format, 1)
		c.startAll()
		c.write(0, 10)
		appliedIndex := c.getProcess(0).GetState().AppliedIndex
		c.getProcess(0).RequestCheckpoint()
		testsupport.WaitUntil(t, testTimeout, "the checkpoint is saved", func() bool {
			return c.getProcess(0).GetState().CheckpointIndex >= appliedIndex
		})
		c.write(0, 10)
		c.stopAll()
		c.startAll()
		if machine := c.getProcess(0).machine; machine.restoreCount.Load() != 1 || len(machine.getIDs()) < 20 {
			t.Fatalf("recovered with %d restores and %d commands, expected 1 and 20", machine.restoreCount.Load(),
				len(machine.getIDs()))
		}
		c.verify()
	})
}

func TestFollowerProposalsKeepTheirOrderAndShareEntries(t *testing.T) {
	runForBothFormats(t, func(t *testing.T, format codec.Format) {
		const count = 10000
		var c *testCluster
		var follower *testProcess
		runOnStableCluster(t, func() bool {
			c = newTestCluster(t, format, 3)
			c.startAll()
			follower = c.getProcess((c.waitForLeader() + 1) % 3)
			for id := range uint64(count) {
				testsupport.RequireNoError(t, follower.Propose(t.Context(), binary.BigEndian.AppendUint64(nil, id+1)))
			}
			return c.waitForProposal(follower, count)
		})
		if ids := follower.machine.getIDs(); len(ids) != count || !slices.IsSorted(ids) {
			t.Fatalf("applied %d commands, sorted: %v; expected %d in order", len(ids), slices.IsSorted(ids), count)
		}
		if index := follower.GetState().AppliedIndex; index >= count {
			t.Fatalf("%d commands took %d entries", count, index)
		}
		c.verify()
	})
}

// This test is not parallel, because its allocations delay every node in the process.
func TestLargeCommand(t *testing.T) {
	for _, format := range []codec.Format{codec.V1, codec.V2} {
		c := newTestCluster(t, format, 3)
		c.startAll()
		follower := (c.waitForLeader() + 1) % 3
		c.writeCommand(follower, largeCommandBytes, 5*time.Second)
		c.verify()
		if err := c.getProcess(0).Propose(t.Context(), make([]byte, MaxCommandBytes+1)); err == nil {
			t.Fatal("a command past MaxCommandBytes was accepted")
		}
		c.stopAll()
	}
}

func TestProposalWaitsForLeader(t *testing.T) {
	t.Parallel()
	runOnStableCluster(t, func() bool {
		c := newTestCluster(t, codec.V2, 3)
		c.start(2)
		c.start(1)
		process := c.start(0)
		testsupport.RequireNoError(t, process.Propose(t.Context(), binary.BigEndian.AppendUint64(nil, 7)))
		return c.waitForProposal(process, 7)
	})
}

func TestCallsFailAfterStop(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 1)
	c.startAll()
	process := c.getProcess(0)
	c.stopAll()
	if err := process.Propose(t.Context(), nil); !errors.Is(err, ErrStopped) {
		t.Errorf("Propose returned %v, expected ErrStopped", err)
	}
	if err := process.ReadBarrier(t.Context()); !errors.Is(err, ErrStopped) {
		t.Errorf("ReadBarrier returned %v, expected ErrStopped", err)
	}
}

func TestLaggingFollowerCatchesUpFromLog(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.useSmallLimits()
	c.tuning.tailBytes = defaultTuning.tailBytes
	c.startAll()
	leader := c.waitForLeader()
	follower := (leader + 1) % 3
	c.stop(follower)
	c.write(leader, 100)
	testsupport.WaitUntil(t, testTimeout, "the leader has a checkpoint", func() bool {
		return c.getProcess(leader).GetState().CheckpointIndex > 10
	})
	process := c.start(follower)
	c.waitForRecovery(follower)
	if count := process.machine.restoreCount.Load(); count != 0 {
		t.Fatalf("the follower restored %d checkpoints although the log tail reached it", count)
	}
	c.verify()
}

func TestLaggingFollowerFetchesOneCheckpointUnderLoad(t *testing.T) {
	runForBothFormats(t, func(t *testing.T, format codec.Format) {
		c := newTestCluster(t, format, 3)
		c.useSmallLimits()
		c.startAll()
		leader := c.waitForLeader()
		follower := (leader + 1) % 3
		c.stop(follower)
		stopLoad := c.startLoad()
		testsupport.WaitUntil(t, testTimeout, "the leader has trimmed its log", func() bool {
			firstIndex, _ := c.getProcess(leader).storage.FirstIndex()
			return firstIndex > 50
		})
		process := c.start(follower)
		c.waitForRecovery(follower)
		if count := process.machine.restoreCount.Load(); count != 1 {
			t.Errorf("the follower restored %d checkpoints, expected 1", count)
		}
		c.stop(follower)
		c.start(follower)
		c.waitForWrites(50)
		stopLoad()
		c.verify()
	})
}

// The follower cannot save, and so cannot acknowledge, its checkpoint until the leader has a newer one.
func TestRepeatedOfferStartsNoSecondTransfer(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.useSmallLimits()
	c.startAll()
	leader := c.waitForLeader()
	follower := (leader + 1) % 3
	c.stop(follower)
	stopLoad := c.startLoad()
	testsupport.WaitUntil(t, testTimeout, "the leader has trimmed its log", func() bool {
		firstIndex, _ := c.getProcess(leader).storage.FirstIndex()
		return firstIndex > 50
	})
	c.nodes[follower].isIsolated.Store(true)
	process := c.start(follower)
	process.checkpoints.saveMutex.Lock()
	permitSave := sync.OnceFunc(process.checkpoints.saveMutex.Unlock)
	defer permitSave()
	c.nodes[follower].isIsolated.Store(false)
	testsupport.WaitUntil(t, testTimeout, "the follower has accepted a checkpoint", func() bool {
		return process.GetState().CommitIndex >= 50
	})
	acceptedIndex := process.GetState().CommitIndex
	testsupport.WaitUntil(t, testTimeout, "the leader has a newer checkpoint", func() bool {
		return c.getProcess(leader).GetState().CheckpointIndex > acceptedIndex
	})
	time.Sleep(3 * snapshotRetryTicks * tickInterval)
	permitSave()
	c.waitForRecovery(follower)
	stopLoad()
	if count := strings.Count(c.nodes[follower].log.String(), "fetching a checkpoint"); count != 1 {
		t.Errorf("the follower fetched %d checkpoints, expected 1", count)
	}
	c.verify()
}

func TestCheckpointRequired(t *testing.T) {
	for name, offset := range map[string]int{"leader": 0, "follower": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, codec.V2, 3)
			c.startAll()
			lacking := (c.waitForLeader() + offset) % 3
			machine := c.getProcess(lacking).machine
			machine.missingID.Store(20)
			stopLoad := c.startLoad()
			testsupport.WaitUntil(t, testTimeout, "the missing command arrives in a checkpoint", func() bool {
				return machine.hasApplied(20)
			})
			c.waitForWrites(50)
			stopLoad()
			c.verify()
			c.stop(lacking)
			c.start(lacking).machine.missingID.Store(20)
			c.verify()
			if count := c.getProcess(lacking).machine.restoreCount.Load(); count != 1 {
				t.Fatalf("the restart took %d restores, expected 1 of the saved checkpoint", count)
			}
		})
	}
}

func TestLeaderWithStalledDiskResigns(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	leader := c.waitForLeader()
	changed := c.getProcess(leader).GetState().LeaderChanged
	stopLoad := c.startLoad()
	c.nodes[leader].isDiskStalled.Store(true)
	c.waitForLeader(leader)
	<-changed
	c.waitForWrites(20)
	c.nodes[leader].isDiskStalled.Store(false)
	stopLoad()
	c.verify()
}

// The stall outlasts both the election timeout and diskStallTimeout.
func TestStallOfEveryDiskKeepsLeaderAndAcknowledgesNothing(t *testing.T) {
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	leader := c.waitForLeader()
	before := c.getProcess(leader).GetState()
	for _, node := range c.nodes {
		node.isDiskStalled.Store(true)
	}
	id, isApplied := c.tryWrite(leader, 8, diskStallTimeout*3/2)
	if isApplied {
		t.Fatal("a command was applied before any disk had written it")
	}
	testsupport.RequireNoError(t, c.getProcess(leader).ReadBarrier(t.Context()))
	if after := c.getProcess(leader).GetState(); after.Term != before.Term {
		t.Fatalf("the term went from %d to %d", before.Term, after.Term)
	}
	// The leader's write ends first. Otherwise a follower would be ahead of a stalled leader, which then resigns.
	c.nodes[leader].isDiskStalled.Store(false)
	testsupport.WaitUntil(t, testTimeout, "the leader has written the command", func() bool {
		_, last := c.getProcess(leader).storage.getPosition()
		return last.Index > before.AppliedIndex
	})
	for _, node := range c.nodes {
		node.isDiskStalled.Store(false)
	}
	testsupport.WaitUntil(t, testTimeout, "the command is applied", func() bool {
		return c.getProcess(leader).machine.hasApplied(id)
	})
	if after := c.getProcess(leader).GetState(); after.Term != before.Term {
		t.Fatalf("the term went from %d to %d after the stall", before.Term, after.Term)
	}
}

// The isolated leader's heartbeats and their responses are delayed, not lost.
func TestDeposedLeaderServesNoStaleRead(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 5)
	c.startAll()
	stopLoad := c.startLoad()
	for range 3 {
		c.waitForWrites(20)
		leader := c.waitForLeader()
		deposed := c.getProcess(leader)
		c.nodes[leader].isIsolated.Store(true)
		id := c.write(c.waitForLeader(leader), 1)
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		time.AfterFunc(50*time.Millisecond, func() { c.nodes[leader].isIsolated.Store(false) })
		testsupport.RequireNoError(t, deposed.ReadBarrier(ctx))
		cancel()
		if !deposed.machine.hasApplied(id) {
			t.Fatalf("the deposed leader passed a read barrier without command %d", id)
		}
	}
	stopLoad()
	c.verify()
}

func TestMinorityCommitsNothingAndRedialsAfterPartition(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V1, 5)
	c.startAll()
	leader := c.waitForLeader()
	testsupport.WaitUntil(t, testTimeout, "the leader has connected to every peer", func() bool {
		for _, link := range c.getProcess(leader).transport.getLinks() {
			if !link.isConnected() {
				return false
			}
		}
		return true
	})
	c.nodes[leader].isIsolated.Store(true)
	if _, isApplied := c.tryWrite(leader, 8, 300*time.Millisecond); isApplied {
		t.Fatal("an isolated leader applied a command")
	}
	c.write(c.waitForLeader(leader), 10)
	testsupport.WaitUntil(t, testTimeout, "the unresponsive connections are given up", func() bool {
		return strings.Count(c.nodes[leader].log.String(), "lost the connection") >= 4
	})
	c.nodes[leader].isIsolated.Store(false)
	c.write(leader, 10)
	c.verify()
}

func TestHandshakeRefusesMismatchedPeer(t *testing.T) {
	cases := map[string]struct {
		change   func(c *testCluster)
		expected string
	}{
		"version": {func(c *testCluster) { c.format = codec.V2 }, "peer protocol, but the other side opened with"},
		"cluster": {func(c *testCluster) { c.name = "other" }, "belongs to cluster"},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, codec.V1, 2)
			c.start(0)
			testCase.change(c)
			c.start(1)
			for index, node := range c.nodes {
				testsupport.WaitUntil(t, testTimeout, "the refusal is logged", func() bool {
					return strings.Contains(node.log.String(), testCase.expected)
				})
				if !c.getProcess(index).GetState().Recovering {
					t.Fatal("mismatched nodes formed a cluster")
				}
			}
		})
	}
}

func TestMembershipIsValidated(t *testing.T) {
	for expected, peers := range map[string][]Peer{
		"not among the peers": {{Name: "n2", Address: "b"}},
		"listed twice":        {{Name: "n1", Address: "a"}, {Name: "n1", Address: "b"}},
		"needs both":          {{Name: "n1", Address: ""}},
	} {
		if _, err := newMembership("n1", peers); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("peers %v gave error %v, expected %q", peers, err, expected)
		}
	}
}
