package cluster

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// MaxRecentAge is the age up to which a node's status describes it.
const MaxRecentAge = 300 * time.Millisecond

// View is the latest status of each node of a cluster.
type View struct {
	Nodes []NodeView
}

// NodeView is the latest status of one node.
type NodeView struct {
	Address string
	// Status is nil if the node has never answered.
	Status *replication.Status
	// Age is the time since Status arrived, or since polling began.
	Age time.Duration
	// RoundTrip is the time from the request of Status to its arrival.
	RoundTrip time.Duration
	// Delay is by how much the node's replies have recently been late. A busy node or network raises it.
	Delay time.Duration
	// Err is the error of the latest poll, or nil.
	Err error
	// DialErr is the error of the latest dial. Unlike Err it keeps its cause.
	DialErr error
}

// IsRecent reports whether the node answered its latest poll, recently.
func (n NodeView) IsRecent() bool { return n.Status != nil && n.Err == nil && n.Age <= MaxRecentAge }

// GetRecent returns the statuses of the recent nodes.
func (v View) GetRecent() []*replication.Status {
	var statuses []*replication.Status
	for _, node := range v.Nodes {
		if node.IsRecent() {
			statuses = append(statuses, node.Status)
		}
	}
	return statuses
}

// GetLeader returns the status of the recent leader with the highest term.
func (v View) GetLeader() (*replication.Status, bool) {
	var leader *replication.Status
	for _, status := range v.GetRecent() {
		if status.IsLeader && (leader == nil || status.Term > leader.Term) {
			leader = status
		}
	}
	return leader, leader != nil
}

// GetLatest returns the status of the leader of the highest term or, if that is not recent, of the most advanced node
// that follows it. Either is committed state, and may not be the newest.
func (v View) GetLatest() (*replication.Status, bool) {
	var latest *replication.Status
	for _, status := range v.GetRecent() {
		switch {
		case !status.IsLeader && (status.Leader == "" || status.Recovering || status.IsLagging):
		case latest == nil, status.Term > latest.Term,
			status.Term == latest.Term && !latest.IsLeader && (status.IsLeader || status.CompareProgress(latest) > 0):
			latest = status
		}
	}
	return latest, latest != nil
}

// ListChangedVoters returns the published addresses of the voters if the cluster's members have changed and v has
// others, or else nil. If v reaches a voter at another address than the published one, those may not work here.
func (v View) ListChangedVoters() []string {
	status, found := v.GetLatest()
	if !found || !status.Membership.IsChanged {
		return nil
	}
	voters := replication.ClusterTopology{
		Nodes: status.Membership.SelectVoters(status.Control.Topology.ListNodes(status.Cluster), nil),
	}
	addresses := voters.ListAddresses()
	hasAlias := slices.ContainsFunc(v.Nodes, func(node NodeView) bool {
		return node.Status != nil && slices.ContainsFunc(voters.Nodes, func(voter replication.Server) bool {
			return voter.Name == node.Status.Node && voter.Address != node.Address
		})
	})
	isUnlisted := func(node NodeView) bool { return !slices.Contains(addresses, node.Address) }
	if hasAlias || len(addresses) != len(status.Membership.ListNames(replication.NodeVoter)) ||
		len(addresses) == len(v.Nodes) && !slices.ContainsFunc(v.Nodes, isUnlisted) {
		return nil
	}
	return addresses
}

// GetQuorumSize returns the number of nodes that make a majority.
func (v View) GetQuorumSize() int { return len(v.Nodes)/2 + 1 }
