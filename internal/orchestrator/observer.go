package orchestrator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// firstAnswerTimeout is how long WaitForAnswers waits for an unresponsive node. A first answer takes four round trips:
// TCP, TLS, the protocol's handshake and the poll. Over a round trip of more than 500 ms no status stays recent.
const firstAnswerTimeout = 2200 * time.Millisecond

// Cluster is what the orchestrator needs of a cluster of any kind.
type Cluster interface {
	// SetPollInterval replaces the time between two polls of a node. Call it before Run.
	SetPollInterval(interval time.Duration)
	// Run polls until ctx ends.
	Run(ctx context.Context)
	GetView() cluster.View
	// Execute is Controller.Execute on a node that can commit command.
	Execute(ctx context.Context, command *replication.Command) (*replication.Status, error)
	GetController(nodeIndex int) replication.Controller
}

// ClusterOpener returns the Cluster that planned describes. It does not connect yet.
type ClusterOpener func(planned plan.Cluster) Cluster

// Observer polls every node and gateway of a site. It needs no orchestrator.
type Observer struct {
	// clusters is indexed by core.Role.
	clusters [3]Cluster
	// adapter is nil unless the source is unmodified etcd.
	adapter *etcd.Adapter
}

// NewObserver returns an observer of site. It polls while Run runs.
func NewObserver(site plan.Site, dial network.DialFunc) *Observer {
	if site.IsEtcd() {
		return newEtcdObserver(site, dial)
	}
	return newObserverWithOpener(site, func(planned plan.Cluster) Cluster {
		return cluster.New(cluster.Address{Format: planned.Version, Endpoints: planned.Endpoints}, dial)
	})
}

func newObserverWithOpener(site plan.Site, openCluster ClusterOpener) *Observer {
	var o Observer
	gateways := plan.Cluster{Version: codec.V1, Endpoints: site.ListGateways()}
	for role, planned := range []plan.Cluster{
		core.RoleSource: site.Source, core.RoleTarget: site.Target, core.RoleGateway: gateways,
	} {
		o.clusters[role] = openCluster(planned)
	}
	return &o
}

// GetCluster returns the client of the source or the target.
func (o *Observer) GetCluster(role core.Role) Cluster { return o.clusters[role] }

// Inspect checks what the polls do not show. It needs Run, and may take as long as a scan.
func (o *Observer) Inspect(ctx context.Context) ([]replication.Finding, error) {
	if o.adapter == nil {
		return nil, nil
	}
	return o.adapter.Inspect(ctx)
}

// SetPollInterval replaces the time between two polls of a node. Call it before Run.
func (o *Observer) SetPollInterval(interval time.Duration) {
	for _, client := range o.clusters {
		client.SetPollInterval(interval)
	}
}

// Run polls until ctx ends.
func (o *Observer) Run(ctx context.Context) {
	var group sync.WaitGroup
	for _, client := range o.clusters {
		group.Go(func() { client.Run(ctx) })
	}
	group.Wait()
}

// GetObservation returns the latest answer of every node.
func (o *Observer) GetObservation() core.Observation {
	var observation core.Observation
	for role, client := range o.clusters {
		for _, node := range client.GetView().Nodes {
			observation[role] = append(observation[role], core.NodeView(node))
		}
	}
	return observation
}

// WaitForAnswers returns once every node has answered, refused the connection or stayed unresponsive for
// firstAnswerTimeout, or ctx has ended.
func (o *Observer) WaitForAnswers(ctx context.Context) {
	for role := range o.clusters {
		for index := range o.GetObservation()[role] {
			for ctx.Err() == nil && isAwaited(o.GetObservation()[role][index]) {
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
	// Until then a status cannot tell whether a standby that has stopped following is quarantined.
	isScanning := func(node core.NodeView) bool { return node.Status != nil && node.Status.Adapter.Strays.IsIncomplete }
	for start := time.Now(); ctx.Err() == nil &&
		time.Since(start) < firstAnswerTimeout; time.Sleep(10 * time.Millisecond) {
		observation := o.GetObservation()
		if !slices.ContainsFunc(slices.Concat(observation[core.RoleSource], observation[core.RoleTarget]), isScanning) {
			return
		}
	}
}

// isAwaited does not trust a poll's error alone, because a poll gives up on a connection attempt that may still
// succeed.
func isAwaited(node core.NodeView) bool {
	hasFailed := node.Err != nil && errors.As(node.DialErr, new(syscall.Errno))
	return node.Status == nil && !hasFailed && node.Age < firstAnswerTimeout
}
