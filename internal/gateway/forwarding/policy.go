package forwarding

import (
	"cmp"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/kv"
)

// policy decides which side serves a client. Either side gives correct answers, so it affects only availability.
type policy struct {
	cluster kv.ClusterName
	// routes is the result of selectRoutes.
	routes    replication.Routes
	rules     *etcdconn.Rules
	isRetired bool

	isLocalServing, isGatewayServing bool
	// hasBypass means that the node has stopped serving, and that a gateway has since answered a read.
	hasBypass bool
}

// isRetired reports whether site, the newest state that a gateway knows, has dropped the cluster whose state is own.
// A later epoch of its own, as after a takeover, overrides that.
func isRetired(cluster kv.ClusterName, instance replication.InstanceID, own, site *replication.Control) bool {
	return site != nil && site.Excludes(cluster, instance) && site.Configuration.Epoch > own.Configuration.Epoch
}

// selectRoutes returns the newer routes of own and of site, which may be nil. A cluster that is being seeded has none.
func selectRoutes(own, site *replication.Control) replication.Routes {
	if site != nil && (!own.IsUsable() || site.Configuration.Epoch > own.Configuration.Epoch) {
		return site.Routes
	}
	return own.Routes
}

func (p *policy) isOtherCluster(name kv.ClusterName) bool { return name != "" && name != p.cluster }

func (p *policy) isStockRequest(request *kv.Request) bool {
	return request.GroupEpoch == 0 &&
		(request.Group == "" || p.rules != nil && kv.HasEtcdGroup(p.rules.Groups, request.Group))
}

// forwardsRequest keeps requests local before a retire: a standby relays them itself, and completes them after a
// rollback.
func (p *policy) forwardsRequest(request *kv.Request) bool {
	return p.isRetired || p.hasBypass && p.isStockRequest(request) &&
		p.isOtherCluster(p.routes.Get(kv.GatewayGroup).Home)
}

// forwardsSession moves the watches of stock clients with their group, at the pace of that move.
// While neither side is serving, a session stays where it is.
func (p *policy) forwardsSession(hello *kv.Hello, isForwarded bool) bool {
	switch {
	case p.isRetired:
		return true
	case !hello.Unmanaged ||
		!p.isOtherCluster(p.routes.Get(cmp.Or(hello.Group, kv.GatewayGroup)).GetAssignment(hello.Client).Cluster):
		return false
	}
	return p.isGatewayServing || isForwarded && !p.isLocalServing
}
