// Package membership adds and removes the nodes of a running cluster, one step at a time.
// It keeps no state: each run derives the remaining steps from the cluster's membership.
package membership

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// Request names the nodes to add, and those to remove after that.
type Request struct{ Added, Removed []string }

// Result describes a cluster after a change.
type Result struct {
	Cluster kv.ClusterName `json:"cluster"`
	// Steps is empty if nothing was left to do.
	Steps   []string `json:"steps"`
	Members []Member `json:"members"`
}

// Member is one node of a Result.
type Member struct {
	Name string `json:"name"`
	// Role is "voter", "learner" or "leaving".
	Role string `json:"role"`
	// State is "leader", "follower", "recovering" or "down".
	State string `json:"state"`
	// Address is that for clients, or empty if it is unknown.
	Address     string `json:"address"`
	PeerAddress string `json:"peer_address"`
}

// observation is what the endpoints show. current comes from a member, and follows a read barrier.
type observation struct {
	current *replication.Status
	nodes   []cluster.NodeView
}

// findNode returns the status of the endpoint that answers as name, or nil.
func (o observation) findNode(name string) *replication.Status {
	for _, node := range o.nodes {
		if node.IsRecent() && node.Status.Node == name {
			return node.Status
		}
	}
	return nil
}

func (o observation) isRunning(name string) bool {
	return name == o.current.Node || slices.Contains(o.current.ConnectedPeers, name)
}

// listServers returns the endpoints that have answered, and then the topology's nodes.
func (o observation) listServers() (servers []kv.Server) {
	for _, node := range o.nodes {
		if node.Status != nil {
			servers = append(servers, kv.Server{Name: node.Status.Node, Address: node.Address})
		}
	}
	return append(servers, o.current.Control.Topology.ListNodes(o.current.Cluster)...)
}

// planSteps returns the role changes that remain of request, and the membership after them.
func (o observation) planSteps(request Request) (steps []replication.RaftMember, _ replication.Membership, err error) {
	members := o.current.Membership
	addStep := func(step replication.RaftMember) {
		if err != nil {
			return
		}
		// Only a node that is no voter can be removed in any state of the cluster.
		if step.Role < replication.NodeLeaving || members.FindMember(step.Name).Role == replication.NodeVoter {
			if err = o.current.Control.CheckVotersMayChange(o.current.Cluster, o.current.Membership); err != nil {
				err = fmt.Errorf("cluster %s cannot change its members: %w", o.current.Cluster, err)
				return
			}
		}
		if members, err = applyStep(members, step); err == nil {
			steps, err = append(steps, step), o.checkQuorum(members, request)
		}
	}
	for _, name := range request.Added {
		member := members.FindMember(name)
		if member.Name == "" || member.Role == replication.NodeLearner {
			if err == nil {
				member.PeerAddress, err = o.findPeerAddress(name)
			}
			if member.Name == "" {
				addStep(replication.RaftMember{
					Name: name, PeerAddress: member.PeerAddress, Role: replication.NodeLearner,
				})
			}
		}
		if member.Role != replication.NodeVoter {
			addStep(replication.RaftMember{Name: name, PeerAddress: member.PeerAddress, Role: replication.NodeVoter})
		}
	}
	for _, name := range request.Removed {
		member := members.FindMember(name)
		if member.Name == "" || member.Role < replication.NodeLeaving {
			addStep(replication.RaftMember{Name: name, Role: replication.NodeLeaving})
		}
		if member.Role != replication.NodeRemoved {
			addStep(replication.RaftMember{Name: name, Role: replication.NodeRemoved})
		}
	}
	if err == nil && len(steps) > 0 {
		err = o.checkAddressesKnown(members)
	}
	return steps, members, err
}

// checkAddressesKnown fails if the topology would omit a running voter of members, and so send its clients to the
// others.
func (o observation) checkAddressesKnown(members replication.Membership) error {
	servers := o.listServers()
	for _, name := range members.ListNames(replication.NodeVoter) {
		if o.isRunning(name) && !slices.ContainsFunc(servers, func(server kv.Server) bool {
			return server.Name == name
		}) {
			return fmt.Errorf(
				"no endpoint answers as node %s, which runs; add its client address to the cluster's endpoints", name)
		}
	}
	return nil
}

// applyStep applies the cluster's own rules to members.
func applyStep(members replication.Membership, step replication.RaftMember) (replication.Membership, error) {
	peers := make([]consensus.Peer, len(members.Members))
	for index, member := range members.Members {
		peers[index] = consensus.Peer{
			ID: uint64(index + 1), Name: member.Name, Address: member.PeerAddress, Role: consensus.Role(member.Role),
		}
	}
	peers, err := consensus.ChangePeers(peers,
		consensus.Peer{Name: step.Name, Address: step.PeerAddress, Role: consensus.Role(step.Role)})
	members.Members = make([]replication.RaftMember, len(peers))
	for index, peer := range peers {
		members.Members[index] = replication.RaftMember{
			Name: peer.Name, PeerAddress: peer.Address, Role: replication.NodeRole(peer.Role),
		}
	}
	return members, err
}

