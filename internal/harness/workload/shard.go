package workload

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
)

const (
	// shardSetupConcurrency is how many clients a shard establishes at a time.
	shardSetupConcurrency = 32
	// drainTimeout bounds the wait for outstanding requests, and that for the watches.
	drainTimeout = history.DrainTimeout
)

// ShardConfig describes one shard's share of a site's load.
type ShardConfig struct {
	// Scenario is already scaled.
	Scenario  *scenario.Scenario
	Site      plan.Site
	SiteIndex int
	// Index and Count number the shards of the site, and HistoryShard all shards of the run.
	Index, Count int
	HistoryShard int
	Share        Share
	Seed         uint64
	// credentials are the generator's own, and empty for plaintext.
	credentials []*client.Credentials
}

// group is one shard's share of a client group.
type group struct {
	name   string
	isEtcd bool
	// clientCount is over all shards.
	clientCount int
	slots       []*slot
}

// Shard runs a share of one site's clients.
type Shard struct {
	*siteRecorder
	config ShardConfig
	// ctx bounds every client.
	ctx    context.Context
	cancel context.CancelFunc
	groups map[string]*group
	slots  []*slot

	// mutex guards the slots' events and the replacement of their actors.
	mutex            sync.Mutex
	schedule         atomic.Pointer[schedule]
	stopArrivals     context.CancelFunc
	workers          workerPool
	outstandingCount atomic.Int64
	lateness         latenessRecorder
}

