package forwarding

import (
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// policy decides which side serves a client. Either side gives correct answers, so it affects only availability.
type policy struct {
	cluster kv.ClusterName
	// route is that of kv.GatewayGroup, as the node's own cluster has it.
	route     replication.Route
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

func (p *policy) isOtherCluster(name kv.ClusterName) bool { return name != "" && name != p.cluster }

func isStockRequest(request *kv.Request) bool { return request.Group == "" && request.GroupEpoch == 0 }

// forwardsRequest keeps requests local before a retire: a standby relays them itself, and completes them after a rollback.
func (p *policy) forwardsRequest(request *kv.Request) bool {
	return p.isRetired || isStockRequest(request) && p.hasBypass && p.isOtherCluster(p.route.Home)
}

// forwardsSession moves the watches of stock clients with the gateways' group, at the pace of that move.
// While neither side is serving, a session stays where it is.
func (p *policy) forwardsSession(hello *kv.Hello, isForwarded bool) bool {
	switch {
	case p.isRetired:
		return true
	case !hello.Unmanaged || !p.isOtherCluster(p.route.GetAssignment(hello.Client).Cluster):
		return false
	}
	return p.isGatewayServing || isForwarded && !p.isLocalServing
}
