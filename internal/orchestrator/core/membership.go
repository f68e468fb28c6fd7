package core

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zorvanne/cutover/internal/replication"
)

func (f *observedSite) checkMemberships() *refusal {
	return cmp.Or(f.source.checkMembership(), f.target.checkMembership())
}

// checkMembership fails unless the plan lists exactly the voters of a cluster whose members have changed.
// Every quorum of a migration is counted among the plan's endpoints.
func (c *observedCluster) checkMembership() *refusal {
	membership := c.latest.Membership
	// Until it has caught up with a leader, a restarted node may report a membership from before the end of a change.
	isCurrent := func(status *replication.Status) bool { return status.Leader != "" && !status.Recovering }
	if !membership.IsChanged || !c.isHealthy() && c.countNodes(isCurrent) == 0 {
		return nil
	}
	if names := membership.ListNames(replication.NodeLearner, replication.NodeLeaving); len(names) > 0 {
		return refusePermanently("repeat the cutover member command, or undo it with cutover member remove",
			"cluster %s has not finished adding or removing %s", c.Name, strings.Join(names, " and "))
	}
	voters := membership.ListNames(replication.NodeVoter)
	// An unresponsive endpoint may be that of a voter whose address no topology has had.
	isUnplanned := func(node replication.Server) bool { return !slices.Contains(c.Endpoints, node.Address) }
	isNoVoter := func(status *replication.Status) bool { return !slices.Contains(voters, status.Node) }
	if len(c.Endpoints) != len(voters) || slices.ContainsFunc(c.recent, isNoVoter) ||
		slices.ContainsFunc(c.describeTopology(&c.latest.Control.Topology).Nodes, isUnplanned) {
		return refusePermanently(
			"repeat an interrupted cutover member command; or put the addresses of cutover member list in the plan, "+
				"run cutover resume, and restart the bridges",
			"cluster %s has the voters %s, but the plan's endpoints %s are not exactly theirs",
			c.Name, strings.Join(voters, ", "), strings.Join(c.Endpoints, ", "))
	}
	return nil
}
