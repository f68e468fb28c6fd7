package metrics

import (
	"fmt"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/plan"
)

// EtcdGateway is the snapshot of a gateway in front of unmodified etcd clusters.
type EtcdGateway struct {
	Site      plan.Site
	Status    etcd.GatewayStatus
	IsServing bool
}

func (g EtcdGateway) checkReady() error {
	if !g.IsServing {
		return fmt.Errorf("the %s does not answer, or the standby does not confirm its revision",
			g.Status.Epoch.Primary)
	}
	return nil
}

func (g EtcdGateway) writeMetrics(output sampleWriter) {
	site := output.addLabel("site", g.Site.Name)
	site.writeCounter("gateway_failed_requests_total", "Requests that got no answer from etcd.",
		g.Status.FailedRequestCount)
	site.writeGauge("gateway_longest_write_seconds", "Longest recent write, including those that still wait.",
		g.Status.WriteLatency.Seconds())
	for side, planned := range []plan.Cluster{g.Site.Source, g.Site.Target} {
		site.addLabel("cluster", string(planned.Name)).writeGauge("gateway_contact_age_seconds",
			"Time since an etcd member answered a linearizable read.", g.Status.ContactAge[side].Seconds())
	}
}
