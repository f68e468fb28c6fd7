package core

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// maxStatusAge is the age up to which a node's status counts as recent.
const maxStatusAge = 500 * time.Millisecond

// Role tells the two clusters of a site apart.
type Role uint8

// The roles.
const (
	RoleSource Role = iota
	RoleTarget
	// RoleGateway indexes the gateways in an Observation.
	RoleGateway
)

// NodeView is the latest answer of one node.
type NodeView struct {
	Address string
	// Status is nil if the node has never answered.
	Status *replication.Status
	Age    time.Duration
	// RoundTrip is the time from the request of Status to its arrival, at which Age begins.
	RoundTrip time.Duration
	// Delay is by how much the node's replies have recently been late.
	Delay time.Duration
	// Err is the error of the latest poll.
	Err error
	// DialErr is the error of the latest dial. Unlike Err it keeps its cause.
	DialErr error
}

// Observation holds a view of every node, by Role and in the plan's order.
type Observation [3][]NodeView

// observedCluster summarizes the views of one cluster.
type observedCluster struct {
	plan.Cluster
	role  Role
	views []NodeView
	// recent holds the recent statuses of the nodes that match the plan's name and version.
	recent []*replication.Status
	// term is the highest Raft term in listCurrentStatuses.
	term uint64
	// leaderName names the leader of term. It is empty during an election.
	leaderName string
	// leader is nil during an election, and if only followers report the leader.
	leader *replication.Status
	// latest is the most advanced of listCurrentStatuses, or a zero Status. It is committed state, but may not be the
	// newest.
	latest *replication.Status
	// isRewound is true if the cluster lacks changes that it once acknowledged. Only a tick sets it.
	isRewound bool
	// isOverloaded is the result of tick.detectOverload, for the source.
	isOverloaded bool
	// uncountedNodes may have clients that no status in recent shows. Only a tick sets it.
	uncountedNodes []uncountedNode
}

func summarizeCluster(cluster plan.Cluster, role Role, views []NodeView) *observedCluster {
	observed := &observedCluster{Cluster: cluster, role: role, views: views, latest: &replication.Status{}}
	for _, view := range views {
		if observed.isRecent(view) {
			observed.recent = append(observed.recent, view.Status)
		}
	}
	current := observed.listCurrentStatuses()
	for _, status := range current {
		observed.term = max(observed.term, status.Term)
	}
	for index, status := range current {
		if status.IsLeader && status.Term == observed.term {
			observed.leader, observed.leaderName = status, status.Node
		}
		order := status.CompareProgress(observed.latest)
		if index == 0 || order > 0 || order == 0 && status == observed.leader {
			observed.latest = status
		}
	}
	if observed.leader == nil {
		observed.leaderName = observed.findUnobservedLeader()
	}
	return observed
}

// listCurrentStatuses returns c.recent, without the nodes that know no leader if a quorum agrees on one.
// That quorum may have been restored from a backup, and such a node then reports an abandoned history.
func (c *observedCluster) listCurrentStatuses() []*replication.Status {
	withLeader := slices.DeleteFunc(slices.Clone(c.recent), func(status *replication.Status) bool {
		return status.Leader == ""
	})
	for _, first := range withLeader {
		agreeingCount := c.countNodes(func(status *replication.Status) bool {
			return !status.Recovering && status.Term == first.Term && status.Leader == first.Leader
		})
		if agreeingCount >= c.getQuorumSize() {
			return withLeader
		}
	}
	return c.recent
}

// findUnobservedLeader returns the name of a node without a recent status that forms
// a quorum with the voters that follow it in c.term and are connected to it, or "".
func (c *observedCluster) findUnobservedLeader() string {
	for _, name := range c.listUnobservedPeers() {
		followerCount := c.countNodes(func(status *replication.Status) bool {
			return !status.Recovering && status.Term == c.term && status.Leader == name &&
				slices.Contains(status.ConnectedPeers, name)
		})
		if followerCount+1 >= c.getQuorumSize() {
			return name
		}
	}
	return ""
}

func (c *observedCluster) isRecent(view NodeView) bool {
	return view.Status != nil && view.Age <= maxStatusAge && !view.isRefusing() && c.describeMismatch(view) == ""
}

// isRefusing reports whether no process listens at the node's address.
func (v NodeView) isRefusing() bool {
	return v.Err != nil && errors.Is(v.DialErr, syscall.ECONNREFUSED)
}

// isRefusing reports whether too many nodes refuse connections for the others to form a quorum.
func (c *observedCluster) isRefusing() bool {
	return len(slices.DeleteFunc(slices.Clone(c.views), NodeView.isRefusing)) < c.getQuorumSize()
}

