package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/harness/workload"
	"github.com/zorvanne/cutover/internal/plan/certs"
)

const (
	setupTimeout = 30 * time.Minute
	// recoveryTimeout bounds each wait for the system after the load has stopped.
	recoveryTimeout = 60 * time.Second
)

// execute takes the run from an empty directory to a complete history.
func (r *run) execute(ctx context.Context) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := time.AfterFunc(setupTimeout, func() {
		r.abort(fmt.Errorf("the load was not established within %v", setupTimeout))
	})
	defer timeout.Stop()

	if err := r.startTopology(ctx); err != nil {
		return err
	}
	for _, s := range r.sites {
		if err := s.startEtcdReaders(ctx, &background); err != nil {
			return err
		}
		background.Go(func() { s.followStatus(ctx, r.getRevisionRetention()) })
	}
	background.Go(func() { r.printProgress(ctx) })
	background.Go(func() { r.maintainAlarms(ctx) })
	if err := r.establishLoad(ctx); err != nil {
		return err
	}
	timeout.Stop()
	if err := r.runLoad(ctx); err != nil {
		return err
	}
	return r.finishHistory(ctx)
}

func (r *run) startTopology(ctx context.Context) (err error) {
	r.plan = r.options.Plan
	if r.plan == nil {
		if isSensitiveToWriteback(r.scenario.Limits.Limits) {
			r.progress.printLine("syncing the file system of %s", r.directory)
			if err := syncFilesystem(r.directory); err != nil {
				return err
			}
		}
		config := testbed.Config{
			Binary: r.options.Binary, Directory: r.directory, SiteCount: int(r.scenario.SiteCount),
			Groups: r.scenario.GroupNames, Settings: r.scenario.Plan, TLS: r.options.TLS,
			DefersTarget: r.scenario.DefersTarget(),
			GatewayCount: int(r.scenario.GatewayCount), EtcdGroups: workload.ListEtcdGroups(r.scenario),
			Cores: r.serverCores, RestoreDelay: r.scenario.RestoreDelay.Duration(),
		}
		if r.scenario.IsStockEtcd {
			config.Etcd, config.ProxiesEtcd, config.Log = &r.options.Etcd, r.scenario.HasNodeNetworkFault(),
				r.progress.printLine
		}
		if r.testbed, err = testbed.Start(config, r.abort); err != nil {
			return err
		}
		r.plan = r.testbed.Plan
		r.progress.printLine("started %d processes in %s", len(r.listStartedProcesses()), r.directory)
	}
	if r.policy.Credentials, err = certs.Load(r.plan.Certs, certs.DefaultOperator); err != nil {
		return err
	}
	r.monitor = testbed.StartMonitor(r.plan, r.policy.Credentials)
	for index, description := range r.plan.Sites {
		r.sites = append(r.sites, &site{Site: description, SiteMonitor: r.monitor.Sites[index], index: index})
		if err := r.sites[index].loadCredentials(r.plan.Certs); err != nil {
			return err
		}
	}
	if r.writer, err = history.NewWriter(r.getHistoryDirectory(), 0); err != nil {
		return err
	}
	if err := r.startGenerators(ctx); err != nil {
		return err
	}
	if r.scenario.DefersTarget() {
		return r.monitor.WaitForSources(ctx)
	}
	return r.monitor.WaitUntilReady(ctx)
}

// listStartedProcesses returns the local servers, except those that wait for a start_target step.
func (r *run) listStartedProcesses() testbed.Processes {
	if r.testbed == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.testbed.Processes), (*testbed.Process).IsDeferred)
}

// runOnSites runs task for all sites concurrently, and returns the first error.
func (r *run) runOnSites(task func(*site) error) error {
	var tasks errgroup.Group
	for _, s := range r.sites {
		tasks.Go(func() error { return task(s) })
	}
	return tasks.Wait()
}

func (r *run) establishLoad(ctx context.Context) error {
	r.manifest = history.Manifest{
		Keyspaces: workload.ListKeyspaces(r.scenario), Sites: make([]history.Site, len(r.sites)),
		ShardCount: 1 + len(r.generators.controllers), ClockError: r.options.ClockError,
		Limits:           r.scenario.Limits.Limits,
		HasUnknownFaults: r.options.HasExternalFaults,
	}
	r.progress.beginPhase("preloading keys")
	seed := r.random.Uint64()
	err := r.runOnSites(func(s *site) (err error) {
		if s.harness, err = workload.ConnectHarness(ctx, r.scenario, s.Site, s.index, r.writer,
			s.clientCredentials); err != nil {
			return err
		}
		if s.index == 0 {
			if err := r.preloadBulkKeys(ctx, s); err != nil {
				return err
			}
		}
		r.manifest.Sites[s.index].Name = s.Name
		if r.manifest.Sites[s.index].StartRevision, err = s.harness.CheckEmpty(ctx); err != nil {
			return err
		}
		if err := s.harness.Preload(seed + uint64(s.index)); err != nil {
			return err
		}
		return s.harness.StartObserver()
	})
	if err != nil {
		return err
	}
	r.progress.beginPhase("connecting clients and granting leases")
	if err := r.generators.controllers.EstablishLeases(ctx); err != nil {
		return err
	}
	r.progress.beginPhase("opening watches")
	return r.generators.controllers.EstablishWatches(ctx)
}

