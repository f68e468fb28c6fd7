package core

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestStandaloneOverrideIsRefusedWhileAnotherPartyReachesTheOtherCluster(t *testing.T) {
	for _, witness := range []string{"cluster old", "the gateway", ""} {
		s := newSimulation(t, 1)
		s.runSteps("run")
		s.frozen, s.target.hidden, s.linkDown, s.source.control.Restart.ID = true, true, witness != "cluster old", 1
		s.runFor(time.Second)
		s.pollNodes(s.now.Add(time.Millisecond), time.Second, true)
		s.views[RoleGateway] = []NodeView{{Status: &replication.Status{ReachesOnlyTarget: witness == "the gateway"}}}
		_, _, err := NewStandaloneTakeover(s.now, s.Site, s.views, s.source.Name)
		if (err == nil) != (witness == "") || err != nil && !strings.HasPrefix(err.Error(), witness) {
			t.Errorf("with witness %q the override returned %v", witness, err)
		}
	}
}
