package consensus

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/testsupport"
)

// copyDirectory returns a copy of a stopped node's data directory that, like a volume snapshot, is not detected.
func (c *testCluster) copyDirectory(index int) string {
	backup := filepath.Join(c.t.TempDir(), "backup")
	testsupport.RequireNoError(c.t, os.CopyFS(backup, os.DirFS(c.nodes[index].directory)))
	testsupport.RequireNoError(c.t, AdoptDiskCopy(backup))
	return backup
}

func (c *testCluster) eraseDirectory(index int) {
	testsupport.RequireNoError(c.t, os.RemoveAll(c.nodes[index].directory))
}

func (c *testCluster) restoreDirectory(index int, backup string) {
	c.eraseDirectory(index)
	testsupport.RequireNoError(c.t, os.CopyFS(c.nodes[index].directory, os.DirFS(backup)))
	testsupport.RequireNoError(c.t, AdoptDiskCopy(c.nodes[index].directory))
}

// rewriteLog applies change to the newest log segment that holds a command.
func (c *testCluster) rewriteLog(index int, change func(data []byte) []byte) {
	var newestPath string
	var newestData []byte
	testsupport.RequireNoError(c.t,
		filepath.WalkDir(c.nodes[index].directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			data, err := os.ReadFile(path)
			if bytes.Contains(data, []byte(commandMarker)) {
				newestPath, newestData = path, data
			}
			return err
		}))
	testsupport.RequireNoError(c.t, os.WriteFile(newestPath, change(newestData), 0o600))
}

func (c *testCluster) corruptLog(index int) {
	c.rewriteLog(index, func(data []byte) []byte {
		data[bytes.Index(data, []byte(commandMarker))]++
		return data
	})
}

// tearLog cuts the log in the middle of an entry that the node has acknowledged.
func (c *testCluster) tearLog(index int) {
	c.rewriteLog(index, func(data []byte) []byte { return data[:bytes.LastIndex(data, []byte(commandMarker))] })
	// A crash, unlike the stop that preceded this, does not record the end of the log.
	testsupport.RequireNoError(c.t, AdoptDiskCopy(c.nodes[index].directory))
}

func (c *testCluster) changeStore(index int, change func(store *disk.Store) error) {
	store, err := disk.Open(c.nodes[index].directory, backends[c.format])
	testsupport.RequireNoError(c.t, err)
	testsupport.RequireNoError(c.t, errors.Join(change(store), store.Close()))
}

// saveInvalidCheckpoint saves a checkpoint with valid checksums that Restore refuses.
func (c *testCluster) saveInvalidCheckpoint(index int) {
	c.changeStore(index, func(store *disk.Store) error {
		stored, err := loadStoredState(store)
		if err != nil {
			return err
		}
		return saveCheckpoint(store,
			checkpoint{id: getEntryID(stored.entries[0]), root: disk.Root{Data: []byte("garbage")}})
	})
}

func (c *testCluster) deleteIdentity(index int) {
	c.changeStore(index, func(store *disk.Store) error { return store.SaveRoot(identityRootName, disk.Root{}) })
}

// requireBlocked checks that the running nodes pass no read barrier and elect no leader.
func (c *testCluster) requireBlocked() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), 2*electionTicks*tickInterval+200*time.Millisecond)
	defer cancel()
	for index, peer := range c.peers {
		if process := c.getProcess(index); process != nil {
			if process.ReadBarrier(ctx) == nil || !process.GetState().Recovering || process.GetState().Leader != "" {
				c.t.Fatalf("node %s is serving: %+v", peer.Name, process.GetState())
			}
		}
	}
}