// findPeerAddress returns the address that the new node called name has for itself in --peers.
func (o observation) findPeerAddress(name string) (string, error) {
	status := o.findNode(name)
	if status == nil {
		return "", fmt.Errorf("no endpoint answers as node %s; "+
			"start it, and add its client address to the cluster's endpoints", name)
	}
	return status.Membership.FindMember(name).PeerAddress, nil
}

// checkQuorum fails unless a quorum of the voters in members runs, or is being added.
func (o observation) checkQuorum(members replication.Membership, request Request) error {
	voters := members.ListNames(replication.NodeVoter)
	down := slices.DeleteFunc(slices.Clone(voters), func(name string) bool {
		return o.isRunning(name) || slices.Contains(request.Added, name)
	})
	if 2*len(down) >= len(voters) {
		return fmt.Errorf("the voters %s would have no quorum without %s; start or remove those first",
			strings.Join(voters, ", "), strings.Join(down, " and "))
	}
	return nil
}

func describeStep(step replication.RaftMember) string {
	return fmt.Sprintf(map[replication.NodeRole]string{
		replication.NodeLearner: "add %s as a learner", replication.NodeVoter: "make %s a voter",
		replication.NodeLeaving: "drain %s", replication.NodeRemoved: "remove %s",
	}[step.Role], step.Name)
}

// describeResult returns members, with the state that o shows.
func (o observation) describeResult(members replication.Membership, steps []replication.RaftMember) Result {
	result, servers := Result{Cluster: o.current.Cluster, Steps: []string{}}, o.listServers()
	for _, step := range steps {
		result.Steps = append(result.Steps, describeStep(step))
	}
	for _, member := range members.Members {
		if member.Role == replication.NodeRemoved {
			continue
		}
		described := Member{
			Name: member.Name, Role: member.Role.String(), State: "follower", PeerAddress: member.PeerAddress,
		}
		if index := slices.IndexFunc(servers, func(server kv.Server) bool {
			return server.Name == member.Name
		}); index >= 0 {
			described.Address = servers[index].Address
		}
		switch status := o.findNode(member.Name); {
		case member.Name == o.current.Leader:
			described.State = "leader"
		case status != nil && (status.Recovering || status.IsLagging):
			described.State = "recovering"
		case !o.isRunning(member.Name):
			described.State = "down"
		}
		result.Members = append(result.Members, described)
	}
	return result
}

// getMedianTime returns the median of the clocks of the nodes that answer.
func (o observation) getMedianTime() time.Time {
	clocks := []int64{o.current.UnixMicroseconds}
	for _, node := range o.nodes {
		if node.IsRecent() && node.Status.Node != o.current.Node {
			clocks = append(clocks, node.Status.UnixMicroseconds)
		}
	}
	slices.Sort(clocks)
	return time.UnixMicro(clocks[len(clocks)/2])
}

// getNextTopology returns the cluster's topology with its voters as its nodes, or nil if it has those.
// Its version is a Unix time, as with the orchestrator, so that it outranks one that a restore has lost.
func (o observation) getNextTopology() *kv.Topology {
	status := o.current
	topology := status.Control.Topology
	previous := topology.ListNodes(status.Cluster)
	// The topology's addresses come first, because the operator's may be local to this machine.
	nodes := status.Membership.SelectVoters(previous, o.listServers())
	// Until the first change, the nodes of an existing topology are the orchestrator's.
	if !status.Membership.IsChanged && len(previous) > 0 || slices.Equal(nodes, previous) {
		return nil
	}
	topology.IsNodesOnly = topology.IsNodesOnly || topology.Version == 0
	topology.Version = max(status.Control.GetHighestTopologyVersion()+1, uint64(max(o.getMedianTime().Unix(), 0)))
	topology.Keyspace = status.Control.Link.Keyspace
	topology.Clusters = slices.Clone(topology.Clusters)
	own := kv.ClusterTopology{Name: status.Cluster, Protocol: status.Version, Nodes: nodes}
	if index := slices.IndexFunc(topology.Clusters, func(listed kv.ClusterTopology) bool {
		return listed.Name == own.Name
	}); index >= 0 {
		topology.Clusters[index] = own
	} else {
		topology.Clusters = []kv.ClusterTopology{own}
	}
	return &topology
}
