package consensus

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/test/crashfs"
	"github.com/zorvanne/cutover/test/testsupport"
)

func (c *testCluster) useFileSystem(files *crashfs.FileSystem) {
	for index, node := range c.nodes {
		node.directory = files.GetPath(c.peers[index].Name)
	}
}

// requireDurableReport checks that a power loss would keep what a running node tells its peers.
func (c *testCluster) requireDurableReport(files *crashfs.FileSystem, index int) {
	c.t.Helper()
	process := c.getProcess(index)
	reported := process.reporter.getReport()
	process.storage.mutex.Lock()
	term, vote := process.storage.term, process.storage.vote
	process.storage.mutex.Unlock()
	point := files.GetPoint()
	store, err := OpenDisk(c.t.Context(), c.format, files.CutPower(point, crashfs.Loss{}).GetPath(c.peers[index].Name),
		slog.New(slog.DiscardHandler))
	testsupport.RequireNoError(c.t, err)
	stored, err := loadStoredState(store)
	testsupport.RequireNoError(c.t, errors.Join(err, store.Close()))
	last := stored.checkpoint.id
	if count := len(stored.entries); count > 0 {
		last = getEntryID(stored.entries[count-1])
	}
	isIdentityLost := stored.identity.Instance != reported.Identity.Instance ||
		reported.Identity.IsComplete && !stored.identity.IsComplete
	if isIdentityLost || last.isBefore(reported.Last) || stored.term < term ||
		stored.term == term && vote != 0 && stored.vote != vote {
		c.t.Fatalf("%s the disk has identity %+v, last entry %+v and vote %d in term %d; the node had reported %+v "+
			"and vote %d in term %d",
			crashfs.DescribeLoss(point, crashfs.Loss{}), stored.identity, last, stored.vote, stored.term, reported,
			vote, term)
	}
}

func TestPowerLossKeepsIdentityAndVotes(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		files := crashfs.New(t)
		c := newTestCluster(t, codec.V2, 3)
		c.useFileSystem(files)
		c.startAll()
		c.write(0, 3)
		for index := range c.nodes {
			c.requireDurableReport(files, index)
		}
		stopped := c.waitForLeader()
		c.stop(stopped)
		term := c.getProcess(c.waitForLeader()).GetState().Term
		// The node adopts the new term when it joins, and no later write may sync that for it.
		c.nodes[stopped].isDiskStalled.Store(true)
		process := c.start(stopped)
		testsupport.WaitUntil(t, testTimeout, "the node adopts the term", func() bool {
			return process.reporter.getReport().Term >= term
		})
		c.requireDurableReport(files, stopped)
	})
}

// One follower's disk is stalled, so that its checkpoints get ahead of its log.
func TestPowerLossOfEveryNodeKeepsAcknowledgedCommands(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		for _, format := range []codec.Format{codec.V1, codec.V2} {
			files := crashfs.New(t)
			c := newTestCluster(t, format, 3)
			c.useSmallLimits()
			c.useFileSystem(files)
			c.startAll()
			for seed := range uint64(3) {
				stopLoad := c.startLoad()
				c.waitForWrites(10)
				stalled := c.nodes[(c.waitForLeader()+int(seed))%3]
				stalled.isDiskStalled.Store(true)
				c.waitForWrites(100)
				acknowledged := c.getAcknowledged()
				point := files.GetPoint()
				stopLoad()
				c.stopAll()
				stalled.isDiskStalled.Store(false)
				files, c.acknowledged = files.CutPower(point, crashfs.Loss{Seed: seed}), acknowledged
				c.useFileSystem(files)
				for _, node := range c.nodes {
					// crashfs has rebuilt the directory with other inodes.
					testsupport.RequireNoError(t, AdoptDiskCopy(node.directory))
				}
				c.startAll()
				c.verify()
			}
			c.stopAll()
			for _, node := range c.nodes {
				if strings.Contains(node.log.String(), "corrupt") {
					t.Fatal("a power loss was taken for corruption")
				}
			}
		}
	})
}

func TestFullDiskStopsNoNode(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		for _, format := range []codec.Format{codec.V1, codec.V2} {
			c := newTestCluster(t, format, 3)
			c.useSmallLimits()
			var disks []*crashfs.FileSystem
			for _, node := range c.nodes {
				disks = append(disks, crashfs.New(t))
				node.directory = disks[len(disks)-1].GetPath("data")
			}
			c.startAll()
			stopLoad := c.startLoad()
			full := c.waitForLeader()
			disks[full].SetFreeBytes(0)
			c.waitForLeader(full)
			if process := c.getProcess(full); !process.disk.IsFull() ||
				!strings.Contains(c.nodes[full].log.String(), "the disk is full") {
				t.Fatal("the node does not report its full disk")
			}
			// A restart finds the disk still full, and the node then needs a checkpoint.
			c.stop(full)
			disks[full].SetFreeBytes(0)
			c.waitForWrites(100)
			testsupport.WaitUntil(t, testTimeout, "the restarted node waits for space", c.start(full).disk.IsFull)
			disks[full].SetFreeBytes(1 << 30)
			c.waitForRecovery(full)
			stopLoad()

			for _, files := range disks {
				files.SetFreeBytes(0)
			}
			id, isApplied := c.tryWrite(c.waitForLeader(), 4<<20, 500*time.Millisecond)
			if isApplied {
				t.Fatalf("command %d was applied although no disk had space for it", id)
			}
			for _, files := range disks {
				files.SetFreeBytes(1 << 30)
			}
			c.write(full, 1)
			c.verify()
			c.stopAll()
		}
	})
}

func TestCheckpointThatDoesNotFitIsWrittenLater(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		files := crashfs.New(t)
		c := newTestCluster(t, codec.V2, 1)
		c.useFileSystem(files)
		c.startAll()
		c.write(0, 1)
		files.SetFreeBytes(0)
		process := c.getProcess(0)
		process.RequestCheckpoint()
		testsupport.WaitUntil(t, testTimeout, "the checkpoint is refused", process.disk.IsFull)
		files.SetFreeBytes(1 << 20)
		testsupport.WaitUntil(t, testTimeout, "the checkpoint is written", func() bool {
			return process.GetState().CheckpointIndex > 0
		})
	})
}
