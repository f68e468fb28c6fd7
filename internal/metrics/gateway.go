package metrics

import (
	"errors"
	"time"

	"github.com/zorvanne/cutover/internal/gateway/proxy"
	"github.com/zorvanne/cutover/internal/replication"
)

// Gateway is the Snapshot of a dedicated gateway.
type Gateway struct {
	Site   string
	Status *replication.Status
	Proxy  proxy.Status
}

func (g Gateway) checkReady() error {
	if !g.Status.Serving || g.Proxy.IsCutOff {
		return errors.New("it reaches no serving node")
	}
	return nil
}

func (g Gateway) writeMetrics(output sampleWriter) {
	w := output.addLabel("site", g.Site)
	w.writeGauge("gateway_library_clients", "Connections of library clients.", float64(g.Proxy.ClientCount))
	w.writeGauge("gateway_standby_connections", "Unused connections of the library clients of other gateways.",
		float64(g.Proxy.StandbyCount))
	w.writeCounter("gateway_requests_total", "Requests of library clients, without renewals.", g.Proxy.RequestCount)
	w.writeCounter("gateway_renewals_total", "Renewals of library clients.", g.Proxy.RenewalCount)
	w.writeCounter("gateway_updates_total", "Updates sent to library clients.", g.Proxy.UpdateCount)
	w.writeCounter("gateway_refused_sessions_total", "Sessions that the gateway did not open.",
		g.Proxy.RefusedSessionCount)
	w.writeGauge("gateway_slowness_seconds", "Recent delay from this gateway's own CPU and network.",
		g.Proxy.Slowness.Seconds())
	w.writeCounter("gateway_move_requests_total",
		"Library clients that were asked to use another gateway, because this one was slow.", g.Proxy.MoveRequestCount)
	w.writeCounter("gateway_lost_nodes_total", "Connections to nodes that have failed.", g.Proxy.LostNodeCount)
	load := replication.GroupClients{ShedCount: g.Proxy.ShedCount}
	for _, group := range g.Status.Groups {
		load.ShedCount, load.QueueDelay = load.ShedCount+group.ShedCount, max(load.QueueDelay, group.QueueDelay)
	}
	for _, node := range g.Proxy.Nodes {
		load.QueueDelay = max(load.QueueDelay, node.QueueDelay)
		link := w.addLabel("cluster", string(node.Cluster)).addLabel("address", node.Address)
		link.writeFlag("gateway_reaches_node", "Whether the node can get sessions through this gateway.",
			node.Problem == "")
		link.writeGauge("gateway_node_sessions", "Sessions that the gateway carries to the node.",
			float64(node.SessionCount))
		link.writeGauge("gateway_waiting_requests", "Requests for the node that wait in the gateway.",
			float64(node.WaitingCount))
	}
	writeGatewayLoad(w, load.ShedCount, load.QueueDelay)
}

func writeGatewayLoad(site sampleWriter, shedCount int64, queueDelay time.Duration) {
	site.writeCounter("gateway_shed_requests_total",
		"Requests that the gateway refused unsent, because of an overload.", shedCount)
	site.writeGauge("gateway_queue_delay_seconds", "Longest recent wait of a request for admission.",
		queueDelay.Seconds())
}
