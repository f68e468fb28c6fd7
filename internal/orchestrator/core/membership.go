package core

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zorvanne/cutover/internal/replication"
)

func (f *siteFacts) checkMemberships() *refusal {
	return cmp.Or(f.source.checkMembership(), f.target.checkMembership())
}

// checkMembership fails unless the plan lists exactly the voters of a cluster whose members have changed.
// Every quorum of a migration is counted among the plan's endpoints.
func (c *clusterFacts) checkMembership() *refusal {
	membership := c.latest.Membership
	if !membership.IsChanged {
		return nil
	}
	if names := membership.ListNames(replication.NodeLearner, replication.NodeLeaving); len(names) > 0 {
		return refusePermanently("repeat the cutover member command, or undo it with cutover member remove",
			"cluster %s has not finished adding or removing %s", c.Name, strings.Join(names, " and "))
	}
	voters := membership.ListNames(replication.NodeVoter)
	// A silent endpoint is a voter's only if the topology says so.
	var planned []string
	for _, node := range c.describeTopology(&c.latest.Control.Topology).Nodes {
		if slices.Contains(c.Endpoints, node.Address) {
			planned = append(planned, node.Name)
		}
	}
	if len(c.Endpoints) != len(voters) || !slices.Equal(planned, voters) {
		return refusePermanently("put the addresses of cutover member list in the plan, run cutover resume, and restart the bridges",
			"cluster %s has the voters %s, but the plan has %d endpoints, of which %d are known to be theirs",
			c.Name, strings.Join(voters, ", "), len(c.Endpoints), len(planned))
	}
	return nil
}
