package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

func TestTopologyListsTheGatewaysAndOnlyTheSitesClusters(t *testing.T) {
	s := newForwardingSimulation(t, func(*replication.Status) {})
	s.plan.Sites[0].Gateways = []plan.Gateway{{Name: "front", Address: "127.0.0.1:902"}}
	var previousVersion uint64
	for _, step := range [][2]string{
		{"resume", "[old]"}, {"seed", "[old new]"}, {"cancel", "[old]"}, {"run", "[old new]"}, {"retire", "[new]"},
	} {
		s.runSteps(step[0])
		s.runFor(time.Second)
		topology := s.source.control.Topology
		var names []kv.ClusterName
		for _, listed := range topology.Clusters {
			names = append(names, listed.Name)
		}
		if fmt.Sprint(names) != step[1] || topology.Version <= previousVersion ||
			topology.Keyspace != s.source.control.Link.Keyspace ||
			fmt.Sprint(topology.Gateways) != "[{front 127.0.0.1:902 true} {bridge-1 127.0.0.1:900 false}]" {
			t.Fatalf("after %s the topology is %+v, expected clusters %s and a version above %d", step[0], topology,
				step[1], previousVersion)
		}
		previousVersion = topology.Version
	}
}

func TestTopologyOutranksOneThatARestoreHasLost(t *testing.T) {
	s := newForwardingSimulation(t, func(*replication.Status) {})
	s.runSteps("resume")
	s.runFor(10 * time.Second)
	// A client may hold a topology of any time before the restore, while the backup's equals the plan.
	restoredAt := s.now
	s.source.control.Lineage = s.source.control.Lineage.With(replication.Branch{
		ID: replication.BranchID(restoredAt.UnixMicro()),
	})
	s.runFor(time.Second)
	version := s.source.control.Topology.Version
	s.runFor(10 * time.Second)
	if latest := s.source.control.Topology.Version; version < uint64(restoredAt.Unix()) || latest != version {
		t.Errorf("the versions are %d and then %d, expected one from %d on", version, latest, restoredAt.Unix())
	}
}

func TestRetiredPlanLeavesTheNextMigrationsTopologyAlone(t *testing.T) {
	s := newForwardingSimulation(t, func(*replication.Status) {})
	s.runSteps("run --retire")
	s.runFor(time.Second)
	control := &s.target.control
	control.Configuration = replication.Configuration{
		Epoch: control.Configuration.Epoch + 1, Primary: "new", Mode: replication.ModeAsync,
	}
	control.Topology.Version++
	control.Topology.Clusters = append([]kv.ClusterTopology{{Name: "newer"}}, control.Topology.Clusters...)
	s.runFor(5 * time.Second)
	if len(control.Topology.Clusters) != 2 {
		t.Errorf("the topology has become %+v, expected that of the next migration", control.Topology)
	}
}
