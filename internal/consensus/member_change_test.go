package consensus

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/test/testsupport"
)

// newGrowingCluster runs the first three of size nodes, which are configured with each other only.
func newGrowingCluster(t *testing.T, format codec.Format, size int) *testCluster {
	c := newTestCluster(t, format, size)
	c.recordsRestarts = true
	c.useSmallLimits()
	c.configure([]int{0, 1, 2}, 0, 1, 2)
	c.startNodes(0, 1, 2)
	for index := range 3 {
		c.waitForRecovery(index)
	}
	return c
}

// configure sets the Config.Peers of the next start of the nodes at indexes.
func (c *testCluster) configure(indexes []int, members ...int) {
	for _, index := range indexes {
		c.nodes[index].configured = nil
		for _, member := range members {
			c.nodes[index].configured = append(c.nodes[index].configured, c.peers[member])
		}
	}
}

// changeMember gives the node at index each of roles in turn, through the node at origin.
func (c *testCluster) changeMember(origin, index int, roles ...Role) {
	c.t.Helper()
	for _, role := range roles {
		change := c.peers[index]
		change.Role = role
		testsupport.WaitUntil(c.t, testTimeout, change.Name+" is a "+role.String(), func() bool {
			err := c.getProcess(origin).ChangeMember(c.t.Context(), change)
			if err != nil && !errors.Is(err, ErrChangeNotReady) {
				c.t.Fatal(err)
			}
			return err == nil
		})
	}
}

func (c *testCluster) addMember(origin, index int, members ...int) {
	c.t.Helper()
	c.configure([]int{index}, members...)
	c.start(index)
	c.changeMember(origin, index, RoleLearner, RoleVoter)
}

func (c *testCluster) requireRemoval(index int) {
	c.t.Helper()
	if err := c.waitForFailure(index); !errors.Is(err, ErrRemoved) || !NeedsOperator(err) {
		c.t.Fatalf("node %s stopped with %v, expected ErrRemoved", c.peers[index].Name, err)
	}
}

// copyDirectories stops each node in turn, and returns a function that puts the data of that time back in place.
func (c *testCluster) copyDirectories(indexes ...int) (revert func()) {
	copies := map[int]string{}
	for _, index := range indexes {
		c.stop(index)
		copies[index] = c.t.TempDir()
		testsupport.RequireNoError(c.t, os.CopyFS(copies[index], os.DirFS(c.nodes[index].directory)))
		c.start(index)
		c.waitForRecovery(index)
	}
	return func() {
		for index, path := range copies {
			c.nodes[index].directory = path
		}
	}
}

func TestEveryMemberIsReplacedUnderLoad(t *testing.T) {
	runForBothFormats(t, func(t *testing.T, format codec.Format) {
		c := newGrowingCluster(t, format, 6)
		stopLoad := c.startLoad()
		c.waitForWrites(200)
		for added := 3; added < 6; added++ {
			removed := added - 3
			c.addMember(removed+1, added, removed, removed+1, removed+2, added)
			for !c.getProcess(removed).GetState().IsLeader {
				// the loop checks the result
				_ = c.getProcess(c.waitForLeader()).TransferLeadership(t.Context(), c.peers[removed].Name)
			}
			c.changeMember(added, removed, RoleLeaving)
			c.waitForWrites(20)
			c.stop(removed)
			c.changeMember(added, removed, RoleRemoved)
		}
		if restart := c.lastRestartTime.Load(); restart != nil {
			t.Errorf("a restart was recorded at %v", restart)
		}
		// The flags still name a removed node.
		c.stop(5)
		c.eraseDirectory(5)
		c.start(5)
		c.waitForRecovery(5)
		c.stopAll()
		c.startNodes(3, 4, 5)
		c.waitForWrites(20)
		c.start(2)
		c.requireRemoval(2)
		stopLoad()
		c.verify()
	})
}

func TestIsolatedNodeLearnsOfItsRemoval(t *testing.T) {
	t.Parallel()
	c := newGrowingCluster(t, codec.V2, 4)
	c.nodes[0].isIsolated.Store(true)
	c.addMember(1, 3, 1, 2, 3)
	c.changeMember(1, 0, RoleLeaving, RoleRemoved)
	c.write(3, 1)
	c.nodes[0].isIsolated.Store(false)
	c.requireRemoval(0)
	c.eraseDirectory(0)
	c.start(0)
	c.requireRemoval(0)
	c.verify()
}

