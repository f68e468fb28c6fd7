package consensus

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/testsupport"
)

// runRestoreScript runs script on a model of five nodes that node a leads.
func runRestoreScript(t *testing.T, script func(m *model, n scriptNodes)) {
	violation := findViolation(func() {
		m := newModel(5, 0, ruleNone)
		m.commitTimes = map[string]uint64{}
		n := scriptNodes{m.nodes[0], m.nodes[1], m.nodes[2], m.nodes[3], m.nodes[4]}
		m.elect(n.a, m.nodes...)
		script(m, n)
	})
	if violation != "" {
		t.Fatal(violation)
	}
}

func TestRestoredQuorumSharesNoTermWithTheLostHistory(t *testing.T) {
	runRestoreScript(t, func(m *model, n scriptNodes) {
		m.advanceLeader(n.a)
		m.runUntilIdle(n.a)
		m.network = nil
		restored := m.nodes[:4]
		var backups []modelDisk
		for _, node := range restored {
			backups = append(backups, node.copyDisk())
		}
		m.elect(n.b, m.nodes[1:]...)
		m.runGroup(m.nodes[1:]...)
		for index, node := range restored {
			m.boot(node, backups[index])
		}
		m.boot(n.e, n.e.copyDisk())
		m.network = nil
		clear(m.committed)
		clear(m.leaders)
		for _, node := range restored {
			m.join(node, listOthers(node.id, len(restored))...)
		}
		m.elect(n.a, restored...)
		m.runGroup(restored...)
		m.heal()
	})
}

func TestLowerBoundThatFallsWithoutVerifiersIsRecorded(t *testing.T) {
	runRestoreScript(t, func(m *model, n scriptNodes) {
		backups := []modelDisk{n.b.copyDisk(), n.x.copyDisk(), n.a.copyDisk()}
		m.runGroup(n.a, n.b, n.x)
		m.network = nil
		for index, node := range []*modelNode{n.b, n.x} {
			m.boot(node, backups[index])
			m.join(node, n.a.id, n.d.id, n.e.id)
		}
		// Node a, the only holder of the last entry, fails before the two have caught up, and returns without it.
		m.runGroup(m.nodes[1:]...)
		if slices.ContainsFunc(m.nodes[1:], (*modelNode).isLeader) {
			panic("the four running nodes elected a leader without the only holder")
		}
		clear(m.committed)
		m.boot(n.a, backups[2])
		m.network = nil
		m.runGroup(m.nodes...)
		if !slices.ContainsFunc(m.nodes, (*modelNode).isLeader) {
			panic("the five nodes elected no leader")
		}
	})
}

// appendToStoppedLog appends what build returns for the last entry of a stopped node's log, and returns that entry.
func (c *testCluster) appendToStoppedLog(
	index int, build func(last entryID) (*raftpb.HardState, []*raftpb.Entry),
) (last entryID) {
	c.changeStore(index, func(store *disk.Store) error {
		stored, err := loadStoredState(store)
		if err != nil {
			return err
		}
		last = getEntryID(stored.entries[len(stored.entries)-1])
		state, entries := build(last)
		return store.AppendLog(state, entries, true)
	})
	return last
}

// waitForDurableIndex waits until the log on every node's disk reaches index.
func (c *testCluster) waitForDurableIndex(index uint64) {
	for position := range c.nodes {
		testsupport.WaitUntil(c.t, testTimeout, "the entry is durable", func() bool {
			_, last := c.getProcess(position).storage.getPosition()
			return last.Index >= index
		})
	}
}

// writeAndStop starts the cluster, stops it once every disk holds some commands, and returns the index of the last one.
func (c *testCluster) writeAndStop() uint64 {
	c.startAll()
	c.write(0, 3)
	c.verify()
	index := c.getProcess(0).GetState().AppliedIndex
	c.waitForDurableIndex(index)
	c.stopAll()
	return index
}

func TestCrashDuringElectionsKeepsCommittedEntriesCertain(t *testing.T) {
	c := newRecordingCluster(t, 3)
	committedIndex := c.writeAndStop()
	for index := range c.nodes {
		c.appendToStoppedLog(index, func(last entryID) (*raftpb.HardState, []*raftpb.Entry) {
			return &raftpb.HardState{Term: new(last.Term + 3)}, nil
		})
	}
	c.startAll()
	if verifiedIndex := *c.firstVerifiedIndex.Load(); verifiedIndex < committedIndex {
		t.Fatalf("the proven index is %d, expected at least %d", verifiedIndex, committedIndex)
	}
}

// blockedMachine applies no entry from blockedIndex on, and stops its node when released is closed.
type blockedMachine struct {
	StateMachine
	blockedIndex uint64
	released     <-chan struct{}
}

func (m blockedMachine) Apply(index uint64, _ [][]byte) error {
	if index < m.blockedIndex {
		return nil
	}
	<-m.released
	return context.Canceled
}

