package consensus

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

// waitForMissing waits until each of the nodes waiters names exactly the members missing.
func (c *testCluster) waitForMissing(waiters []int, missing ...string) {
	c.t.Helper()
	for _, index := range waiters {
		testsupport.WaitUntil(c.t, testTimeout, c.peers[index].Name+" waits for "+strings.Join(missing, " and "),
			func() bool {
				return slices.Equal(c.getProcess(index).GetState().Wait.MissingMembers, missing)
			})
	}
}

// declareDestroyed does what an operator does once the nodes waiters name the members.
func (c *testCluster) declareDestroyed(waiters []int, members ...string) {
	c.t.Helper()
	c.waitForMissing(waiters, members...)
	request := Declaration{Members: members, UnixMicroseconds: uint64(time.Now().UnixMicro())}
	for _, index := range waiters {
		testsupport.RequireNoError(c.t, c.getProcess(index).DeclareDestroyed(c.t.Context(), request))
	}
}

func (c *testCluster) startNodes(indexes ...int) {
	for _, index := range indexes {
		c.start(index)
	}
}

// leaveOnlyCopy commits a command, and starts the first four nodes from snapshots without it. The fifth has crashed
// before it stored the commit index, so its disk cannot tell that command from an uncommitted one.
func leaveOnlyCopy(t *testing.T) (c *testCluster, id uint64) {
	c = newRecordingCluster(t, 5)
	commitIndex := c.writeAndStop()
	var backups [4]string
	for index := range backups {
		backups[index] = c.copyDirectory(index)
	}
	c.startAll()
	id, _ = c.writeDurably(4)
	c.stopAll()
	c.lowerCommitIndex(4, commitIndex)
	for index, backup := range backups {
		c.restoreDirectory(index, backup)
		c.start(index)
	}
	return c, id
}

func TestWriteSurvivesWhileOneDiskHoldsIt(t *testing.T) {
	c, _ := leaveOnlyCopy(t)
	c.waitForMissing([]int{0, 1, 2, 3}, "n5")
	testsupport.WaitUntil(t, testTimeout, "the log names the member and the command", func() bool {
		log := c.nodes[0].log.String()
		return strings.Contains(log, "no answer from n5") && strings.Contains(log, DeclareCommand)
	})
	c.requireBlocked()
	c.start(4)
	c.verify()
}

func TestDeclaredMemberReturnsOnlyWithAnEmptyDisk(t *testing.T) {
	c, id := leaveOnlyCopy(t)
	others := []int{0, 1, 2, 3}
	c.declareDestroyed(others, "n5")
	c.acknowledged = nil
	c.write(0, 1)
	expected := c.readLogFiles(4)
	requireRefusal := func() {
		t.Helper()
		c.start(4)
		if err := c.waitForFailure(4); !errors.Is(err, errDeclaredDestroyed) || !NeedsOperator(err) {
			t.Fatalf("the node stopped with %v, expected errDeclaredDestroyed", err)
		}
		if c.readLogFiles(4) != expected {
			t.Fatal("the declared member has modified its log")
		}
	}
	requireRefusal()

	// The declaration does not end the next wait, and still excludes the old disk.
	c.stopAll()
	c.startNodes(others...)
	c.waitForMissing(others, "n5")
	requireRefusal()
	c.eraseDirectory(4)
	c.start(4)
	c.verify()
	if c.getProcess(4).machine.hasApplied(id) {
		t.Fatalf("the node has applied the lost command %d", id)
	}
	c.stopAll()
	c.startAll()
	c.verify()
}

// The running follower hears of the declaration only from its peer, and the declared leader only from that follower.
func TestDeclaredMemberThatStillRunsExits(t *testing.T) {
	c := newRecordingCluster(t, 3)
	c.startAll()
	c.write(0, 1)
	c.verify()
	declared := c.waitForLeader()
	restarted, running := (declared+1)%3, (declared+2)%3
	c.nodes[declared].isIsolated.Store(true)
	c.stop(restarted)
	c.start(restarted)
	c.declareDestroyed([]int{restarted}, c.peers[declared].Name)
	c.write(running, 1)
	c.waitForRecovery(running)
	c.stop(restarted)
	c.nodes[declared].isIsolated.Store(false)
	if err := c.waitForFailure(declared); !errors.Is(err, errDeclaredDestroyed) {
		t.Fatalf("the node stopped with %v, expected errDeclaredDestroyed", err)
	}
	c.stop(running)
	if openNode(t, c, running).reporter.getDeclarations().getNumber(nodeID(declared+1)) == 0 {
		t.Fatal("the running node has not stored the declaration")
	}
}

func TestDeclarationIsRefused(t *testing.T) {
	c := newRecordingCluster(t, 5)
	c.writeAndStop()
	waiters := []int{0, 1, 2}
	c.startNodes(waiters...)
	c.waitForMissing(waiters, "n4", "n5")
	requireRefusal := func(members, expected string) {
		t.Helper()
		err := c.getProcess(0).DeclareDestroyed(t.Context(),
			Declaration{Members: strings.Fields(members), UnixMicroseconds: 1})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the declaration of %q returned %v, expected %q", members, err, expected)
		}
	}
	for members, expected := range map[string]string{
		"": "needs members", "n6": "not among", "n1": "answers", "n2 n5": "answers", "n5": "no answer from n4",
		"n3 n4 n5": "no quorum remains",
	} {
		requireRefusal(members, expected)
	}
	c.requireBlocked()
	c.declareDestroyed(waiters, "n4", "n5")
	c.verify()
	requireRefusal("n2", "answers")
}

// The only holder of the lower bound fails after the poll.
func TestDeclarationLowersTheLowerBound(t *testing.T) {
	c := newRecordingCluster(t, 3)
	c.extendLog(2, c.writeAndStop()+5)
	// Its first log write never ends, so it is never elected.
	c.nodes[2].isDiskStalled.Store(true)
	c.startNodes(0, 1, 2)
	for index := range 2 {
		testsupport.WaitUntil(t, testTimeout, "the node has joined", func() bool {
			return len(c.getProcess(index).transport.getLinks()) > 0
		})
	}
	c.stop(2)
	c.declareDestroyed([]int{0, 1}, "n3")
	c.verify()
}

func TestUncommittedEntriesLeaveNoFiles(t *testing.T) {
	c := newRecordingCluster(t, 3)
	c.startAll()
	c.write(0, 1)
	leader := c.waitForLeader()
	followers := []int{(leader + 1) % 3, (leader + 2) % 3}
	c.nodes[leader].isIsolated.Store(true)
	if _, isApplied := c.tryWrite(leader, 256, 100*time.Millisecond); isApplied {
		t.Fatal("an isolated leader has applied a command")
	}
	c.write(followers[0], 1)
	c.stopAll()
	c.nodes[leader].isIsolated.Store(false)
	c.startAll()
	c.write(leader, 1)
	c.verify()
	c.stopAll()
	// The marker, the identities, the log, the chunks, the roots and the reserve.
	if paths, err := filepath.Glob(filepath.Join(c.nodes[leader].directory, "*")); err != nil || len(paths) != 6 {
		t.Fatalf("the directory holds %q with error %v, expected 6 entries", paths, err)
	}
}
