package testbed

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
)

const (
	readyTimeout = 60 * time.Second
	pollInterval = 20 * time.Millisecond
)

// Monitor follows the status of the clusters of a plan, local or not.
type Monitor struct {
	Orchestrator *orchestrator.Client
	// Sites is parallel to the plan's sites.
	Sites []SiteMonitor

	plan    *plan.Plan
	cancel  context.CancelFunc
	pollers sync.WaitGroup
}

// SiteMonitor holds the clients of one site's clusters and gateways. They are nil for etcd clusters.
type SiteMonitor struct {
	Source, Target, Gateways *cluster.Client
	pollers                  map[Role]poller
}

type poller interface{ GetView() cluster.View }

// GetView returns the latest statuses of RoleSource, RoleTarget or RoleGateway, whatever the site's version.
func (s SiteMonitor) GetView(role Role) cluster.View { return s.pollers[role].GetView() }

// StartMonitor polls every node of migration until Close. credentials are an operator's, or nil for plaintext.
func StartMonitor(migration *plan.Plan, credentials *security.Credentials) *Monitor {
	dial := certs.NewDialer(credentials, network.DialTCP, migration)
	ctx, cancel := context.WithCancel(context.Background())
	m := &Monitor{Orchestrator: orchestrator.NewClient(migration, dial), plan: migration, cancel: cancel}
	startClient := func(description plan.Cluster) *cluster.Client {
		client := cluster.New(cluster.Address{Format: description.Version, Endpoints: description.Endpoints}, dial)
		m.pollers.Go(func() { client.Run(ctx) })
		return client
	}
	for _, site := range migration.Sites {
		var s SiteMonitor
		if site.IsEtcd() {
			observer := orchestrator.NewObserver(site, dial)
			m.pollers.Go(func() { observer.Run(ctx) })
			s.pollers = map[Role]poller{
				RoleSource: observer.GetCluster(core.RoleSource), RoleTarget: observer.GetCluster(core.RoleTarget),
				RoleGateway: observer.GetCluster(core.RoleGateway),
			}
		} else {
			s.Source, s.Target = startClient(site.Source), startClient(site.Target)
			s.Gateways = startClient(plan.Cluster{Version: codec.V1, Endpoints: site.ListGateways()})
			s.pollers = map[Role]poller{RoleSource: s.Source, RoleTarget: s.Target, RoleGateway: s.Gateways}
		}
		m.Sites = append(m.Sites, s)
	}
	return m
}

// Close stops the polling.
func (m *Monitor) Close() {
	m.cancel()
	m.pollers.Wait()
	m.Orchestrator.Close()
}

// WaitUntilReady waits until every node has joined a cluster that has a leader,
// every bridge listens and the orchestrator has a leader.
func (m *Monitor) WaitUntilReady(ctx context.Context) error {
	return waitUntilReady(ctx, func(ctx context.Context) error {
		if err := m.checkSources(ctx); err != nil {
			return err
		}
		return m.CheckTargets(ctx, ExpectAll)
	})
}

// WaitForSources is WaitUntilReady for the source nodes and the dedicated gateways alone.
func (m *Monitor) WaitForSources(ctx context.Context) error {
	return waitUntilReady(ctx, m.checkSources)
}

func waitUntilReady(ctx context.Context, check func(context.Context) error) error {
	if err := WaitUntil(ctx, readyTimeout, check); err != nil {
		return fmt.Errorf("the topology is not ready: %w", err)
	}
	return nil
}

func (m *Monitor) checkSources(context.Context) error {
	for index, site := range m.Sites {
		for _, node := range site.GetView(RoleSource).Nodes {
			if err := checkNode(node); err != nil {
				return err
			}
		}
		for _, gateway := range site.GetView(RoleGateway).Nodes[:len(m.plan.Sites[index].Gateways)] {
			if gateway.Status == nil || gateway.Err != nil {
				return errors.Join(fmt.Errorf("gateway %s does not answer", gateway.Address), gateway.Err)
			}
		}
	}
	return nil
}

// ExpectAll makes CheckTargets check every process.
func ExpectAll(int, Role, int) bool { return true }

// CheckTargets returns nil if the orchestrator and each target have a leader, and each target node
// and bridge answers for which isExpected is true. index is its position in the plan's list.
func (m *Monitor) CheckTargets(ctx context.Context, isExpected func(siteIndex int, role Role, index int) bool) error {
	for siteIndex, site := range m.plan.Sites {
		if site.IsEtcd() {
			continue // Its target starts in the seed, and its bridges do not listen.
		}
		view := m.Sites[siteIndex].Target.GetView()
		for index, node := range view.Nodes {
			if err := checkNode(node); err != nil && isExpected(siteIndex, RoleTarget, index) {
				return err
			}
		}
		if _, found := view.GetLeader(); !found {
			return fmt.Errorf("%s of %s has no leader", site.Target.Name, site.Name)
		}
		for index, bridge := range site.Bridges {
			if !isExpected(siteIndex, RoleBridge, index) {
				continue
			}
			connection, err := network.DialTCP(ctx, bridge.SourceRelay)
			if err != nil {
				return fmt.Errorf("%s of %s: %w", bridge.Name, site.Name, err)
			}
			connection.Close()
		}
	}
	_, _, err := m.Orchestrator.FindLeader(ctx)
	return err
}

func checkNode(node cluster.NodeView) error {
	if node.Err != nil {
		return fmt.Errorf("node %s: %w", node.Address, node.Err)
	}
	if node.Status == nil || node.Status.Leader == "" || node.Status.Recovering {
		return fmt.Errorf("node %s has not joined a cluster with a leader", node.Address)
	}
	return nil
}

// WaitUntil calls check until it returns nil. After timeout it returns check's
// last error, and if ctx ends, the cause.
func WaitUntil(ctx context.Context, timeout time.Duration, check func(context.Context) error) error {
	attemptCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := check(attemptCtx)
		if err == nil {
			return nil
		}
		select {
		case <-time.After(pollInterval):
		case <-attemptCtx.Done():
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return fmt.Errorf("after %v: %w", timeout, err)
		}
	}
}
