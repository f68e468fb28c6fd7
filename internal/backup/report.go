package backup

import (
	"fmt"
	"slices"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// Report is what one party knows of the site, which a restore must outrank. A party that does not answer has none.
type Report struct {
	// Party names the sender in an error.
	Party   string
	Control replication.Control
	// Revision is one that the site has reached.
	Revision kv.Revision
	// IsRunningPrimary is true if the party is a node that takes its own cluster for the primary.
	IsRunningPrimary bool
}

// GetTopology returns the servers that the site had at the time of the backup.
func (a *Archive) GetTopology() kv.Topology { return a.header.Control.Topology }

// listReports returns those of the backup, of the other cluster and of options.
func listReports(a *Archive, options *Options, other *replication.Status) []Report {
	return append([]Report{
		{Party: "the backup", Control: a.header.Control},
		{Party: "cluster " + string(other.Cluster), Control: other.Control, Revision: other.Position.Revision},
	}, options.Reports...)
}

// checkPlanIsCurrent fails if the keyspace's primary may be a cluster that the plan lacks, which a restore would not
// fence. own is the empty cluster.
func checkPlanIsCurrent(a *Archive, options *Options, own cluster.View, reports []Report) error {
	var newest replication.Epoch
	for _, report := range reports {
		if configuration := report.Control.Configuration; report.IsRunningPrimary {
			return fmt.Errorf("%s belongs to cluster %s, which is the primary of keyspace %d at epoch %d, and a "+
				"restore would make a second one; use the plan that has that cluster, or stop its nodes",
				report.Party, configuration.Primary, report.Control.Link.Keyspace, configuration.Epoch)
		}
		newest = max(newest, report.Control.Configuration.Epoch)
	}
	if options.IsSoleCluster || options.Cluster == "" {
		return nil
	}
	planned := []kv.ClusterName{options.Cluster, options.Other}
	if options.IsImport {
		planned = append(planned, a.Cluster) // An import states that this cluster will not serve again.
	}
	for _, report := range reports {
		name := report.Control.FindUnplannedCluster(planned...)
		if name == "" && hasNamesake(&report.Control, options, own) {
			name = options.Cluster
		}
		if name != "" && report.Control.Configuration.Epoch == newest {
			return fmt.Errorf("%s shows that at epoch %d the site had a cluster %s that the plan lacks, and that may "+
				"be the primary; use the plan of the latest migration, or, if no cluster outside the plan will "+
				"run again, pass --sole-cluster", report.Party, newest, name)
		}
	}
	return nil
}

// hasNamesake reports whether control has a cluster with the name of own in the other role, and at other addresses.
// That is the result of a later migration that has used the name again.
func hasNamesake(control *replication.Control, options *Options, own cluster.View) bool {
	role := slices.IndexFunc(control.Link.Members, func(member replication.Member) bool {
		return member.Name == options.Cluster
	})
	listed := control.Topology.ListNodes(options.Cluster)
	return role >= 0 && (role == 1) != options.IsTarget && len(listed) > 0 &&
		!slices.ContainsFunc(own.Nodes, func(node cluster.NodeView) bool {
			return slices.ContainsFunc(listed, func(server kv.Server) bool { return server.Address == node.Address })
		})
}
