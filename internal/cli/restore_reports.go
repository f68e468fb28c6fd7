package cli

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/backup"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// orchestrationTimeout bounds the question to an orchestrator, which neither a backup nor a restore needs.
const orchestrationTimeout = 2 * time.Second

// readOrchestration returns the orchestrator's state of site under any name, or nil if that is unknown.
func readOrchestration(
	ctx context.Context, migration *plan.Plan, site plan.Site, dial network.DialFunc,
) *core.Orchestration {
	ctx, cancel := context.WithTimeout(ctx, orchestrationTimeout)
	defer cancel()
	client := orchestrator.NewClient(migration, dial)
	defer client.Close()
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil
	}
	return core.FindOrchestration(status.Sites, site)
}

// describeOrchestration returns the orchestrator's record as a report, with its running plan as the topology.
func describeOrchestration(running *core.Orchestration) backup.Report {
	control := replication.Control{
		Configuration: running.Transition.To, LaterEpoch: running.EarlierEpoch,
		Topology: running.Site.DescribeTopology(),
	}
	control.Topology.Keyspace = cmp.Or(running.Keyspace, running.EarlierKeyspace)
	if control.Configuration.Mode != replication.ModeStandalone {
		control.Link.State = replication.LinkFollowing
		control.Link.Members = []replication.Member{{Name: running.Site.Source.Name}, {Name: running.Site.Target.Name}}
	}
	return backup.Report{Party: "the orchestrator", Control: control, Revision: running.Watermark.Position.Revision}
}

// pollOnce returns the nodes of clusters that answer.
func pollOnce(ctx context.Context, dial network.DialFunc, clusters ...plan.Cluster) (nodes []cluster.NodeView) {
	clients, stop := startClients(ctx, dial, clusters...)
	defer stop()
	for _, client := range clients {
		nodes = append(nodes, client.GetView().Nodes...)
	}
	return slices.DeleteFunc(nodes, func(node cluster.NodeView) bool { return node.Status == nil })
}

// collectReports returns the reports of the orchestrator if running is not nil, of the gateways of site, and of each
// node outside the plan that they, the other cluster or the backup's topology name.
func collectReports(
	ctx context.Context, site plan.Site, dial network.DialFunc, running *core.Orchestration, other cluster.View,
	saved kv.Topology,
) (reports []backup.Report) {
	if running != nil {
		reports = append(reports, describeOrchestration(running))
	}
	for _, gateway := range pollOnce(ctx, dial, plan.Cluster{Version: codec.V1, Endpoints: site.ListGateways()}) {
		if control := gateway.Status.Site; control != nil {
			reports = append(reports, backup.Report{
				Party: "the gateway at " + gateway.Address, Control: *control,
				Revision: kv.Revision(control.Lineage.GetCurrent().ID),
			})
		}
	}
	topologies := []kv.Topology{saved}
	for _, report := range reports {
		topologies = append(topologies, report.Control.Topology)
	}
	for _, status := range other.GetRecent() {
		topologies = append(topologies, status.Control.Topology)
	}
	for _, node := range pollOnce(ctx, dial, listUnplannedNodes(site, topologies)...) {
		control := &node.Status.Control
		// Another site may have inherited the address.
		if control.HoldsCopy() && slices.ContainsFunc(topologies, func(topology kv.Topology) bool {
			return topology.Keyspace == control.Link.Keyspace
		}) {
			reports = append(reports, backup.Report{
				Party: "the node at " + node.Address, Control: *control, Revision: node.Status.Position.Revision,
				IsRunningPrimary: control.ClaimsAuthority(node.Status.Cluster),
			})
		}
	}
	return reports
}

// listUnplannedNodes returns a cluster for each node of topologies that site lacks.
func listUnplannedNodes(site plan.Site, topologies []kv.Topology) (unplanned []plan.Cluster) {
	known := slices.Concat(site.Source.Endpoints, site.Target.Endpoints)
	for _, topology := range topologies {
		for _, listed := range topology.Clusters {
			format, err := codec.ParseFormat(listed.Protocol)
			for _, address := range listed.ListAddresses() {
				if err == nil && !slices.Contains(known, address) {
					known = append(known, address)
					unplanned = append(unplanned, plan.Cluster{Version: format, Endpoints: []string{address}})
				}
			}
		}
	}
	return unplanned
}