func newShard(ctx context.Context, config ShardConfig, historyDirectory string) (*Shard, error) {
	writer, err := history.NewWriter(historyDirectory, config.HistoryShard)
	if err != nil {
		return nil, err
	}
	s := &Shard{
		siteRecorder: newSiteRecorder(config.Scenario, config.Site, config.SiteIndex, writer, config.credentials),
		config:       config, groups: map[string]*group{},
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.stopArrivals, s.workers.pool.MaxIdleCount = func() {}, maxIdleWorkers
	s.lateness.histogram = NewLatenessHistogram()
	serials := &serialSource{shardIndex: uint64(config.Index), shardCount: uint64(config.Count)}
	random := newRandom(config.Seed)
	clientNumber := 0
	for _, name := range config.Scenario.GroupNames {
		description := config.Scenario.Groups[name]
		group := &group{
			name: name, isEtcd: description.Client == scenario.ClientEtcd, clientCount: int(description.ClientCount),
		}
		s.groups[name] = group
		if !slices.Contains(config.Share.Groups, name) {
			continue
		}
		for index := range group.clientCount {
			if clientNumber%config.Share.Count == config.Share.Index {
				slot := &slot{group: group, index: index, random: newRandom(random.Uint64())}
				s.configureSlot(slot, description, serials)
				group.slots = append(group.slots, slot)
			}
			clientNumber++
		}
		s.slots = append(s.slots, group.slots...)
	}
	s.rebuildStreams()
	return s, nil
}

// configureSlot gives a client its watches and leases. The round-robin continues
// from one entry of a list to the next.
func (s *Shard) configureSlot(slot *slot, description *scenario.Group, serials *serialSource) {
	next, end := slot.index, 0
	for _, watch := range description.Watches {
		for end += int(watch.WatchCount); next < end; next += slot.group.clientCount {
			scope := s.getKeyspace(watch.Keyspace).sampleScope(watch.Scope, slot.random)
			slot.watches = append(slot.watches, watchSpec{scope: scope, maxEventRate: watch.MaxEventRate})
		}
	}
	next, end = slot.index, 0
	for _, lease := range description.Leases {
		for end += int(lease.LeaseCount); next < end; next += slot.group.clientCount {
			spec := leaseSpec{
				keyspace: s.getKeyspace(lease.Keyspace), ttl: lease.TTL.Duration(), isFirst: len(slot.leases) == 0,
				serials: serials,
			}
			slot.leases = append(slot.leases, spec)
		}
	}
}

func (s *Shard) runOnSlots(task func(*slot) error) error {
	var tasks errgroup.Group
	tasks.SetLimit(shardSetupConcurrency)
	for _, slot := range s.slots {
		tasks.Go(func() error { return task(slot) })
	}
	return tasks.Wait()
}

func (s *Shard) establishLeases() error {
	return s.runOnSlots(func(slot *slot) error {
		return slot.establishLeases(slot.startActor(s.ctx, s.siteRecorder), slot.random.Uint64())
	})
}

func (s *Shard) establishWatches() error {
	return s.runOnSlots(func(slot *slot) error { return slot.establishWatches(slot.current.Load()) })
}

// replaceActor starts a new client in an empty slot. The caller holds the mutex.
func (s *Shard) replaceActor(slot *slot) {
	a, seed := slot.startActor(s.ctx, s.siteRecorder), slot.random.Uint64()
	// stopLoad waits for the writes of the lease keys, which the final scan must include.
	s.workers.Add(1)
	go func() {
		err := slot.establishLeases(a, seed)
		s.workers.Done()
		if err == nil {
			err = slot.establishWatches(a)
		}
		if err != nil && a.ctx.Err() == nil {
			slog.Warn("a replacement client did not finish starting", "group", slot.group.name, "client", slot.index,
				"error", err)
		}
	}()
}

// churnClient crashes a client at the end of its lifetime and replaces it.
func (s *Shard) churnClient(slot *slot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slot.isRunning() {
		// The replacement is started first, so that no arrival finds the slot empty.
		previous := slot.current.Load()
		s.replaceActor(slot)
		previous.crash()
	}
}

func (s *Shard) startLoad() {
	s.takeProgress()
	var load context.Context
	load, s.stopArrivals = context.WithCancel(s.ctx)
	s.workers.Go(func() { s.generateArrivals(load, newRandom(^s.config.Seed)) })
}

func (s *Shard) takeProgress() Progress { return s.counters.takeProgress() }

// stopLoad ends the arrivals and waits for outstanding requests, up to drainTimeout.
// The checker fails the run if any outlasts it.
func (s *Shard) stopLoad() {
	s.stopArrivals()
	finished := make(chan struct{})
	go func() {
		s.workers.Wait()
		s.workers.pool.Close()
		close(finished)
	}()
	select {
	case <-finished:
	case <-time.After(drainTimeout):
	}
}

// countMisplaced counts the reachable clients of the groups that the cluster at clusterIndex does not serve.
func (s *Shard) countMisplaced(groups []string, clusterIndex int) int {
	return s.countClients(groups, func(status client.Status) bool {
		return status.Cluster != s.clusters[clusterIndex].Name
	})
}

// GatewayBypass counts the cases in which clients that should use only gateways did not.
type GatewayBypass struct {
	// DialCounts counts their dials of other addresses, by Unix second.
	DialCounts map[int64]int64
	// ClientCount counts those whose session was direct at the end of the load.
	ClientCount int64
}

func (s *Shard) countBypass() GatewayBypass {
	groups := slices.DeleteFunc(slices.Clone(s.load.GroupNames), func(name string) bool {
		return len(s.listGateways(name)) == 0
	})
	count := s.countClients(groups, func(status client.Status) bool {
		return status.Address != "" && status.Gateway == ""
	})
	return GatewayBypass{DialCounts: s.bypassingDials.getCounts(), ClientCount: int64(count)}
}

// countClients counts the reachable library clients of groups whose status matches.
func (s *Shard) countClients(groups []string, matches func(client.Status) bool) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := 0
	for _, name := range groups {
		for _, slot := range s.groups[name].slots {
			a := slot.current.Load()
			if !slot.isRunning() || slot.countFaults(history.FaultPartition) > 0 || !a.isConnected() {
				continue
			}
			if status, hasStatus := a.driver.getStatus(); hasStatus && matches(status) {
				count++
			}
		}
	}
	return count
}

func (s *Shard) drainWatches(through kv.Revision) {
	var watches []*watch
	for _, slot := range s.slots {
		if a := slot.current.Load(); a != nil {
			watches = append(watches, a.listWatches()...)
		}
	}
	ctx, cancel := context.WithTimeout(s.ctx, drainTimeout)
	defer cancel()
	drainWatches(ctx, watches, through)
}

// close stops the clients and completes the history file.
func (s *Shard) close() error {
	for _, slot := range s.slots {
		if a := slot.current.Load(); a != nil {
			a.stop()
		}
	}
	s.cancel()
	return s.writer.Close()
}