// describeMismatch says how a node's identity differs from the plan, or returns "".
func (c *observedCluster) describeMismatch(view NodeView) string {
	if view.Status == nil || view.Status.Cluster == c.Name && view.Status.Version == c.Version.String() {
		return ""
	}
	return fmt.Sprintf("%s is a %s node of cluster %s, but the plan expects %s and %s",
		view.Address, view.Status.Version, view.Status.Cluster, c.Version, c.Name)
}

// describeNodeProblem says why a node does not count toward a quorum, or returns "".
func (c *observedCluster) describeNodeProblem(view NodeView) string {
	switch {
	case c.describeMismatch(view) != "":
		return c.describeMismatch(view)
	case c.isRecent(view) && view.Status.Recovering:
		return view.Address + " is recovering"
	case c.isRecent(view):
		return ""
	case view.Err != nil && view.DialErr == nil && view.Status == nil:
		// A node closes a connection of another protocol without a reply.
		return fmt.Sprintf("%s does not answer: %v; if that persists, check the plan's certs and version %s",
			view.Address, view.Err, c.Version)
	case view.Err != nil:
		return fmt.Sprintf("%s does not answer: %v", view.Address, view.Err)
	}
	return view.Address + " does not answer"
}

// describeUnreadyNode is describeNodeProblem for reports. It includes a node that may vote, but that its peers refuse
// or do not reach.
func (c *observedCluster) describeUnreadyNode(view NodeView) string {
	switch problem := c.describeNodeProblem(view); {
	case problem != "":
		return problem
	case view.Status.BuildVersion < c.latest.Control.FeatureVersion:
		return fmt.Sprintf("%s supports only feature version %d, and cluster %s is at %d", view.Address,
			view.Status.BuildVersion, c.Name, c.latest.Control.FeatureVersion)
	case c.isWithoutLeader(view.Status):
		return view.Address + " has no leader"
	}
	return ""
}

func (c *observedCluster) getEpoch() replication.Epoch { return c.latest.Control.Configuration.Epoch }

func (c *observedCluster) getLink() *replication.Link { return &c.latest.Control.Link }

func (c *observedCluster) getPhase() replication.Phase { return c.latest.Control.Phase }

func (c *observedCluster) getQuorumSize() int { return len(c.Endpoints)/2 + 1 }

func (c *observedCluster) countNodes(matches func(*replication.Status) bool) int {
	count := 0
	for _, status := range c.recent {
		if matches(status) {
			count++
		}
	}
	return count
}

func (c *observedCluster) countVoters() int {
	return c.countNodes(func(status *replication.Status) bool { return !status.Recovering })
}

func (c *observedCluster) countReadyNodes() int {
	return len(slices.DeleteFunc(slices.Clone(c.views), func(view NodeView) bool {
		return c.describeUnreadyNode(view) != ""
	}))
}

func (c *observedCluster) hasQuorum() bool { return c.countVoters() >= c.getQuorumSize() }

// isHealthy reports whether the cluster can execute a command. Followers forward it to an unobserved leader.
func (c *observedCluster) isHealthy() bool { return c.leaderName != "" && c.hasQuorum() }

// isLeaderObserved reports whether the cluster is healthy and its leader has a recent status.
func (c *observedCluster) isLeaderObserved() bool { return c.leader != nil && c.hasQuorum() }

// getContactAge returns the time since any node last heard from the other cluster's
// quorum, or 0 if no node can tell.
func (c *observedCluster) getContactAge() time.Duration {
	return c.getMinLinkAge(func(status *replication.Status) time.Duration { return status.PeerContactAge })
}

// getRelayIdleTime returns the time since any node last heard from a bridge, or 0 if no node can tell.
func (c *observedCluster) getRelayIdleTime() time.Duration {
	return c.getMinLinkAge(func(status *replication.Status) time.Duration { return status.RelayIdleTime })
}

// isUsingLink reports whether the measurements in status describe the cluster's current link. A node that
// has not applied that link measures another or none, and one without the others' leader serves no client.
func (c *observedCluster) isUsingLink(status *replication.Status) bool {
	link := &status.Control.Link
	return !status.Recovering && link.State != replication.LinkNone && link.SeedID == c.getLink().SeedID &&
		!c.isWithoutLeader(status)
}

// isWithoutLeader reports whether the node that reported status knows no leader although the cluster has one.
func (c *observedCluster) isWithoutLeader(status *replication.Status) bool {
	return status.Leader == "" && c.leaderName != ""
}