// Only the added nodes hold the last writes, and only the flags name them.
func TestDisksFromBeforeAChangeWaitForTheNewMembers(t *testing.T) {
	t.Parallel()
	for _, hasChangedBefore := range []bool{false, true} {
		c := newGrowingCluster(t, codec.V2, 6)
		c.acceptsCopies = true
		if hasChangedBefore {
			c.changeMember(0, 5, RoleLearner, RoleLeaving, RoleRemoved)
		}
		c.write(0, 1)
		revert := c.copyDirectories(0, 1, 2)
		c.addMember(0, 3, 0, 1, 2, 3, 4)
		c.addMember(0, 4, 0, 1, 2, 3, 4)
		c.write(3, 5)
		c.verify()
		c.stopAll()
		revert()
		c.configure([]int{0, 1, 2}, 0, 1, 2, 3, 4)
		c.startNodes(0, 1, 2)
		c.waitForMissing([]int{0, 1, 2}, "n4", "n5")
		c.startNodes(3, 4)
		c.write(0, 1)
		c.verify()
	}
}

func TestNodeThatMissedAChangeStartsWithEitherFlags(t *testing.T) {
	t.Parallel()
	for _, members := range [][]int{{0, 1, 2}, {0, 1, 2, 3, 4}} {
		c := newGrowingCluster(t, codec.V1, 5)
		c.stop(0)
		c.addMember(1, 3, 0, 1, 2, 3, 4)
		c.addMember(1, 4, 0, 1, 2, 3, 4)
		c.write(4, 50)
		c.configure([]int{0}, members...)
		c.start(0)
		c.waitForRecovery(0)
		c.stop(1)
		c.stop(2)
		c.write(0, 1)
		c.verify()
	}
}

func TestOtherPeersWithoutAChangeAreRefused(t *testing.T) {
	t.Parallel()
	c := newGrowingCluster(t, codec.V2, 4)
	c.write(0, 1)
	c.stop(0)
	c.configure([]int{0, 3}, 0, 1, 2, 3)
	c.startNodes(0, 3)
	if err := c.waitForFailure(0); !errors.Is(err, errOtherGroup) {
		t.Errorf("the node stopped with %v, expected errOtherGroup", err)
	}
	testsupport.WaitUntil(t, testTimeout, "the new node names the command", func() bool {
		return strings.Contains(c.nodes[3].log.String(), AddCommand)
	})
}

func TestChangeWaitsUntilItCostsNoQuorum(t *testing.T) {
	t.Parallel()
	c := newGrowingCluster(t, codec.V2, 5)
	requireObstacle := func(index int, role Role, expected string) {
		t.Helper()
		testsupport.WaitUntil(t, testTimeout, "the obstacle is "+expected, func() bool {
			err := c.getProcess(1).ChangeMember(t.Context(), Peer{Name: c.peers[index].Name, Role: role})
			if !errors.Is(err, ErrChangeNotReady) {
				t.Fatalf("the change of %s to %v returned %v, expected ErrChangeNotReady", c.peers[index].Name, role,
					err)
			}
			return strings.Contains(err.Error(), expected)
		})
	}
	c.changeMember(1, 3, RoleLearner)
	requireObstacle(3, RoleVoter, "n4 is not connected")
	c.configure([]int{3}, 0, 1, 2, 3)
	c.nodes[3].isDiskStalled.Store(true)
	c.start(3)
	requireObstacle(3, RoleVoter, "n4 is catching up")
	c.nodes[3].isDiskStalled.Store(false)
	c.changeMember(1, 3, RoleVoter)
	c.addMember(1, 4, 0, 1, 2, 3, 4)
	c.stop(3)
	c.stop(4)
	testsupport.WaitUntil(t, testTimeout, "the leader has two peers", func() bool {
		return len(c.getProcess(c.waitForLeader()).ListConnectedPeers()) == 2
	})
	requireObstacle(0, RoleLeaving, "no quorum")
}

func TestChangedClusterWithMostDisksEmptyNeedsRestore(t *testing.T) {
	t.Parallel()
	c := newGrowingCluster(t, codec.V2, 4)
	c.changeMember(0, 3, RoleLearner, RoleLeaving, RoleRemoved)
	c.stopAll()
	c.eraseDirectory(1)
	c.eraseDirectory(2)
	c.startNodes(0, 1, 2)
	testsupport.WaitUntil(t, testTimeout, "the intact node needs a restore", func() bool {
		return c.getProcess(0).GetState().Wait.NeedsRestore
	})
	testsupport.WaitUntil(t, testTimeout, "an empty node says why it waits", func() bool {
		return strings.Contains(c.nodes[1].log.String(), "do not confirm") &&
			len(c.getProcess(1).GetState().Wait.MissingMembers) == 0
	})
}

