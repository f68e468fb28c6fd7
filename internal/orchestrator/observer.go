package orchestrator

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
)

// firstAnswerTimeout is how long WaitForAnswers waits for a silent node. A first answer takes four round trips:
// TCP, TLS, the protocol's handshake and the poll. Over a round trip of more than 500 ms no status stays fresh.
const firstAnswerTimeout = 2200 * time.Millisecond

// Observer polls every node and gateway of a site. It needs no orchestrator.
type Observer struct {
	// clusters is indexed by core.Role.
	clusters [3]*cluster.Client
}

// NewObserver returns an observer of site. It polls while Run runs.
func NewObserver(site plan.Site, dial network.DialFunc) *Observer {
	var o Observer
	gateways := plan.Cluster{Version: codec.V1, Endpoints: site.ListGateways()}
	for role, planned := range []plan.Cluster{core.RoleSource: site.Source, core.RoleTarget: site.Target, core.RoleGateway: gateways} {
		o.clusters[role] = cluster.New(cluster.Address{Format: planned.Version, Endpoints: planned.Endpoints}, dial)
	}
	return &o
}

// GetCluster returns the client of the source or the target.
func (o *Observer) GetCluster(role core.Role) *cluster.Client { return o.clusters[role] }

// SetPollInterval replaces the time between two polls of a node. Call it before Run.
func (o *Observer) SetPollInterval(interval time.Duration) {
	for _, client := range o.clusters {
		client.PollInterval = interval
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

// WaitForAnswers returns once every node has answered, refused the connection or stayed silent for firstAnswerTimeout, or ctx has ended.
func (o *Observer) WaitForAnswers(ctx context.Context) {
	for role := range o.clusters {
		for index := range o.GetObservation()[role] {
			for ctx.Err() == nil && isAwaited(o.GetObservation()[role][index]) {
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
}

// isAwaited does not trust a poll's error alone, because a poll gives up on a connection attempt that may still succeed.
func isAwaited(node core.NodeView) bool {
	hasFailed := node.Err != nil && errors.As(node.DialErr, new(syscall.Errno))
	return node.Status == nil && !hasFailed && node.Age < firstAnswerTimeout
}
