package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// newForwardingSimulation has a gateway, and source nodes that report forwarding after change has edited it.
func newForwardingSimulation(t *testing.T, change func(*replication.Status)) *simulation {
	s := newSimulation(t, 1)
	s.plan.Sites[0].Bridges[0].Gateway = "127.0.0.1:900"
	s.target.modifyStatus = func(status *replication.Status) { status.Control.FeatureVersion = version.Version4 }
	s.source.modifyStatus = func(status *replication.Status) {
		status.Control.FeatureVersion = version.Version4
		status.Forwarding = &replication.Forwarding{
			TopologyVersion: status.Control.Topology.Version, IsReady: true,
			IsRetired: status.Control.Phase == replication.PhaseFenced,
		}
		change(status)
	}
	return s
}

func TestRetireNeedsProofOfForwardingFromEachNode(t *testing.T) {
	for expected, change := range map[string]func(*replication.Status){
		"node n3 runs a release that does not forward": func(status *replication.Status) { status.Forwarding = nil },
		"node n3 has not stored the plan's gateways": func(status *replication.Status) {
			status.Forwarding.TopologyVersion = 1
		},
		`node n3 reaches no gateway ("refused")`: func(status *replication.Status) {
			status.Forwarding.IsReady, status.Forwarding.Problem = false, "refused"
		},
	} {
		isFaulty := true
		s := newForwardingSimulation(t, func(status *replication.Status) {
			if isFaulty && status.Node == "n3" {
				change(status)
			}
		})
		s.source.unmanagedClients = []string{"127.0.0.1:5555"}
		s.runSteps("run")
		s.expectOutcome(s.submitStep("retire"), OutcomeRefused, expected, "--abandon-source")
		isFaulty = false
		s.expectOutcome(s.submitStep("retire"), OutcomeDone, "5 of its 5 nodes forward")
	}
}

func TestRetireNeedsTheFeatureVersionOfForwarding(t *testing.T) {
	s := newForwardingSimulation(t, func(*replication.Status) {})
	s.target.modifyStatus = func(status *replication.Status) { status.Control.FeatureVersion = version.Version3 }
	s.runSteps("run")
	s.expectOutcome(s.submitStep("retire"), OutcomeRefused, "at feature version 3", "upgrade every node")
}

func TestBothClustersFollowThePlansTopologyAfterRetire(t *testing.T) {
	s := newForwardingSimulation(t, func(*replication.Status) {})
	s.runSteps("run --retire")
	first := s.source.control.Topology
	if name := first.FindNodeName("new", s.Target.Endpoints[2]); name != "n2" ||
		!first.HasSameServers(&s.target.control.Topology) {
		t.Fatalf("the topologies are %+v and %+v, expected equal ones with the nodes' names", first,
			s.target.control.Topology)
	}
	// A node that is down keeps its name.
	s.source.deadNodeCount = 1
	s.runFor(time.Second)
	if version := s.target.control.Topology.Version; version != first.Version {
		t.Fatalf("the version has changed from %d to %d without a new plan", first.Version, version)
	}

	s.plan = newTestPlan(1)
	s.plan.Sites[0].Bridges[0].Gateway = "127.0.0.1:901"
	s.runSteps("resume")
	s.runFor(time.Second)
	for _, cluster := range []*fakeCluster{s.source, s.target} {
		topology := cluster.control.Topology
		if topology.Version <= first.Version || fmt.Sprint(topology.Gateways) != "[{bridge-1 127.0.0.1:901 false}]" {
			t.Errorf("cluster %s has %+v, expected the new gateway and a version above %d", cluster.Name, topology,
				first.Version)
		}
	}
}

func TestDryRunCountsStockClientsInsteadOfTheGatewaysConnections(t *testing.T) {
	for _, connectionCount := range []int64{0, 65} {
		s := newForwardingSimulation(t, func(status *replication.Status) {
			status.Groups = []replication.GroupClients{{Group: kv.GatewayGroup, ActiveCount: 3}}
			status.UnmanagedHosts = []replication.HostClients{{Host: "a", ConnectionCount: connectionCount}}
		})
		s.runFor(time.Second)
		report := fmt.Sprint(RunPreflight(s.plan.Sites[0], s.plan.ApplyDefaults(), s.views, Step{Action: ActionRun}))
		for _, expected := range []string{
			fmt.Sprintf(" %d clients, ", connectionCount), fmt.Sprintf("move %d clients", connectionCount),
		} {
			if !strings.Contains(report, expected) {
				t.Errorf("the report is %s, expected %q", report, expected)
			}
		}
	}
}
