package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestInventoryNamesTheClientsThatCannotFollow(t *testing.T) {
	s := newSimulation(t, 1)
	s.source.modifyStatus = func(status *replication.Status) {
		if status.IsLeader {
			status.Sessions = []replication.Session{
				{Client: 1, Address: "old-with-target", State: replication.SessionActive},
				{Client: 2, Address: "old-without-target", State: replication.SessionActive},
				{Client: 3, Address: "new-without-target", State: replication.SessionActive, FollowsTopology: true},
			}
		}
	}
	s.target.modifyStatus = func(status *replication.Status) {
		status.Sessions = []replication.Session{{Client: 1, State: replication.SessionIdle}}
	}
	expectProblems := func(expected string) {
		t.Helper()
		s.runFor(time.Second)
		var addresses []string
		inventory := ListClients(s.Site, s.views)
		for _, entry := range inventory.Clients {
			if entry.Problem != "" {
				addresses = append(addresses, entry.Address)
			}
		}
		if fmt.Sprint(addresses) != expected || len(inventory.Clients) != 3 || len(inventory.CheckClients()) != 1 {
			t.Errorf("the inventory is %+v, expected three clients and problems with %s", inventory, expected)
		}
	}
	expectProblems("[old-without-target]")
	s.runSteps("seed")
	expectProblems("[new-without-target old-without-target]")
}
