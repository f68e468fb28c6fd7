package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// Router.clusters holds address lists: first the configured clusters, which a client never forgets, and then those
// that only a topology has named. A configured list that shares an address with a listed cluster follows that
// cluster's members. One that shares none may be an alias of it: DNS names, a proxy or a NAT. A topology supplies
// addresses only. Whether a cluster is used still depends on its own Notice. See journal/discovery.md.
const (
	// MaxClusterCount bounds Router.clusters.
	MaxClusterCount = 6
	// The topology's addresses are dialed once an alias has been unanswered for aliasTimeout,
	// or for possibleAliasTimeout if it has never named its cluster.
	aliasTimeout         = 5 * time.Second
	possibleAliasTimeout = time.Second
)

// Target says what a Dial connects to.
type Target struct {
	Address  string
	Protocol string
	// Name, unless empty, is the cluster that the node's certificate must name.
	Name kv.ClusterName
}

// listing is what the configuration and the topology say of one element of Router.clusters.
type listing struct {
	endpoints endpointSet
	protocol  string
	// listedName is empty until a topology has matched the list, and isListed is true while one does.
	configuredName, listedName kv.ClusterName
	isConfigured, isListed     bool
	// isExcluded stops all dials, and isDormant those for an idle session.
	isExcluded, isDormant bool
	hasAnswered           bool
	// unansweredAt is the time of the first dial since the list last had a live session, or zero. See recordAnswer.
	unansweredAt time.Time
}

// SetAddresses must precede the first Step. clusters are those of New. Unless isDirect, the client uses gateways.
func (r *Router) SetAddresses(clusters []kv.ClusterTopology, gateways []string, isDirect bool) {
	for index := range clusters {
		c, configured := &r.clusters[index], &clusters[index]
		c.endpoints = newEndpointSet(configured.ListAddresses(), c.order)
		c.protocol, c.configuredName = configured.Protocol, configured.Name
	}
	r.gateways.isDisabled, r.gateways.isInUse = isDirect, len(gateways) > 0
	r.gateways.endpoints = newEndpointSet(gateways, r.random.Perm(len(gateways)))
	r.gateways.updateOrder()
}

// GetTopologyCursor returns the kv.Hello.Topology of a new session.
func (r *Router) GetTopologyCursor() kv.TopologyCursor {
	if r.topology == nil || r.IsForeignTopology(r.topology) {
		return kv.TopologyCursor{NextVersion: 1}
	}
	return kv.TopologyCursor{NextVersion: r.topology.Version + 1}
}

// IsForeignTopology reports whether topology is that of another keyspace than the client's.
func (r *Router) IsForeignTopology(topology *kv.Topology) bool {
	return r.keyspace != 0 && topology.Keyspace != 0 && topology.Keyspace != r.keyspace
}

// HandleTopology adopts topology if it is the newest seen. It keeps the pointer.
func (r *Router) HandleTopology(now time.Time, topology *kv.Topology) {
	// A version of 0 comes from a gateway's plan, and replaces only another such.
	nextVersion := r.GetTopologyCursor().NextVersion
	if r.IsForeignTopology(topology) || nextVersion > 1 && topology.Version < nextVersion {
		return
	}
	r.now, r.topology = now, topology
	r.listGateways(topology)
}

// GetConfiguredIndex returns the index of the configured cluster that s is on, or -1.
func (r *Router) GetConfiguredIndex(s *Session) int {
	if r.clusters[s.Cluster].isConfigured {
		return s.Cluster
	}
	return slices.IndexFunc(r.clusters, func(c cluster) bool { return c.isConfigured && c.name == s.Notice.Cluster })
}

// IsInUse reports whether the client may dial the cluster at index.
func (r *Router) IsInUse(index int) bool {
	return index < len(r.clusters) && !r.clusters[index].isExcluded
}

// followTopology updates each listing. A gateway carries sessions only to the nodes of its own topology.
func (r *Router) followTopology() {
	topology := r.topology
	if g := &r.gateways; g.isInUse && g.current != nil {
		topology = g.current.state.Topology
	}
	if topology == nil {
		return
	}
	if topology != r.appliedTopology {
		r.appliedTopology = topology
		r.listClusters(topology)
	}
	for _, s := range r.sessions {
		if s.open && !s.unresponsive {
			r.recordAnswer(s)
		}
	}
	for index := range r.clusters {
		c := &r.clusters[index]
		c.isExcluded = r.shouldExclude(c)
		c.isDormant = c.isExcluded || !c.isListed && !r.mayBeLinked(c)
	}
}

// recordAnswer ends the timeout of the list of s, unless s names the assigned cluster and does not serve.
// That list may be no alias, but an earlier target with the same name whose nodes still run.
func (r *Router) recordAnswer(s *Session) {
	c := &r.clusters[s.Cluster]
	c.hasAnswered = true
	if s.Notice.Serving || s.Notice.Cluster != r.assignment.Cluster {
		c.unansweredAt = time.Time{}
	} else if c.unansweredAt.IsZero() {
		c.unansweredAt = r.now
	}
}

