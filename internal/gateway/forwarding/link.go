package forwarding

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/gateway"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	pollInterval  = 100 * time.Millisecond
	probeInterval = 250 * time.Millisecond
	probeTimeout  = 2 * time.Second
	// connectTimeout bounds one attempt, so that its error reaches the status.
	connectTimeout = 5 * time.Second
	// mismatchRetryDelay follows an attempt that reached another keyspace.
	mismatchRetryDelay = time.Second
)

// link holds the node's connections to the gateways.
type link struct {
	pool *gateway.Service
	// admitted is pool behind the admission queue.
	admitted kv.Service
	// site is the newest state that a gateway has reported, or nil.
	site atomic.Pointer[replication.Control]
	// verifiedAt is when the last successful probe began.
	verifiedAt atomic.Pointer[time.Time]
}

func (l *link) getVerifiedAt() time.Time {
	if verifiedAt := l.verifiedAt.Load(); verifiedAt != nil {
		return *verifiedAt
	}
	return time.Time{}
}

// isVerified reports whether the node gets both answers and the site's state from the gateways.
func (l *link) isVerified() bool {
	return l.site.Load() != nil && time.Since(l.getVerifiedAt()) < probeInterval+probeTimeout
}

// needsLink is false for a standalone primary, whose gateways may have been stopped after a cancel.
func (s *Service) needsLink() bool {
	own := s.config.Node.GetControl()
	isAlone := own.IsPrimary(s.config.Cluster) && own.Configuration.Mode == replication.ModeStandalone &&
		s.config.Node.IsServing()
	return !isAlone && len(s.record.listGatewayAddresses()) > 0
}

func (s *Service) maintainLink(ctx context.Context) {
	for wakeup.Sleep(ctx, tickInterval) {
		if !s.needsLink() {
			s.recordProblem(nil)
			continue
		}
		s.recordProblem(s.runLink(ctx, s.record.getKeyspace()))
	}
}

func (s *Service) recordProblem(err error) {
	if err == nil {
		s.problem.Store(nil)
		return
	}
	s.problem.Store(new(err.Error()))
}

// runLink returns once the link has failed to connect, or is no longer needed.
func (s *Service) runLink(ctx context.Context, keyspace kv.KeyspaceID) error {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	l := &link{}
	tasks.Go(func() { s.pollGateways(ctx, l, keyspace) })
	if err := s.connectPool(ctx, l, keyspace); err != nil {
		return err
	}
	defer l.pool.Close()
	for ctx.Err() == nil && s.needsLink() && s.record.getKeyspace() == keyspace {
		err := l.pool.UpdateGroups(ctx, s.record.listEtcdGroups())
		s.link.Store(l)
		s.recordProblem(cmp.Or(l.sendProbe(ctx), err))
		wakeup.Sleep(ctx, probeInterval)
	}
	s.link.Store(nil)
	// Closing the pool would end the watches that have not returned to the node yet.
	for wakeup.Sleep(ctx, tickInterval) {
		if s.current.Load().link == nil && l.pool.CountSessions() == 0 {
			break
		}
	}
	return nil
}

func (s *Service) connectPool(ctx context.Context, l *link, keyspace kv.KeyspaceID) error {
	connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	pool, err := gateway.ConnectForwarder(connectContext, s.record.listGatewayAddresses, s.config.Dial, s.config.Logger)
	if err == nil && pool.GetKeyspace() != keyspace {
		err = fmt.Errorf("the gateways serve keyspace %d, expected %d", pool.GetKeyspace(), keyspace)
		pool.Close()
	}
	if err != nil {
		if !errors.Is(err, context.DeadlineExceeded) {
			s.recordProblem(err)
			wakeup.Sleep(ctx, mismatchRetryDelay)
		}
		return err
	}
	pool.SetSite(s.config.Cluster, l.site.Load)
	l.pool, l.admitted = pool, gateway.NewAdmittedService(pool, s.queue)
	return nil
}

func (l *link) sendProbe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	startedAt := time.Now()
	if _, err := l.pool.Do(ctx, &kv.Request{GetRevision: &kv.RevisionRequest{}}); err != nil {
		return fmt.Errorf("read through a gateway: %w", err)
	}
	l.verifiedAt.Store(&startedAt)
	return nil
}

// pollGateways keeps l.site and the record's topology current until ctx ends.
func (s *Service) pollGateways(ctx context.Context, l *link, keyspace kv.KeyspaceID) {
	for ctx.Err() == nil {
		addresses := s.record.listGatewayAddresses()
		gateways := cluster.New(cluster.Address{Format: codec.V1, Endpoints: addresses}, s.config.Dial)
		gateways.PollInterval = pollInterval
		pollContext, cancel := context.WithCancel(ctx)
		var poller sync.WaitGroup
		poller.Go(func() { gateways.Run(pollContext) })
		for wakeup.Sleep(ctx, tickInterval) && slices.Equal(addresses, s.record.listGatewayAddresses()) {
			if site := s.mergeAnswers(gateways.GetView().Nodes, keyspace); site != nil {
				l.site.Store(site)
			}
		}
		cancel()
		poller.Wait()
	}
}

// mergeAnswers records the topologies that gateways report, and returns the state with the highest epoch, or nil.
func (s *Service) mergeAnswers(gateways []cluster.NodeView, keyspace kv.KeyspaceID) (newest *replication.Control) {
	for _, view := range gateways {
		if !view.IsRecent() || view.Status.Site == nil || view.Status.Site.Link.Keyspace != keyspace {
			continue
		}
		site := view.Status.Site
		s.record.mergeTopology(keyspace, &site.Topology)
		s.record.recordAnswer(view.Address)
		if newest == nil || site.Configuration.Epoch > newest.Configuration.Epoch {
			newest = site
		}
	}
	return newest
}
