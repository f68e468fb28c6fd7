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

// Run seeds and mirrors until ctx ends. The caller keeps both clients polling.
func Run(ctx context.Context, config Config) {
	var group sync.WaitGroup
	for _, d := range []*direction{
		{config.Name, config.PlannedNames, config.Source, config.Target,
			config.Logger.With("direction", "source to target"), config.ObserveForwardLag},
		{config.Name, config.PlannedNames, config.Target, config.Source,
			config.Logger.With("direction", "target to source"), config.ObserveReverseLag},
	} {
		d.from.OtherCluster.Store(d.to)
		defer d.from.OtherCluster.Store(nil)
		group.Go(func() { d.repeatTask(ctx, "mirror", d.mirrorChanges) })
		group.Go(func() { d.repeatTask(ctx, "seed", d.advanceSeed) })
	}
	listClusters := func() []*cluster.Client { return []*cluster.Client{config.Source, config.Target} }
	group.Go(func() { cluster.FenceOutdatedPrimaries(ctx, listClusters, config.Logger) })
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

// getExtraPageCount sizes a call so that a link of any latency carries one page per pageInterval.
func (d *direction) getExtraPageCount(pageInterval time.Duration) uint8 {
	roundTrip := max(d.from.GetRoundTrip(), d.to.GetRoundTrip())
	return uint8(min(roundTrip/pageInterval, replication.MaxExtraPageCount))
}
