package orchestrator

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
)

// fenceFormerClusters observes the core.SiteState.FormerClusters of the site called name. It returns when they change
// or ctx ends.
func (s *server) fenceFormerClusters(ctx context.Context, name string) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	observed := s.log.getSnapshot().Sites[name].FormerClusters
	for _, former := range observed {
		site := plan.Site{Name: name, Source: former.Cluster}
		observer := NewObserver(site,
			certs.NewSiteDialer(s.config.Credentials, s.newFormerClusterDialer(former.Cluster), site))
		observer.SetPollInterval(core.ReplicaPollInterval)
		group.Go(func() { observer.Run(ctx) })
		group.Go(func() {
			wakeup.RunEvery(ctx, tickInterval, func() { s.fenceFormerCluster(ctx, name, former, observer) })
		})
	}
	for current := s.log.getSnapshot(); slices.EqualFunc(observed, current.Sites[name].FormerClusters,
		core.FormerCluster.Equal); current = s.log.getSnapshot() {
		select {
		case <-ctx.Done():
			return
		case <-current.replaced:
		}
	}
}

// newFormerClusterDialer returns ControlDial, except for an address at which a site's driver currently observes another
// cluster. With TLS, that cluster would log each attempt as a refused connection.
func (s *server) newFormerClusterDialer(former plan.Cluster) network.DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		for name := range s.log.getSnapshot().Sites {
			if driver, found := s.getDriver(name); found &&
				driver.observer.GetObservation().HasOtherClusterAt(address, former.Name) {
				return nil, fmt.Errorf("%s now serves site %s, not cluster %s", address, name, former.Name)
			}
		}
		return s.config.ControlDial(ctx, address)
	}
}

// fenceFormerCluster makes one attempt, if former needs a fence. Like any fence it needs a current log; see
// needsCurrentRecord.
func (s *server) fenceFormerCluster(ctx context.Context, name string, former core.FormerCluster, observer *Observer) {
	views := observer.GetObservation()[core.RoleSource]
	fence := s.log.getSnapshot().FindFormerClusterFence(former, views)
	if fence == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, executeTimeout)
	defer cancel()
	if !s.confirmLeadership(ctx) || s.log.getSnapshot().FindFormerClusterFence(former, views) == nil {
		return
	}
	_, err := observer.GetCluster(core.RoleSource).Execute(ctx, fence)
	s.config.Logger.Warn("sent a fence to a former cluster", "site", name, "cluster", former.Cluster.Name, "epoch",
		fence.Fence.Configuration.Epoch, "error", err)
	wakeup.Sleep(ctx, core.ReplicaPollInterval) // Until the next poll the statuses do not show the fence.
}
