package client

import (
	"testing"

	"github.com/zorvanne/cutover/kv"
)

func TestEndedGrantsKeepTheLatestWithinTheirBound(t *testing.T) {
	const reusedID, lastID = -1, 3 * minEndedGrantCount
	var grants endedGrants
	for id := range kv.LeaseID(lastID + 1) {
		grants.recordGrant(id, kv.GrantID(id))
		grants.recordGrant(reusedID, kv.GrantID(id))
	}
	const oldestID = lastID - minEndedGrantCount + 2
	for id, expected := range map[kv.LeaseID]kv.GrantID{reusedID: lastID, lastID: lastID, oldestID: oldestID} {
		if grantIDs := grants.findGrants(id); len(grantIDs) != 1 || grantIDs[0] != expected {
			t.Errorf("findGrants(%d) returned %d, expected %d", id, grantIDs, expected)
		}
	}
	if count := len(grants.newer) + len(grants.older); count > 2*minEndedGrantCount {
		t.Errorf("%d grants are stored, expected at most %d", count, 2*minEndedGrantCount)
	}
}