// runLoad runs the arrivals from before the first step until after the last step and event.
func (r *run) runLoad(ctx context.Context) error {
	countLeaderChanges := func() (count int64) {
		for _, s := range r.sites {
			count += s.leaderChangeCount.Load()
		}
		return count
	}
	initialLeaderChanges := countLeaderChanges()
	r.recordUsage(func(role *RoleUsage, usage testbed.Usage) { role.LoadCPUSeconds -= usage.CPUTime.Seconds() })
	r.manifest.LoadStart = time.Now()
	if err := r.generators.controllers.StartLoad(ctx); err != nil {
		return err
	}
	r.progress.setLoadRunning(true)
	backgroundCtx, stopBackground := context.WithCancel(ctx)
	var background sync.WaitGroup
	background.Go(func() { r.compactPeriodically(backgroundCtx) })
	for _, s := range r.sites {
		background.Go(func() { r.recordTimeline(backgroundCtx, s) })
		background.Go(func() { r.recordCatchUps(backgroundCtx, s) })
	}
	var resources resourceSamples
	background.Go(func() { resources = r.sampleResources(ctx, backgroundCtx) })
	var lagSamples []lagSample
	if r.testbed != nil {
		background.Go(func() { r.report.Nodes = r.sampleNodeMemory(backgroundCtx) })
		background.Go(func() { lagSamples = r.sampleMirrorLag(backgroundCtx) })
	}

	r.runSteps(ctx)

	stopBackground()
	background.Wait()
	r.report.MirrorLags = summarizeLag(lagSamples, &r.manifest)
	r.progress.setLoadRunning(false)
	r.recordUsage(func(role *RoleUsage, usage testbed.Usage) { role.LoadCPUSeconds += usage.CPUTime.Seconds() })
	r.report.LeaderChangeCount = countLeaderChanges() - initialLeaderChanges
	if limit := r.scenario.Limits.MaxLeaderChangeCount; limit != nil && r.report.LeaderChangeCount > int64(*limit) {
		r.addViolation(ruleLeaderChanges, "%d leader changes exceed max_leader_change_count of %d",
			r.report.LeaderChangeCount, *limit)
	}
	if err := r.checkGatewayUse(ctx); err != nil {
		return err
	}
	r.progress.beginPhase("waiting for outstanding requests")
	r.manifest.LoadEnd = time.Now()
	r.report.LoadDurationS = r.manifest.LoadEnd.Sub(r.manifest.LoadStart).Seconds()
	r.report.Resources = resources.summarize(r.manifest.LoadStart, r.manifest.LoadEnd)
	for _, step := range r.manifest.Steps {
		r.stepResources = append(r.stepResources, resources.summarize(step.Start, step.End))
	}
	lateness, maxInOverloads, err := r.generators.controllers.StopLoad(ctx)
	r.report.GeneratorLateness = Lateness{
		P50MS: float64(lateness.ValueAtQuantile(50)) / 1000, P99MS: float64(lateness.ValueAtQuantile(99)) / 1000,
		MaxMS: float64(lateness.Max()) / 1000, MaxInOverloadsMS: float64(maxInOverloads.Microseconds()) / 1000,
	}
	return err
}

// finishHistory drains the watches, scans the clusters and completes the history files.
func (r *run) finishHistory(ctx context.Context) error {
	r.progress.beginPhase("draining watches and scanning the clusters")
	err := r.runOnSites(func(s *site) error {
		defer s.harness.Close()
		revisionCtx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		revision, err := s.harness.GetRevision(revisionCtx)
		if err != nil {
			r.addViolation(ruleFinalScan, "%s did not report its final revision within %v: %v", s.Name, recoveryTimeout,
				err)
			return nil
		}
		var tasks errgroup.Group
		tasks.Go(func() error { return s.generators.DrainWatches(ctx, revision) })
		tasks.Go(func() error { s.harness.DrainObserver(ctx, revision); return nil })
		r.scanFinalState(ctx, s, revision)
		return tasks.Wait()
	})
	if err != nil {
		return err
	}
	for _, s := range r.sites {
		r.report.CompactionCount += s.compactionCount.Load()
		if s.IsEtcd() {
			r.judgeEtcdHistories(s)
		}
	}
	r.writer.AlignManifest(&r.manifest)
	return r.generators.completeHistories(ctx, r.getHistoryDirectory())
}
