package orchestrator

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// newEtcdObserver opens both clusters and the gateways through one adapter, because an etcd member knows nothing about
// the other cluster.
func newEtcdObserver(site plan.Site, dial network.DialFunc) *Observer {
	adapter := etcd.NewAdapter(site, dial)
	observer := newObserverWithOpener(site, func(planned plan.Cluster) Cluster {
		if index := slices.IndexFunc([]plan.Cluster{site.Source, site.Target}, planned.Equal); index >= 0 {
			return etcdCluster{adapter, protocol.Side(index)}
		}
		return etcdGateways{etcdCluster{adapter: adapter}}
	})
	observer.adapter = adapter
	return observer
}

// etcdCluster is one side of an adapter.
type etcdCluster struct {
	adapter *etcd.Adapter
	side    protocol.Side
}

func (c etcdCluster) SetPollInterval(interval time.Duration) { c.adapter.PollInterval = interval }

// Run leaves the shared adapter to etcdGateways.
func (c etcdCluster) Run(context.Context) {}

func (c etcdCluster) GetView() cluster.View { return c.adapter.GetView(c.side) }

func (c etcdCluster) Execute(ctx context.Context, command *replication.Command) (*replication.Status, error) {
	return c.adapter.Execute(ctx, c.side, command)
}

func (c etcdCluster) GetController(nodeIndex int) replication.Controller {
	return etcdMember{c, nodeIndex}
}

type etcdGateways struct{ etcdCluster }

func (g etcdGateways) Run(ctx context.Context) { g.adapter.Run(ctx) }

func (g etcdGateways) GetView() cluster.View { return g.adapter.GetGatewayView() }

type etcdMember struct {
	etcdCluster
	index int
}

func (m etcdMember) GetStatus(context.Context, *replication.StatusRequest) (*replication.Status, error) {
	view := m.GetView().Nodes[m.index]
	if view.Status == nil {
		return nil, errors.Join(errors.New(view.Address+" has not answered"), view.Err)
	}
	return view.Status, view.Err
}

func (m etcdMember) Scan(ctx context.Context, request *replication.ScanRequest) (*replication.ScanResult, error) {
	return m.adapter.Scan(ctx, m.side, m.index, request)
}
