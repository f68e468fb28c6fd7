package orchestrator

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	tickInterval = 20 * time.Millisecond
	// executeTimeout bounds the commands in flight, since the machine limits their rate.
	executeTimeout = 2 * time.Second
)

// siteDriver runs one site's core.Machine during one term of leadership.
type siteDriver struct {
	server   *server
	site     plan.Site
	machine  *core.Machine
	observer *Observer
	results  chan core.Result
	progress atomic.Pointer[core.Progress]
	// confirmLeadership reports whether a quorum still follows this replica.
	confirmLeadership func(context.Context) bool
	// group owns the observer and the commands in flight.
	group sync.WaitGroup
	// cancelScan ends the previous scan of each cluster, which a new one supersedes.
	cancelScan [2]context.CancelFunc
}

func newSiteDriver(server *server, site plan.Site, term core.Term) *siteDriver {
	d := &siteDriver{
		server: server, site: site, machine: core.NewMachine(site.Name, term),
		confirmLeadership: server.confirmLeadership,
		observer: NewObserver(site,
			certs.NewSiteDialer(server.config.Credentials, server.config.ControlDial, site)),
		results:    make(chan core.Result),
		cancelScan: [2]context.CancelFunc{func() {}, func() {}},
	}
	d.progress.Store(&core.Progress{})
	return d
}

// run returns when ctx ends or a new plan changes the site's clusters or gateways.
func (d *siteDriver) run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer d.group.Wait()
	defer cancel()
	d.group.Go(func() { d.observer.Run(ctx) })
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	var results []core.Result
	for {
		current := d.server.log.getSnapshot()
		if planned := current.Sites[d.site.Name].Site; !planned.HasSameClusters(d.site) ||
			!slices.Equal(planned.ListGateways(), d.site.ListGateways()) {
			return
		}
		output := d.machine.Tick(core.Input{
			Now: time.Now(), ClockOffset: time.Until(d.server.node.GetMedianTime()),
			State: current.State, Observation: d.observer.GetObservation(), Results: results,
		})
		results = nil
		if output.Progress.Message != "" {
			d.progress.Store(&output.Progress)
		}
		if output.Decision != nil {
			origin := core.Origin{Time: time.Now().UTC(), Identity: certs.Orchestrator.String()}
			d.server.proposeEntry(ctx, logEntry{Entry: core.Entry{Origin: origin, Decision: output.Decision}})
		}
		if output.Watermark != nil {
			d.server.proposeEntry(ctx, logEntry{Entry: core.Entry{Watermark: output.Watermark}})
		}
		for _, command := range output.Commands {
			d.startCommand(ctx, command, current.Sites[d.site.Name].Version)
		}
		select {
		case <-ctx.Done():
			return
		case result := <-d.results:
			results = append(results, result)
		case <-current.siteReplaced[d.site.Name]:
		case <-ticker.C:
		}
	}
}

func (d *siteDriver) startCommand(ctx context.Context, command core.Command, version uint64) {
	timeout := executeTimeout
	switch {
	case command.Hook != nil:
		timeout = core.HookTimeout
	case command.Inspect:
		timeout = core.InspectionTimeout
	case command.Execute == nil:
		timeout = core.ScanTimeout
	}
	callContext, cancel := context.WithTimeout(ctx, timeout)
	if command.Scan != nil {
		d.cancelScan[command.Cluster]()
		d.cancelScan[command.Cluster] = cancel
	}
	d.group.Go(func() {
		defer cancel()
		result := d.sendCommand(callContext, command, version)
		select {
		case d.results <- result:
		case <-ctx.Done():
		}
	})
}

// isCurrent reports whether a quorum confirms that nothing since version has superseded command.
func (d *siteDriver) isCurrent(ctx context.Context, command *replication.Command, version uint64) bool {
	return d.confirmLeadership(ctx) && d.server.log.getSnapshot().Sites[d.site.Name].IsCommandCurrent(command, version)
}

// needsCurrentRecord reports whether a cluster cannot tell that command follows from a superseded record. A deposed
// leader that wakes from a pause could restart a move that was rolled back, resume a restored former primary, fence
// the present one, or end its registration.
func needsCurrentRecord(command *replication.Command) bool {
	return command != nil && (command.Route != nil || command.Resume != 0 || command.Fence != nil ||
		command.Discard != nil || command.Registration != nil)
}

func (d *siteDriver) sendCommand(ctx context.Context, command core.Command, version uint64) core.Result {
	if command.Hook != nil {
		return core.Result{ID: command.ID, Err: callHook(ctx, command.Hook)}
	}
	name, client, result := getCommandName(command), d.observer.clusters[command.Cluster], core.Result{ID: command.ID}
	if needsCurrentRecord(command.Execute) && !d.isCurrent(ctx, command.Execute, version) {
		result.Err = core.ErrStaleDecision
		return result
	}
	if name == commandFence {
		fault.Reach(PointBeforeFence)
	}
	switch {
	case command.Inspect:
		result.Findings, result.Err = d.observer.Inspect(ctx)
	case command.Scan != nil:
		result.Scan, result.Err = client.GetController(command.NodeIndex).Scan(ctx, command.Scan)
	case command.Execute.ForwardingTopology != nil:
		result.Status, result.Err = client.GetController(command.NodeIndex).Execute(ctx, command.Execute)
	default:
		result.Status, result.Err = client.Execute(ctx, command.Execute)
	}
	if result.Err != nil {
		d.server.config.Logger.Debug("command failed", "site", d.site.Name, "command", name, "error", result.Err)
		return result
	}
	fault.Reach(sentPointPrefix + name)
	if name == commandAdmit && command.Execute.Route.Admitted >= replication.FullAdmission/2 {
		fault.Reach(PointMidMove)
	}
	return result
}
