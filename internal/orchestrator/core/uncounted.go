package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	// clientFailoverDuration is how long the clients of a stopped node get to appear on another one.
	clientFailoverDuration = kv.MaxSilenceTimeout + clientRedialDuration
	// clientRedialDuration is the part of it for dials, including those of other unresponsive nodes.
	clientRedialDuration = 2 * time.Second
	// peerDisconnectDuration exceeds the time for which Status.ConnectedPeers lists a node that has stopped.
	peerDisconnectDuration = 2 * time.Second
)

// uncountedNode is a node without a recent status that is running, or stopped less than clientFailoverDuration
// ago. A client may have a session on that node alone, so a quorum of statuses does not count it.
type uncountedNode struct {
	NodeView
	// downtime is for how long neither the orchestrator nor a peer has been in contact with the node.
	downtime time.Duration
}

// listUnobservedPeers returns the sorted names of the nodes that are connected to a peer but have no recent status.
func (c *observedCluster) listUnobservedPeers() []string {
	var names []string
	for _, status := range c.recent {
		names = append(names, status.ConnectedPeers...)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		return slices.ContainsFunc(c.recent, func(status *replication.Status) bool { return status.Node == name })
	})
}

// checkNodesObserved fails if a running node has no recent status.
func (c *observedCluster) checkNodesObserved() *refusal {
	names := c.listUnobservedPeers()
	if len(names) == 0 {
		return nil
	}
	var problems []string
	for _, view := range c.views {
		if !c.isRecent(view) {
			problems = append(problems, c.describeNodeProblem(view))
		}
	}
	if c.hasUnplannedNode() {
		problems = append(problems, "the plan's endpoints omit a node")
	}
	return refuseTemporarily("make each named node reachable at an endpoint of the plan, or stop it",
		"the clients of cluster %s cannot be counted: its nodes are connected to %s, for which there is no status (%s)",
		c.Name, formatList(quoteAll(names)), formatList(problems))
}

// checkSourceIsNotUnresponsive fails if the source has no quorum of statuses, so a node without one may be running
// behind a partition. Only the operator can tell that it has stopped: a firewall refuses connections as a host without
// the process does.
func (f *observedSite) checkSourceIsNotUnresponsive() *refusal {
	if operation := f.record.Operation; f.source.hasQuorum() || operation != nil && operation.Step.AbandonsSource {
		return nil
	}
	var addresses []string
	for _, view := range f.source.views {
		if !f.source.isRecent(view) {
			addresses = append(addresses, view.Address)
		}
	}
	if len(addresses) == 0 {
		return nil
	}
	return refuseTemporarily(
		"make the source's nodes reachable; or, if they are down for good, cutover retire --abandon-source",
		"the clients of cluster %s cannot be counted: it has no quorum, and there is no status from %s", f.source.Name,
		formatList(addresses))
}

// hasUnplannedNode reports whether more nodes run unobserved than the plan has endpoints without a recent status.
func (c *observedCluster) hasUnplannedNode() bool {
	return len(c.listUnobservedPeers()) > len(c.views)-len(c.recent)
}

// detectUncountedNodes must be called in every tick, because it measures each node's downtime.
func (t *tick) detectUncountedNodes(cluster *observedCluster) []uncountedNode {
	var nodes []uncountedNode
	for _, view := range cluster.views {
		if cluster.isRecent(view) {
			continue
		}
		// Only a status gives the node name of an endpoint. Without one, it may be any unobserved peer.
		isRunning := slices.ContainsFunc(cluster.listUnobservedPeers(), func(name string) bool {
			return view.Status == nil || cluster.describeMismatch(view) != "" || view.Status.Node == name
		})
		node := uncountedNode{NodeView: view}
		if !isRunning {
			node.downtime = t.measureDuration(timerKey{kind: timerNodeDowntime, subject: view.Address})
		}
		if node.downtime < clientFailoverDuration {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// wasUnused reports whether the node's last status shows no client, and the node may have stopped right after it.
func (n uncountedNode) wasUnused(isUsed func(*replication.Status) bool) bool {
	return n.Status != nil && n.Age-n.downtime <= peerDisconnectDuration && !isUsed(n.Status)
}

// mayHaveClients reports whether a client that isUsed counts uses the cluster, or may do so through an uncounted node.
func (c *observedCluster) mayHaveClients(isUsed func(*replication.Status) bool) bool {
	return slices.ContainsFunc(c.recent, isUsed) || c.hasUnplannedNode() ||
		slices.ContainsFunc(c.uncountedNodes, func(node uncountedNode) bool { return !node.wasUnused(isUsed) })
}

// describeUncountedNodes names the endpoints of the uncounted nodes, or returns "" if every client is counted.
func (c *observedCluster) describeUncountedNodes() string {
	if failed := c.checkNodesObserved(); failed != nil {
		return failed.reason
	}
	if len(c.uncountedNodes) == 0 {
		return ""
	}
	var addresses []string
	for _, node := range c.uncountedNodes {
		addresses = append(addresses, node.Address)
	}
	return fmt.Sprintf("clients of cluster %s may still be reconnecting from %s, for which there is no status", c.Name,
		formatList(addresses))
}