func TestSecondCrashLeavesTheTailOfABackupUncertain(t *testing.T) {
	t.Parallel()
	for name, isCopied := range map[string]bool{"each node's own backup": false, "one backup on every node": true} {
		t.Run(name, func(t *testing.T) {
			c := newRecordingCluster(t, 3)
			committedIndex := c.writeAndStop()
			tailIndex := 1 + c.appendToStoppedLog(0, func(last entryID) (*raftpb.HardState, []*raftpb.Entry) {
				data := c.format.Marshal(&commandBatch{
					Commands: [][]byte{binary.BigEndian.AppendUint64(nil, c.lastID.Add(1))},
				})
				return &raftpb.HardState{Term: new(last.Term + 3)},
					[]*raftpb.Entry{{Term: new(last.Term + 3), Index: new(last.Index + 1), Data: data}}
			}).Index
			for index := 1; isCopied && index < len(c.nodes); index++ {
				c.restoreDirectory(index, c.copyDirectory(0))
			}
			// A leader appends the restart command only after it has applied the tail.
			ctx, release := context.WithCancel(t.Context())
			defer release()
			c.newMachine = func(int, *disk.Store) StateMachine {
				return blockedMachine{blockedIndex: tailIndex, released: ctx.Done()}
			}
			for index := range c.nodes {
				c.start(index)
			}
			c.waitForDurableIndex(tailIndex + 1)
			for index := range c.nodes {
				c.getProcess(index).cancel()
			}
			release()
			c.stopAll()
			c.newMachine = nil
			c.startAll()
			if verifiedIndex := *c.firstVerifiedIndex.Load(); verifiedIndex >= tailIndex ||
				!isCopied && verifiedIndex < committedIndex {
				t.Errorf("the proven index is %d; the last committed one is %d, and the tail is at %d", verifiedIndex,
					committedIndex, tailIndex)
			}
		})
	}
}

func TestRunningNodesRecoverBeforeTheyApplyAnUncertainEntry(t *testing.T) {
	t.Parallel()
	for name, isLate := range map[string]bool{
		"both take part": false, "the leader restarts and the follower returns later": true,
	} {
		t.Run(name, func(t *testing.T) {
			c := newRecordingCluster(t, 5)
			c.startAll()
			c.write(0, 1)
			c.verify()
			leader := c.waitForLeader()
			follower, id := (leader+1)%5, c.lastID.Add(1)
			for _, index := range []int{leader, follower} {
				process := c.getProcess(index)
				// The machine's mutex is held during the call.
				process.machine.addWaiter(id, func() {
					if !process.GetState().Recovering && slices.Max(process.machine.ids) < restartIDBit {
						t.Errorf("node %s applied the command before the restart command, and is not recovering",
							c.peers[index].Name)
					}
				})
			}
			restarted := []int{(leader + 2) % 5, (leader + 3) % 5, (leader + 4) % 5}
			for _, index := range restarted {
				c.stop(index)
			}
			lastIndex, _ := c.getProcess(leader).storage.LastIndex()
			testsupport.RequireNoError(t,
				c.getProcess(leader).Propose(t.Context(), binary.BigEndian.AppendUint64(nil, id)))
			testsupport.WaitUntil(t, testTimeout, "the follower has the entry, or the leader has stepped down",
				func() bool {
					_, last := c.getProcess(follower).storage.getPosition()
					return last.Index > lastIndex || !c.getProcess(leader).GetState().IsLeader
				})
			stopAnswers := func() {}
			c.nodes[follower].isIsolated.Store(isLate)
			if isLate {
				stopAnswers = c.answerOnlyPolls(follower, c.copyDirectory(follower))
				c.stop(leader)
				restarted = append(restarted, leader)
			}
			for _, index := range restarted {
				c.start(index)
			}
			for _, index := range restarted {
				c.waitForRecovery(index)
			}
			stopAnswers()
			c.nodes[follower].isIsolated.Store(false)
			c.verify()
		})
	}
}

func TestTornLogsNeedNoReplacementForADestroyedMember(t *testing.T) {
	c := newRecordingCluster(t, 5)
	c.writeAndStop()
	c.tearLog(0)
	c.tearLog(1)
	c.startNodes(0, 1, 2, 3)
	c.declareDestroyed([]int{0, 1, 2, 3}, "n5")
	c.verify()
}

// Two of a command's three holders lose it, while the third is unreachable.
func TestLogThatMayHaveLostEntriesIsNotIntact(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(c *testCluster, index int){
		"flipped bit in the last record": func(c *testCluster, index int) {
			c.rewriteLog(index, func(data []byte) []byte {
				data[bytes.LastIndex(data, []byte(commandMarker))] ^= 1
				return data
			})
		},
		"truncated": (*testCluster).tearLog,
		"deleted": func(c *testCluster, index int) {
			testsupport.RequireNoError(c.t,
				os.RemoveAll(filepath.Join(c.nodes[index].directory, backends[c.format].LogDirectory)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRecordingCluster(t, 5)
			c.startAll()
			c.write(0, 1)
			c.verify()
			lagging, damaged, holder := []int{0, 1}, []int{2, 3}, 4
			for _, index := range lagging {
				c.stop(index)
			}
			c.write(holder, 1)
			// A copy of a running node's directory lacks the record that a clean stop appends.
			crashImages := []string{c.copyDirectory(damaged[0]), c.copyDirectory(damaged[1])}
			c.stopAll()
			for position, index := range damaged {
				c.restoreDirectory(index, crashImages[position])
				damage(c, index)
			}
			for _, index := range slices.Concat(lagging, damaged) {
				c.start(index)
			}
			for range 3 {
				c.requireBlocked()
			}
			c.start(holder)
			c.verify()
		})
	}
}
