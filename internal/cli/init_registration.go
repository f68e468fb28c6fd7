package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
)

// registerSite gives the orchestrator the plan of a site with a new keyspace, and waits until the source has stored
// its registration.
func registerSite(ctx context.Context, migration *plan.Plan, site plan.Site, dial network.DialFunc) error {
	observers, stop := startObservers(ctx, []plan.Site{site}, dial)
	defer stop()
	client := orchestrator.NewClient(migration, dial)
	defer client.Close()
	if _, err := client.GetStatus(ctx); err != nil {
		return err
	}
	if _, err := client.RunStep(ctx, site.Name, core.Step{Action: core.ActionResume}, nil); err != nil {
		return err
	}
	for wakeup.Sleep(ctx, initPollInterval) {
		status, found := observers[0].GetCluster(core.RoleSource).GetView().GetLatest()
		switch {
		case !found:
		case status.Control.IsRegistered():
			return nil
		case status.BuildVersion < version.Version5:
			return fmt.Errorf("node %s has feature version %d, expected at least %d", status.Node,
				status.BuildVersion, version.Version5)
		case len(observers[0].GetCluster(core.RoleTarget).GetView().GetRecent()) == 0:
			return fmt.Errorf("cluster %s does not answer", site.Target.Name)
		}
	}
	return fmt.Errorf("the source has not stored the registration within --timeout: %w", ctx.Err())
}

// deregistrationTimeout bounds the wait for a source's nodes to show what a cancel has committed.
const deregistrationTimeout = 3 * time.Second

// checkRegistrationsEnded fails if the leader of a cancelled source still shows its registration. An orchestrator of
// v0.3.0 completes a cancel without ending it.
func checkRegistrationsEnded(ctx context.Context, sites []plan.Site, dial network.DialFunc) error {
	ctx, cancel := context.WithTimeout(ctx, deregistrationTimeout)
	defer cancel()
	sites = slices.DeleteFunc(slices.Clone(sites), plan.Site.IsEtcd)
	observers, stop := startObservers(ctx, sites, dial)
	defer stop()
	isRegistered := func(observer *orchestrator.Observer) bool {
		status, found := observer.GetCluster(core.RoleSource).GetView().GetLatest()
		return found && status.IsLeader && status.Control.IsRegistered()
	}
	for {
		index := slices.IndexFunc(observers, isRegistered)
		if index < 0 {
			return nil
		}
		if !wakeup.Sleep(ctx, initPollInterval) {
			return fmt.Errorf("site %s: cluster %s still needs the orchestrator after a restart; next: upgrade the "+
				"orchestrator, and repeat cutover cancel", sites[index].Name, sites[index].Source.Name)
		}
	}
}
