// Package bridge connects the two clusters of a site: it seeds the standby, mirrors
// changes in whichever direction they flow, and relays requests.
//
// A bridge keeps no state and takes no orders. It acts on the clusters' status, and
// the clusters check everything that it sends, so any number can run at once.
package bridge

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/replication"
)

// idleInterval is how often a task with nothing to do looks at the clusters' status.
const idleInterval = 25 * time.Millisecond

// The fault points of a bridge; see package fault.
const (
	// PointEpochChangeRead is reached with an epoch change in hand that the standby lacks.
	PointEpochChangeRead = "bridge.epoch_change_read"
	// PointEpochChangeApplied follows its application, before the acknowledgement.
	PointEpochChangeApplied = "bridge.epoch_change_applied"
	// PointSeedChunkCopied follows each chunk of a seed.
	PointSeedChunkCopied = "bridge.seed_chunk_copied"
)

// Config describes one bridge. Each cluster's relay listener serves the other's Client.
type Config struct {
	Name string
	// PlannedNames lists the site's bridges, in the order in which they take the nodes of a seed.
	PlannedNames   []string
	Source, Target *cluster.Client
	Logger         *slog.Logger
	// ObserveForwardLag and ObserveReverseLag get each batch mirrored to the target and to the source.
	ObserveForwardLag, ObserveReverseLag LagObserver
}

// LagObserver gets the time from reading a batch of changeCount changes until the standby acknowledged it.
type LagObserver func(changeCount int, lag time.Duration)

// direction is the flow of data from one cluster to the other.
type direction struct {
	name         string
	plannedNames []string
	from, to     *cluster.Client
	logger       *slog.Logger
	observeLag   LagObserver
}

// Run seeds and mirrors until ctx ends.
func Run(ctx context.Context, config Config) {
	config.Source.OtherCluster, config.Target.OtherCluster = config.Target, config.Source
	var group sync.WaitGroup
	for _, d := range []*direction{
		{config.Name, config.PlannedNames, config.Source, config.Target,
			config.Logger.With("direction", "source to target"), config.ObserveForwardLag},
		{config.Name, config.PlannedNames, config.Target, config.Source,
			config.Logger.With("direction", "target to source"), config.ObserveReverseLag},
	} {
		group.Go(func() { d.from.Run(ctx) })
		group.Go(func() { d.repeatTask(ctx, "mirror", d.mirrorChanges) })
		group.Go(func() { d.repeatTask(ctx, "seed", d.advanceSeed) })
		group.Go(func() { d.fenceOutdatedPrimaries(ctx) })
	}
	group.Wait()
}

// repeatTask runs task whenever both clusters have a leader, and logs each new error once.
func (d *direction) repeatTask(
	ctx context.Context, name string, task func(ctx context.Context, from, to *replication.Status) error,
) {
	loggedError := ""
	for wakeup.Sleep(ctx, idleInterval) {
		from, fromFound := d.from.GetView().GetLatest()
		to, toFound := d.to.GetView().GetLatest()
		if !fromFound || !toFound {
			continue
		}
		if err := task(ctx, from, to); err != nil && ctx.Err() == nil && err.Error() != loggedError {
			loggedError = err.Error()
			d.logger.Warn(name+" interrupted", "error", err)
		}
	}
}

// fenceOutdatedPrimaries stops a primary of an earlier epoch, such as one that was restored from before the migration.
// No orchestrator may be left to do so.
func (d *direction) fenceOutdatedPrimaries(ctx context.Context) {
	for wakeup.Sleep(ctx, idleInterval) {
		if fence := findFence(d.from.GetView(), d.to.GetView()); fence != nil {
			// The next round repeats a command that failed.
			err := d.execute(ctx, fence)
			d.logger.Debug("sent a fence", "epoch", fence.Fence.Configuration.Epoch, "error", err)
		}
	}
}

// findFence returns the fence for to, or nil. Any node of from can give the proof. An old status may predate a restore
// of the whole site, so it counts only while from is unresponsive, and only against a primary that would resume
// unaided.
func findFence(from, to cluster.View) *replication.Command {
	isUnresponsive := isClusterUnresponsive(from)
	for _, status := range to.GetRecent() {
		acceptsOldStatus := isUnresponsive && status.Control.Configuration.Mode == replication.ModeStandalone
		for _, witness := range from.Nodes {
			if witness.Status == nil || !witness.IsRecent() && !acceptsOldStatus || status.Recovering ||
				status.Leader == "" {
				continue
			}
			if fence := replication.GetFence(witness.Status, status); fence != nil {
				return fence
			}
		}
	}
	return nil
}

// isClusterUnresponsive reports whether no node of view answers, other than a minority that has lost its disks and so
// knows no epoch.
func isClusterUnresponsive(view cluster.View) bool {
	recent := view.GetRecent()
	for _, status := range recent {
		runningCount := max(len(recent), len(status.ConnectedPeers)+1)
		if !status.Recovering || status.Control.Phase != replication.PhaseEmpty || runningCount > len(view.Nodes)/2 {
			return false
		}
	}
	return true
}

// getExtraPageCount sizes a call so that a link of any latency carries one page per pageInterval.
func (d *direction) getExtraPageCount(pageInterval time.Duration) uint8 {
	roundTrip := max(d.from.GetRoundTrip(), d.to.GetRoundTrip())
	return uint8(min(roundTrip/pageInterval, replication.MaxExtraPageCount))
}