func (r *Router) listClusters(topology *kv.Topology) {
	for index := range r.clusters {
		r.clusters[index].isListed = false
	}
	var unmatched []*kv.ClusterTopology
	for index := range topology.Clusters {
		listed := &topology.Clusters[index]
		if found := r.findListing(listed); found >= 0 {
			r.listCluster(found, listed)
		} else if len(listed.Nodes) > 0 {
			unmatched = append(unmatched, listed)
		}
	}
	for _, listed := range unmatched {
		if index := r.allocateListing(); index >= 0 {
			r.clusters[index].protocol = listed.Protocol
			r.listCluster(index, listed)
		}
	}
	if len(unmatched) > 0 {
		for index := range r.clusters {
			// An alias of the new cluster may have been dialed before that existed.
			r.clusters[index].unansweredAt = time.Time{}
		}
	}
}

// findListing returns the index of the list that follows listed, or -1.
func (r *Router) findListing(listed *kv.ClusterTopology) int {
	return slices.IndexFunc(r.clusters, func(c cluster) bool {
		if c.isListed || len(listed.Nodes) == 0 || !c.canBe(listed.Name, listed.Protocol) {
			return false
		}
		return c.listedName == listed.Name || c.isConfigured &&
			slices.ContainsFunc(listed.Nodes, func(node kv.Server) bool {
				return c.endpoints.containsAddress(node.Address)
			})
	})
}

func (l *listing) canBe(name kv.ClusterName, protocol string) bool {
	return l.protocol == protocol && cmp.Or(l.configuredName, name) == name
}

// allocateListing returns the index of an empty list, or -1. At the limit it reuses that of the earliest epoch.
func (r *Router) allocateListing() int {
	if len(r.clusters) < MaxClusterCount {
		r.clusters = append(r.clusters, cluster{})
		return len(r.clusters) - 1
	}
	reused := -1
	for index := range r.clusters {
		c := &r.clusters[index]
		if !c.isConfigured && !c.isListed && !r.hasSession(index) &&
			(reused < 0 || c.epoch < r.clusters[reused].epoch) {
			reused = index
		}
	}
	if reused >= 0 {
		r.clusters[reused] = cluster{}
	}
	return reused
}

func (r *Router) hasSession(index int) bool {
	return slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.Cluster == index })
}

func (r *Router) listCluster(index int, listed *kv.ClusterTopology) {
	c := &r.clusters[index]
	if c.listedName != listed.Name {
		c.name = listed.Name
	}
	c.isListed, c.listedName = true, listed.Name
	c.endpoints.setListed(listed.ListAddresses(), r.random)
	isViaGateway := r.gateways.isInUse
	c.order = c.endpoints.appendIDs(c.order[:0], func(e endpoint) bool {
		return e.isListed || e.isCurrent() && !isViaGateway
	})
	c.next %= len(c.order)
}

func (r *Router) shouldExclude(c *cluster) bool {
	switch {
	case !c.isListed:
		return r.gateways.isInUse || !c.isConfigured
	case r.gateways.isInUse || c.isConfigured:
		return false
	}
	for index := range r.clusters {
		if r.isLiveAlias(&r.clusters[index], c) {
			return true
		}
	}
	return false
}

// isLiveAlias reports whether alias may be the configured addresses of the discovered cluster, and has not timed out.
func (r *Router) isLiveAlias(alias, discovered *cluster) bool {
	if !alias.isConfigured || alias.isListed || !alias.canBe(discovered.listedName, discovered.protocol) {
		return false
	}
	timeout := aliasTimeout
	if alias.name == "" && !discovered.hasAnswered {
		timeout = possibleAliasTimeout
	} else if alias.name != discovered.listedName {
		return false
	}
	return alias.unansweredAt.IsZero() || !r.hasPassed(alias.unansweredAt.Add(timeout))
}

// mayBeLinked reports whether c, which is not listed, may be one of the two clusters of a migration.
func (r *Router) mayBeLinked(c *cluster) bool {
	listed := r.appliedTopology.Clusters
	// A Notice may announce a migration before the topology does.
	return len(listed) < 2 || slices.ContainsFunc(listed, func(linked kv.ClusterTopology) bool {
		return c.name == linked.Name || c.name == "" && !r.hasClusterAnswered(linked.Name)
	})
}

func (r *Router) hasClusterAnswered(name kv.ClusterName) bool {
	for index := range r.clusters {
		if r.clusters[index].hasAnswered && r.clusters[index].name == name {
			return true
		}
	}
	return false
}

// findClusterByName returns the index of the list to dial for the cluster called name, or anyCluster.
func (r *Router) findClusterByName(name kv.ClusterName) int {
	found, unnamed, unnamedCount := anyCluster, anyCluster, 0
	for index := range r.clusters {
		switch c := &r.clusters[index]; {
		case c.isExcluded:
		case c.name == name && (found == anyCluster || c.isListed):
			found = index
		case c.name == "":
			unnamed, unnamedCount = index, unnamedCount+1
		}
	}
	if found == anyCluster && unnamedCount == 1 {
		return unnamed
	}
	return found
}

func (c *cluster) getTarget(endpoint int) Target {
	target := Target{Address: c.endpoints.getAddress(endpoint), Protocol: c.protocol, Name: c.listedName}
	if c.isConfigured {
		target.Name = c.configuredName
	}
	return target
}