// getMinLinkAge returns the lowest getAge of the nodes that use the current link, or 0 if there are none.
func (c *observedCluster) getMinLinkAge(getAge func(*replication.Status) time.Duration) time.Duration {
	var ages []time.Duration
	for _, status := range c.recent {
		if c.isUsingLink(status) {
			ages = append(ages, getAge(status))
		}
	}
	if len(ages) == 0 {
		return 0
	}
	return slices.Min(ages)
}

// getLag returns the leader's lag, or that of most nodes if it is lower: a leader that misses acknowledgements does not
// make the standby slow.
func (c *observedCluster) getLag() time.Duration {
	var lags []time.Duration
	for _, status := range c.recent {
		if c.isUsingLink(status) {
			lags = append(lags, status.Lag)
		}
	}
	return min(cmp.Or(c.leader, c.latest).Lag, getMedian(lags))
}

// getDelay returns by how much the replies of the leader, or of most nodes, have recently been late.
func (c *observedCluster) getDelay() (leaderDelay time.Duration) {
	var delays []time.Duration
	for _, view := range c.views {
		delays = append(delays, view.Delay)
		if view.Status != nil && view.Status.Node == c.leaderName {
			leaderDelay = view.Delay
		}
	}
	return max(leaderDelay, getMedian(delays))
}

// hasAnsweredWithin reports whether a quorum has a status of at most maxAge.
func (c *observedCluster) hasAnsweredWithin(maxAge time.Duration) bool {
	return len(slices.DeleteFunc(slices.Clone(c.views), func(view NodeView) bool {
		return view.Status == nil || view.Age > maxAge
	})) >= c.getQuorumSize()
}

// hasStatusRequestedBefore reports whether a recent status was requested more than age ago.
func (c *observedCluster) hasStatusRequestedBefore(age time.Duration) bool {
	return slices.ContainsFunc(c.views, func(view NodeView) bool {
		return c.isRecent(view) && view.Age+view.RoundTrip > age
	})
}

// getMedian sorts durations, and returns 0 if there are none.
func getMedian(durations []time.Duration) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[len(durations)/2]
}

func (c *observedCluster) getWriteLatency() time.Duration {
	var latency time.Duration
	for _, status := range c.recent {
		latency = max(latency, status.WriteLatency)
	}
	return latency
}

func findClients(status *replication.Status, group string) replication.GroupClients {
	for _, clients := range status.Groups {
		if clients.Group == group {
			return clients
		}
	}
	return replication.GroupClients{}
}

// sumClients adds up the sessions of group over the recent nodes.
func (c *observedCluster) sumClients(group string) replication.GroupClients {
	total := replication.GroupClients{Group: group}
	for _, status := range c.recent {
		clients := findClients(status, group)
		total.ActiveCount += clients.ActiveCount
		total.UnresponsiveCount += clients.UnresponsiveCount
		total.PoolCount += clients.PoolCount
		total.WatchCount += clients.WatchCount
		total.MisplacedCount += clients.MisplacedCount
		total.ReportedEpoch = max(total.ReportedEpoch, clients.ReportedEpoch)
	}
	return total
}

func (c *observedCluster) countActiveClients() (count int64) {
	for _, group := range c.listActiveGroups() {
		count += c.sumClients(group).ActiveCount
	}
	return count
}

func (c *observedCluster) countIdleSessions() (count int64) {
	for _, status := range c.recent {
		for _, clients := range status.Groups {
			count += clients.IdleCount
		}
	}
	return count
}

// listActiveGroups returns the sorted names of the groups with a responsive active client.
func (c *observedCluster) listActiveGroups() []string {
	var groups []string
	for _, status := range c.recent {
		for _, clients := range status.Groups {
			if clients.ActiveCount > 0 {
				groups = append(groups, clients.Group)
			}
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

func (c *observedCluster) listUnmanagedClients() []string {
	var addresses []string
	for _, status := range c.recent {
		addresses = append(addresses, status.UnmanagedClients...)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// hasClients reports whether a responsive client of any kind uses the node that reported status.
func hasClients(status *replication.Status) bool {
	return slices.ContainsFunc(status.Groups, func(clients replication.GroupClients) bool {
		return clients.ActiveCount > 0
	}) ||
		len(status.UnmanagedHosts) > 0
}

// describeGroups lists the groups with responsive clients that depend on the cluster.
func (c *observedCluster) describeGroups() []string {
	var descriptions []string
	for _, group := range c.listActiveGroups() {
		descriptions = append(descriptions, fmt.Sprintf("%d of group %q", c.sumClients(group).ActiveCount, group))
	}
	return descriptions
}
