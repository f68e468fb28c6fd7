package consensus

import (
	"fmt"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
)

// listIDs returns the ids that size peers get by their names.
func listIDs(size int) (ids []nodeID) {
	for index := range nodeID(size) {
		ids = append(ids, index+1)
	}
	return ids
}

// newTestPeer returns a member whose name and address follow from its id.
func newTestPeer(id nodeID, role Role) Peer {
	return Peer{ID: uint64(id), Name: fmt.Sprint("n", id), Address: fmt.Sprint("address", id), Role: role}
}

// newTestTable returns the table of node self, which is configured with itself and the members up to size.
func newTestTable(self nodeID, size int) *memberTable {
	var peers []Peer
	for _, id := range append(listOthers(self, size), self) {
		peers = append(peers, newTestPeer(id, RoleVoter))
	}
	members, err := newMembership(newTestPeer(self, RoleVoter).Name, peers)
	checkError(err)
	return newMemberTable(members, codec.V2, entryID{}, func() {})
}

func listOthers(self nodeID, size int) []nodeID { return excludeID(listIDs(size), self) }

func TestInvalidMemberIDsAreRefused(t *testing.T) {
	for expected, ids := range map[string][2]uint64{
		"has id 0": {1, 0}, "has id 256": {1, 256}, "id 7 is listed twice": {7, 7},
	} {
		peers := []Peer{{ID: ids[0], Name: "n1", Address: "a"}, {ID: ids[1], Name: "n2", Address: "b"}}
		if _, err := newMembership("n1", peers); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the ids %v gave the error %v, expected %q", ids, err, expected)
		}
	}
}

// Id 4 follows the number of members, and the names are in another order than the ids.
func TestClusterWithSparseIDsRecovers(t *testing.T) {
	c := newRecordingCluster(t, 3)
	for index, id := range []nodeID{maxMemberID, 4, 2} {
		c.peers[index].ID = uint64(id)
	}
	c.useSmallLimits()
	c.startAll()
	stopLoad := c.startLoad()
	for range c.nodes {
		leader := c.waitForLeader()
		c.stop(leader)
		c.eraseDirectory(leader)
		c.waitForWrites(100)
		c.start(leader)
		c.waitForRecovery(leader)
	}
	c.stopAll()
	c.startNodes(1, 2)
	c.declareDestroyed([]int{1, 2}, "n1")
	c.waitForWrites(10)
	stopLoad()
	c.verify()
}
