package core

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
)

const abandonRemedy = "; or, to cut off the clients of its addresses, cutover retire --abandon-source"

// isForwardingPlanned reports whether the source's nodes are to serve their addresses after a retire.
func (f *observedSite) isForwardingPlanned() bool {
	return f.source.Version == codec.V1 && len(f.site.ListGateways()) > 0
}

// checkForwarding passes if each source node that answers has verified that it can forward. Without gateways
// it passes if the source has no etcd client.
func (f *observedSite) checkForwarding() *refusal {
	if operation := f.record.Operation; operation != nil && operation.Step.AbandonsSource {
		return nil
	}
	if !f.isForwardingPlanned() {
		addresses := f.source.listUnmanagedClients()
		if len(addresses) == 0 {
			return nil
		}
		return refuseTemporarily("give the bridges a gateway in the plan, and restart them"+abandonRemedy,
			"the plan has no gateway to which cluster %s could forward etcd client %s", f.source.Name,
			formatList(addresses))
	}
	if used := f.primary.latest.Control.GetFeatureVersion(); used < version.Version4 {
		return refuseTemporarily("upgrade every node and bridge"+abandonRemedy,
			"cluster %s cannot forward its clients at feature version %d, and needs %d", f.source.Name, used,
			version.Version4)
	}
	planned, _ := f.getPlannedTopology()
	var problems []string
	for _, status := range f.source.recent {
		if problem := describeForwardingProblem(status, planned.Gateways); problem != "" {
			problems = append(problems, fmt.Sprintf("node %s %s", status.Node, problem))
		}
	}
	if len(problems) == 0 {
		return nil
	}
	return refuseTemporarily("let every source node reach the gateways"+abandonRemedy,
		"cluster %s cannot forward its clients: %s", f.source.Name, formatList(problems))
}

// describeForwardingProblem returns "" if the node that reported status is ready for a retire.
func describeForwardingProblem(status *replication.Status, gateways []replication.Server) string {
	switch forwarding, applied := status.Forwarding, &status.Control.Topology; {
	case forwarding == nil:
		return "runs a release that does not forward"
	case !slices.Equal(applied.Gateways, gateways) || forwarding.TopologyVersion < applied.Version:
		return "has not stored the plan's gateways"
	case !forwarding.IsReady:
		return fmt.Sprintf("reaches no gateway (%q)", cmp.Or(forwarding.Problem, "no answer yet"))
	}
	return ""
}

// countForwardingNodes returns how many of the source's nodes that answer know of the retire, and how many will.
func (f *observedSite) countForwardingNodes() (forwardingCount, readyCount int) {
	for _, status := range f.source.recent {
		if status.Forwarding != nil && status.Forwarding.IsRetired {
			forwardingCount++
		}
		if status.Forwarding != nil && (status.Forwarding.IsRetired || status.Forwarding.IsReady) {
			readyCount++
		}
	}
	return forwardingCount, readyCount
}

// describeRetiredSource tells the operator what may be stopped.
func (f *observedSite) describeRetiredSource() string {
	forwardingCount, _ := f.countForwardingNodes()
	if forwardingCount == 0 {
		return fmt.Sprintf("cluster %s is retired, and its addresses serve no client; "+
			"stop its nodes, and the bridges unless their gateways have clients", f.source.Name)
	}
	return fmt.Sprintf("cluster %s is retired, and %d of its %d nodes forward their clients to the gateways; "+
		"stop them once cutover status lists no client of their addresses", f.source.Name, forwardingCount,
		len(f.source.Endpoints))
}