func TestDamagedDiskRecoversUnderLoad(t *testing.T) {
	damages := map[string]func(c *testCluster, index int, backup string){
		"intact":             func(*testCluster, int, string) {},
		"old":                (*testCluster).restoreDirectory,
		"empty":              func(c *testCluster, index int, _ string) { c.eraseDirectory(index) },
		"torn":               func(c *testCluster, index int, _ string) { c.tearLog(index) },
		"corrupt log":        func(c *testCluster, index int, _ string) { c.corruptLog(index) },
		"corrupt checkpoint": func(c *testCluster, index int, _ string) { c.saveInvalidCheckpoint(index) },
		"missing identity":   func(c *testCluster, index int, _ string) { c.deleteIdentity(index) },
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			runForBothFormats(t, func(t *testing.T, format codec.Format) {
				c := newTestCluster(t, format, 3)
				c.useSmallLimits()
				c.startAll()
				stopLoad := c.startLoad()
				c.waitForWrites(10)
				c.stopAll()
				backups := []string{c.copyDirectory(0), c.copyDirectory(1), c.copyDirectory(2)}
				c.startAll()
				for _, offset := range []int{1, 0} { // a follower, then the leader
					damagedIndex := (c.waitForLeader() + offset) % 3
					c.write(damagedIndex, 15)
					c.stop(damagedIndex)
					damage(c, damagedIndex, backups[damagedIndex])
					c.start(damagedIndex)
					c.waitForRecovery(damagedIndex)
					c.write(damagedIndex, 15)
				}
				stopLoad()
				c.verify()
			})
		})
	}
}

// copyRunningDirectory restarts a node to copy its directory.
func (c *testCluster) copyRunningDirectory(index int) string {
	c.stop(index)
	backup := c.copyDirectory(index)
	c.start(index)
	c.waitForRecovery(index)
	return backup
}

func TestFollowerWithEmptyDiskCausesNoElection(t *testing.T) {
	c := newTestCluster(t, codec.V2, 5)
	c.startAll()
	leader := c.waitForLeader()
	c.write(leader, 20)
	term := c.getProcess(leader).GetState().Term
	for _, follower := range []int{(leader + 1) % 5, (leader + 2) % 5} {
		c.stop(follower)
		c.eraseDirectory(follower)
	}
	c.start((leader + 1) % 5)
	c.start((leader + 2) % 5)
	c.verify()
	if state := c.getProcess(leader).GetState(); state.Term != term {
		t.Fatalf("the term went from %d to %d", term, state.Term)
	}
}

// Only the leader and the damaged node ever held the last commands.
func TestDamagedNodeDoesNotElectStalePeer(t *testing.T) {
	for _, isErased := range []bool{false, true} {
		t.Run(map[bool]string{false: "old", true: "empty"}[isErased], func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, codec.V2, 3)
			c.startAll()
			damaged := (c.waitForLeader() + 1) % 3
			backup := c.copyRunningDirectory(damaged)
			holder, stale := (damaged+2)%3, (damaged+1)%3
			c.stop(stale)
			c.write(holder, 10)
			c.stopAll()
			c.restoreDirectory(damaged, backup)
			if isErased {
				c.eraseDirectory(damaged)
			}
			c.start(damaged)
			c.start(stale)
			c.requireBlocked()
			c.start(holder)
			c.verify()
		})
	}
}

func TestWholeClusterRestartsUnderLoad(t *testing.T) {
	runForBothFormats(t, func(t *testing.T, format codec.Format) {
		c := newTestCluster(t, format, 5)
		c.useSmallLimits()
		c.startAll()
		stopLoad := c.startLoad()
		for _, erased := range [][]int{nil, {0, 3}, nil} {
			c.waitForWrites(100)
			c.stopAll()
			for _, index := range erased {
				c.eraseDirectory(index)
			}
			c.startAll()
		}
		c.waitForWrites(20)
		c.stopAll()
		for index := 1; index < 5; index++ {
			c.start(index)
		}
		c.declareDestroyed([]int{1, 2, 3, 4}, "n1")
		c.waitForWrites(20)
		stopLoad()
		c.verify()
	})
}

