package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

// n1 has missed the replacement of n3, and starts with the present members in Config.Peers.
func TestIncarnationsFollowTheirMembersToTheRecordedIDs(t *testing.T) {
	var peers []Peer
	for _, name := range []string{"n1", "n2", "n4", "n5", "n6"} {
		peers = append(peers, Peer{Name: name, Address: name})
	}
	configured, err := newMembership("n1", peers)
	testsupport.RequireNoError(t, err)
	recorded := newTestTable(1, 6).current.Load()
	table, ofN5 := newIncarnationTable(configured, time.Unix(0, 1)), []incarnation{0, 0, 0, 50}
	if !table.admitHandshake(configured, 4, ofN5, 1, 1) {
		t.Fatal("n5 was refused under the configured ids")
	}
	table.renumber(recorded)
	if table.admitHandshake(configured, 4, ofN5, 1, 1) || table.listFor(configured) != nil {
		t.Error("a handshake under the configured ids has used the renumbered table")
	}
	if actual, expected := table.listFor(recorded), []incarnation{1, 0, 0, 0, 50, 0}; !slices.Equal(actual, expected) {
		t.Errorf("the table is %v, expected %v", actual, expected)
	}
}
