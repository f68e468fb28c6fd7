package cli

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/test/testsupport"
)

// relayToTarget answers as instance 5 of the cluster named new.
type relayToTarget struct{ replication.Relay }

func (relayToTarget) Confirm(context.Context, *replication.Empty) (*replication.Confirmation, error) {
	return &replication.Confirmation{Cluster: "new", Instance: 5}, nil
}

func TestPreflightChecksWhereEachRelayLeads(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	var server sync.WaitGroup
	server.Go(func() {
		_ = wireserver.Serve(t.Context(), codec.V2, listener, wireserver.Backend{Relay: relayToTarget{}})
	})
	t.Cleanup(server.Wait)
	site := plan.Site{
		Source: plan.Cluster{Name: "old", Version: codec.V2}, Target: plan.Cluster{Name: "new", Version: codec.V2},
		Bridges: []plan.Bridge{
			{Name: "bridge", SourceRelay: listener.Addr().String(), TargetRelay: listener.Addr().String()},
		},
	}
	// The target's relay leads to the target itself. The source's is wrong only if the target has been replaced.
	for instance, expectedCount := range map[replication.InstanceID]int{5: 1, 6: 2} {
		observation := core.Observation{
			core.RoleTarget: {{Status: &replication.Status{IsLeader: true, Instance: instance}}},
		}
		// A relay that answers late counts as unreachable.
		testsupport.WaitUntil(t, takeoverTimeout, "each wrong relay fails its check", func() bool {
			return len(checkRelayDestinations(t.Context(), site, observation)) == expectedCount
		})
	}
}
