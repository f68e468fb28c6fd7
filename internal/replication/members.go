package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/kv"
)

// NodeRole is a node's part in its Raft group. The values are those of consensus.Role.
type NodeRole uint8

// The roles. A node that is added passes through the second, the first, the third and the fourth.
const (
	NodeVoter NodeRole = iota
	NodeLearner
	NodeLeaving
	NodeRemoved
)

func (r NodeRole) String() string {
	return [...]string{"voter", "learner", "leaving", "removed", "unknown"}[min(r, NodeRemoved+1)]
}

// RaftMember is one present or former node of a cluster.
type RaftMember struct {
	Name        string   `field:"1"`
	PeerAddress string   `field:"2"`
	Role        NodeRole `field:"3"`
}

// Membership is what a node knows of its Raft group. It is zero from v0.2.0.
type Membership struct {
	// Members is in the order in which they were added.
	Members []RaftMember `field:"1"`
	// IsChanged is false while Members comes from the node's flags.
	IsChanged bool `field:"2"`
	// HasEtcdEpochKey is true if the cluster is a standalone primary, and holds EtcdEpochKey.
	HasEtcdEpochKey bool `field:"3"`
}

// FindMember returns a member with NodeRemoved and no name if none has been called name.
func (m Membership) FindMember(name string) RaftMember {
	if index := slices.IndexFunc(m.Members, func(member RaftMember) bool { return member.Name == name }); index >= 0 {
		return m.Members[index]
	}
	return RaftMember{Role: NodeRemoved}
}

// ListNames returns the names of the members that have one of roles.
func (m Membership) ListNames(roles ...NodeRole) (names []string) {
	for _, member := range m.Members {
		if slices.Contains(roles, member.Role) {
			names = append(names, member.Name)
		}
	}
	return names
}

// MemberCommand is one step of a change of a cluster's nodes. With neither field it only yields a current status.
type MemberCommand struct {
	// Member gets its Role. kv.CodeUnavailable says what the step waits for.
	Member *RaftMember `field:"1"`
	// Topology is Command.Topology.
	Topology *Topology `field:"2"`
}

// CheckVotersMayChange returns why cluster, which has the state c and membership, must keep its voters, or nil.
// The orchestrator and the bridges of a migration count quorums among the nodes of their plan.
func (c *Control) CheckVotersMayChange(cluster kv.ClusterName, membership Membership) error {
	switch {
	case membership.HasEtcdEpochKey:
		return errors.New(
			"it holds the reserved key of a migration from etcd, whose gateways and bridges learn of no new node; " +
				"run cutover retire, stop the processes with that plan and delete the keys (docs/migrate-etcd.md), " +
				"or start a replacement under the old name and addresses")
	case c.Phase == PhaseEmpty:
		return errors.New("it holds no keyspace; create it again with other --peers and empty data directories")
	case c.Phase != PhaseReady || !c.ClaimsAuthority(cluster) || c.Configuration.Mode != ModeStandalone:
		return errors.New("it is in a migration, or has been retired; run cutover retire or cutover cancel first, " +
			"or start a replacement under the old name and peer address")
	case c.GetFeatureVersion() < version.Version4:
		return fmt.Errorf("it is at feature version %d, and needs %d; upgrade every node and gateway",
			c.GetFeatureVersion(), version.Version4)
	}
	return nil
}

// SelectVoters returns the first server of each voter among known and then previous.
func (m Membership) SelectVoters(known, previous []Server) (voters []Server) {
	candidates := slices.Concat(known, previous)
	for _, name := range m.ListNames(NodeVoter) {
		if index := slices.IndexFunc(candidates, func(server Server) bool { return server.Name == name }); index >= 0 {
			voters = append(voters, candidates[index])
		}
	}
	return voters
}