func TestClusterIsCreatedOnlyWithEveryNode(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.start(0)
	c.start(1)
	c.requireBlocked()
	c.start(2)
	c.write(2, 1)
}

func TestLostQuorumWaitsForCopyOfSurvivor(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	c.write(2, 10)
	c.stopAll()
	c.eraseDirectory(0)
	c.eraseDirectory(1)
	for index := range c.nodes {
		c.start(index)
	}
	c.requireBlocked()
	c.stopAll()
	c.restoreDirectory(0, c.copyDirectory(2))
	c.startAll()
	c.verify()
}

func TestEarlierInstanceCannotJoin(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	c.write(0, 30)
	c.stopAll()
	earlierID := c.lastID.Load()
	backup := c.copyDirectory(0)
	for index := range c.nodes {
		c.eraseDirectory(index)
	}
	c.acknowledged = nil
	c.startAll()
	id := c.write(1, 1)
	c.stop(0)
	c.restoreDirectory(0, backup)
	c.start(0)
	if err := c.waitForFailure(0); !errors.Is(err, errOtherInstance) {
		t.Fatalf("the node stopped with %v, expected errOtherInstance", err)
	}
	c.verify()
	if ids := c.getProcess(1).machine.getIDs(); ids[0] <= earlierID || !slices.Contains(ids, id) {
		t.Fatalf("the new instance holds the commands %v, expected %d and none up to %d", ids, id, earlierID)
	}
}

func TestOnlyCopyIsNeverErased(t *testing.T) {
	for name, damage := range map[string]func(*testCluster, int){
		"log": (*testCluster).corruptLog, "checkpoint": (*testCluster).saveInvalidCheckpoint,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, codec.V2, 1)
			c.startAll()
			c.write(0, 10)
			c.stopAll()
			damage(c, 0)
			for range 2 {
				c.start(0)
				if err := c.waitForFailure(0); !errors.Is(err, errOnlyCopyDamaged) {
					t.Fatalf("the node stopped with %v, expected errOnlyCopyDamaged", err)
				}
			}
			c.nodes[0].directory = filepath.Dir(c.nodes[0].directory)
			c.rewriteLog(0, func(data []byte) []byte {
				if count := bytes.Count(data, []byte(commandMarker)); count < 9 {
					t.Errorf("%d commands are left on the disk, expected at least 9", count)
				}
				return data
			})
		})
	}
}

func TestCorruptClusterIsNotCreatedAgain(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V1, 3)
	c.startAll()
	c.write(0, 10)
	c.verify()
	c.stopAll()
	for index := range c.nodes {
		c.corruptLog(index)
		c.start(index)
	}
	c.requireBlocked()
}

// The crash comes after a peer's checkpoint was saved and before the log was reset.
func TestInterruptedSnapshotInstallation(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 1)
	c.startAll()
	c.write(0, 10)
	c.stopAll()
	c.changeStore(0, func(store *disk.Store) error {
		return saveCheckpoint(store, checkpoint{id: entryID{Term: 7, Index: 5}, root: disk.Root{Data: []byte("list")}})
	})
	c.startAll()
	if state, ids := c.getProcess(0).GetState(), c.getProcess(0).machine.getIDs(); state.Term != 8 ||
		state.AppliedIndex != 6 || len(ids) != 0 {
		t.Fatalf("state %+v with commands %v, expected term 8, index 6 and no commands", state, ids)
	}
}

func TestFailingDiskStopsOnlyItsNode(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	stopLoad := c.startLoad()
	leader := c.waitForLeader()
	testsupport.RequireNoError(t, c.getProcess(leader).disk.Close())
	if err := c.waitForFailure(leader); !errors.Is(err, disk.ErrClosed) || !strings.Contains(err.Error(), "log") {
		t.Fatalf("the node stopped with %v, expected the log's error", err)
	}
	c.waitForWrites(20)
	c.start(leader)
	stopLoad()
	c.verify()
}