// The peers of a new cluster have the names of another one, and the address of one of its nodes.
func TestWrongAddressLeadsIntoNoChangedCluster(t *testing.T) {
	configured := newTestTable(1, 3).current.Load()
	record := &memberRecord{
		Instance: 7, Entry: entryID{Term: 1, Index: 1},
		Peers: append(configured.Peers[:3:3], newTestPeer(4, RoleVoter)),
	}
	answers := map[string]handshakeResponse{"n2": {}, "n3": {Instance: 7, Record: record}}
	if chosen := chooseRecord(configured, answers); chosen != nil {
		t.Errorf("one of two peers made the node choose %+v", chosen)
	}
	answers["n2"] = answers["n3"]
	if chooseRecord(configured, answers) != record {
		t.Error("the node did not choose the record of both peers")
	}
}

// Two complete disks of four could elect no leader, so the nodes say that they need an operator.
func TestHalfOfEvenVotersIsNotEnough(t *testing.T) {
	members := newTestTable(1, 4).current.Load()
	members.Entry = entryID{Term: 1, Index: 1}
	complete := report{
		Identity: identity{Instance: 1, IsComplete: true}, Last: members.Entry, MembersEntry: members.Entry,
		CanVerify: true,
	}
	empty := report{MembersEntry: members.Entry}
	if _, err := decideJoin(members, empty, map[nodeID]report{2: empty, 3: complete, 4: complete}, 0,
		declaration{}); !errors.Is(err, errNeedsRestore) {
		t.Errorf("the decision is %v, expected errNeedsRestore", err)
	}
}

func TestChangePeersRefusesInvalidChanges(t *testing.T) {
	peers := []Peer{
		newTestPeer(1, RoleVoter), newTestPeer(2, RoleRemoved), newTestPeer(3, RoleVoter), newTestPeer(4, RoleVoter),
		newTestPeer(5, RoleLearner),
	}
	for expected, change := range map[string]Peer{
		"not among":         {Name: "n9", Role: RoleLeaving},
		"needs both":        {Name: "n9", Role: RoleLearner},
		"member n1 has the": {Name: "n9", Address: "address1", Role: RoleLearner},
		"never used again":  newTestPeer(2, RoleLearner),
		"needs a new name":  {Name: "n5", Address: "other", Role: RoleLearner},
		"cannot change to":  newTestPeer(1, RoleRemoved),
		"2 of the 3 voters": newTestPeer(1, RoleLeaving),
	} {
		if _, err := ChangePeers(peers, change); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the change %+v returned %v, expected %q", change, err, expected)
		}
	}
	added := Peer{Name: "n9", Address: "address2", Role: RoleLearner}
	if changed, err := ChangePeers(peers, added); err != nil || changed[5].ID != 6 ||
		!slices.Equal(changed[:5], peers) {
		t.Errorf("a new member at a removed one's address gave %v and %v, expected id 6", changed, err)
	}
	if _, err := ChangePeers([]Peer{newTestPeer(maxMemberID, RoleVoter)}, added); err == nil {
		t.Error("a member got an id above maxMemberID")
	}
}

func TestRecordOfALostHistoryIsIgnored(t *testing.T) {
	table := newTestTable(1, 3)
	table.committed = entryID{Term: 100, Index: 5}
	record := memberRecord{Entry: entryID{Term: 2, Index: 9}, Peers: []Peer{newTestPeer(1, RoleVoter)}}
	table.adopt(&record)
	if table.current.Load().isChanged() {
		t.Error("the table adopted a record from before its committed entry")
	}
	record.Entry.Term = 100
	table.adopt(&record)
	if !table.current.Load().isChanged() {
		t.Error("the table ignored a record after its committed entry")
	}
}

// Under load such a learner is always some ticks behind.
func TestLearnerWithASlowDiskIsPromoted(t *testing.T) {
	t.Parallel()
	c := newGrowingCluster(t, codec.V2, 4)
	c.tuning = defaultTuning
	c.nodes[3].diskLatency.Store(int64(20 * tickInterval))
	stopLoad := c.startLoad()
	c.addMember(0, 3, 0, 1, 2, 3)
	stopLoad()
	c.verify()
}
