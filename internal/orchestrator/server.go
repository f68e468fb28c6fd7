package orchestrator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

const (
	// raftGroupName keeps the replicas from joining the nodes of a cluster.
	raftGroupName = "orchestrator"
	// reproposeInterval separates two proposals of an entry that has not been applied.
	reproposeInterval = 200 * time.Millisecond
	httpTimeout       = 10 * time.Second
)

// Config describes one replica.
type Config struct {
	Name string
	// Peers lists every replica, this one included.
	Peers         []consensus.Peer
	DataDirectory string
	// Listener serves the API and PeerListener the other replicas. Run closes both.
	Listener, PeerListener net.Listener
	// PeerDial reaches the other replicas and ControlDial the clusters' nodes.
	PeerDial, ControlDial network.DialFunc
	// Credentials, if set, adds TLS to ControlDial, for the clusters that each submitted plan names.
	Credentials *security.Credentials
	// HostNames are the DNS names under which a browser may reach the API, in addition to localhost.
	HostNames []string
	Logger    *slog.Logger
	// Exporter receives this replica as its source.
	Exporter *metrics.Exporter
}

type server struct {
	config    Config
	node      *consensus.Node
	log       *decisionLog
	proposals proposalTracker
	space     diskSpace
	// drivers maps site names to *siteDriver while this replica leads.
	drivers sync.Map
	// recorders maps site names to *siteRecorder.
	recorders sync.Map
}

// Run serves one replica until ctx ends or its disk fails.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	defer config.PeerListener.Close()
	store, err := consensus.OpenDisk(ctx, codec.V2, config.DataDirectory, config.Logger)
	if err != nil {
		return fmt.Errorf("open the decision log: %w", err)
	}
	defer store.Close()
	s := &server{config: config, log: newDecisionLog(config.Logger), space: store}
	s.node, err = consensus.Open(consensus.Config{
		Cluster: raftGroupName, Node: config.Name, Peers: config.Peers, Listener: config.PeerListener,
		Dial: config.PeerDial, Disk: store, Machine: s.log, Logger: config.Logger,
		NewRestartCommand: encodeRestart, AcceptsCopies: true,
	})
	if err != nil {
		return fmt.Errorf("open the decision log: %w", err)
	}

	group, ctx := errgroup.WithContext(ctx)
	api := &http.Server{
		Handler: addVersionHeader(s.newHandler()), ReadTimeout: httpTimeout, WriteTimeout: httpTimeout,
		IdleTimeout: time.Minute,
		ConnContext: storeConnection, ConnState: network.TrackHTTPState,
	}
	config.Exporter.SetSource(s.getMetricsSnapshot)
	group.Go(func() error { return s.node.Run(ctx) })
	group.Go(func() error {
		s.runForEachSite(ctx, func(name string) { s.recordSite(ctx, name) })
		return nil
	})
	group.Go(func() error {
		wakeup.RunEvery(ctx, logProbeInterval, func() { s.probeLog(ctx) })
		return nil
	})
	group.Go(func() error {
		s.runSuccession(ctx)
		return nil
	})
	group.Go(func() error {
		if err := api.Serve(config.Listener); !errors.Is(err, http.ErrServerClosed) {
			return fmt.Errorf("serve the API: %w", err)
		}
		return nil
	})
	group.Go(func() error {
		s.followLeadership(ctx)
		return api.Close()
	})
	return group.Wait()
}

// followLeadership runs leadTerm during each term in which this replica leads.
func (s *server) followLeadership(ctx context.Context) {
	for ctx.Err() == nil {
		state := s.node.GetState()
		termContext, cancel := context.WithCancel(ctx)
		var group sync.WaitGroup
		if state.IsLeader {
			group.Go(func() { s.leadTerm(termContext, core.Term(state.Term)) })
		}
		select {
		case <-ctx.Done():
		case <-state.LeaderChanged:
		}
		cancel()
		group.Wait()
	}
}

// leadTerm claims the log, which also brings this replica up to date, and then drives every site.
func (s *server) leadTerm(ctx context.Context, term core.Term) {
	if s.commitEntry(ctx, core.Entry{Claim: term}, func(state core.State) bool { return state.Term >= term }) != nil {
		return
	}
	s.config.Logger.Info("leading the orchestrator", "term", term)
	s.log.leadingTerm.Store(uint64(term))
	defer s.log.leadingTerm.Store(0)
	defer s.drivers.Clear()
	s.runForEachSite(ctx, func(name string) { s.driveSite(ctx, name, term) })
}

// runForEachSite starts task for each site as it appears in the log, until ctx ends, and waits for all of them.
func (s *server) runForEachSite(ctx context.Context, task func(name string)) {
	var group sync.WaitGroup
	defer group.Wait()
	started := map[string]bool{}
	for {
		current := s.log.getSnapshot()
		for name := range current.Sites {
			if !started[name] {
				started[name] = true
				group.Go(func() { task(name) })
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-current.replaced:
		}
	}
}

func (s *server) driveSite(ctx context.Context, name string, term core.Term) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		for ctx.Err() == nil {
			s.fenceFormerClusters(ctx, name)
		}
	})
	for ctx.Err() == nil {
		driver := newSiteDriver(s, s.log.getSnapshot().Sites[name].Site, term)
		s.drivers.Store(name, driver)
		driver.run(ctx)
	}
}

func (s *server) getDriver(site string) (*siteDriver, bool) {
	value, _ := s.drivers.Load(site)
	driver, found := value.(*siteDriver)
	return driver, found
}

// proposeEntry proposes entry once. It may be lost, so callers repeat it until they see its effect.
func (s *server) proposeEntry(ctx context.Context, entry logEntry) {
	data, err := encodeRecord(entry.getFormat(), entry)
	if err == nil {
		s.proposals.recordProposal(time.Now(), s.node.GetState().AppliedIndex)
		err = s.node.Propose(ctx, data)
	}
	if err != nil && ctx.Err() == nil {
		s.config.Logger.Error("proposal failed", "error", err)
	}
}

// commitEntry proposes the idempotent entry until isApplied holds or ctx ends.
func (s *server) commitEntry(ctx context.Context, entry core.Entry, isApplied func(core.State) bool) error {
	for ctx.Err() == nil {
		s.proposeEntry(ctx, logEntry{Entry: entry})
		if s.waitForState(ctx, reproposeInterval, isApplied) {
			return nil
		}
	}
	return ctx.Err()
}

// waitForState reports whether condition came to hold before timeout or the end of ctx.
func (s *server) waitForState(ctx context.Context, timeout time.Duration, condition func(core.State) bool) bool {
	expired := time.After(timeout)
	for {
		current := s.log.getSnapshot()
		if condition(current.State) {
			return true
		}
		select {
		case <-current.replaced:
		case <-expired:
			return false
		case <-ctx.Done():
			return false
		}
	}
}
