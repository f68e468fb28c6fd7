package core

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestLostLinkKeepsAPrimaryThatTheGatewaysReach(t *testing.T) {
	for name, test := range map[string]struct {
		reachesOnlyTarget bool
		gatewayClientHost string
		expected          string
		isForwarding      bool
	}{
		"client of both":             {true, "127.0.0.1", "detach", false},
		"client of only the source":  {true, "127.0.0.2", "forced_rollback", false},
		"source reaches a gateway":   {true, "127.0.0.2", "detach", true},
		"gateway reaches the source": {false, "127.0.0.1", "forced_rollback", false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.runSteps("seed", "move all", "promote")
			s.runFor(time.Second)
			clients := replication.HostClients{
				Host: test.gatewayClientHost, Library: replication.LibraryClientv3, ConnectionCount: 1,
			}
			s.views[RoleGateway] = []NodeView{
				{Status: &replication.Status{
					ReachesOnlyTarget: test.reachesOnlyTarget, UnmanagedHosts: []replication.HostClients{clients},
				}},
			}
			s.source.modifyStatus = func(status *replication.Status) {
				status.Forwarding = &replication.Forwarding{IsReady: test.isForwarding}
			}
			s.linkDown, s.source.unmanagedClients = true, []string{"127.0.0.1:5555"}
			s.expectWritesResume(writeGapLimit)
			if transitions := strings.Join(s.listTransitions(), " "); !strings.HasPrefix(transitions,
				"attach promote "+test.expected) {
				t.Fatalf("transitions are %q, expected %s after the promote", transitions, test.expected)
			}
		})
	}
}
