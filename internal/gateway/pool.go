package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/kv"
)

const (
	// poolSize spreads the watches, and the requests of a high load, over the nodes.
	poolSize = 8
	// A client takes batchRequestCount requests before the next takes any, so that they share packets and read
	// barriers.
	batchRequestCount = 64
	// A node may hold a write that scans a range for seconds, during which it takes its client's credit. So only the
	// last scanClientCount clients take those.
	scanClientCount = 2
	// groupConnectTimeout bounds one attempt to connect the pools of new groups.
	groupConnectTimeout = 5 * time.Second
)

// pool is the library clients of one group. They retry its requests, follow its route and resume its watches.
type pool struct {
	clients [poolSize]*client.Client
	// requestCounts holds the requests in progress on each client.
	requestCounts [poolSize]atomic.Int64
	sessionCount  atomic.Uint64
	users         referenceCount
	topics        topicTable
}

// referenceCount cannot rise again once it has fallen to 0.
type referenceCount struct{ atomic.Int64 }

func (r *referenceCount) tryAcquire() bool {
	for count := r.Load(); count > 0; count = r.Load() {
		if r.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

// connectPool returns once each client has reached a node that holds data. The caller holds the pool's one reference.
func connectPool(ctx context.Context, group string, newConfig func() client.Config) (*pool, error) {
	p := &pool{}
	p.users.Store(1)
	connections, ctx := errgroup.WithContext(ctx)
	for index := range p.clients {
		connections.Go(func() (err error) {
			config := newConfig()
			config.Group, config.Direct, config.IsPool = group, true, true
			p.clients[index], err = client.New(ctx, config)
			return err
		})
	}
	err := connections.Wait()
	if err == nil {
		err = p.checkKeyspace(p.getKeyspace())
	}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

// selectClient returns the index of the first client with room in its batch, or else of the least busy one. weight
// is what request adds to its count.
func (p *pool) selectClient(request *kv.Request) (selected int, weight int64) {
	first, weight, lowestCount := 0, int64(1), int64(math.MaxInt64)
	if isScanningWrite(request) {
		first, weight = poolSize-scanClientCount, batchRequestCount
	}
	for index := first; index < poolSize; index++ {
		switch count := p.requestCounts[index].Load(); {
		case count < batchRequestCount:
			return index, weight
		case count < lowestCount:
			selected, lowestCount = index, count
		}
	}
	return selected, weight
}

func (p *pool) getKeyspace() kv.KeyspaceID { return p.clients[0].GetStatus().Keyspace }

func (p *pool) checkKeyspace(expected kv.KeyspaceID) error {
	for _, library := range p.clients {
		if other := library.GetStatus().Keyspace; other != expected {
			return fmt.Errorf("%w: the gateway found the keyspaces %d and %d", client.ErrKeyspaceMismatch, expected,
				other)
		}
	}
	return nil
}

func (p *pool) isServing() bool {
	return slices.ContainsFunc(p.clients[:], func(library *client.Client) bool { return library.GetStatus().Serving })
}

func (p *pool) close() {
	for _, library := range p.clients {
		if library != nil {
			library.Close()
		}
	}
}

// groupPools is immutable. Each group of rules has a pool, and so has a former one that is still in use.
type groupPools struct {
	rules   *etcdconn.Rules
	byGroup map[string]*pool
}

// acquirePool returns the pool of group, or else that of kv.GatewayGroup. The caller must decrement its users.
func (s *Service) acquirePool(group string) *pool {
	pools := s.groups.Load()
	found := pools.byGroup[group]
	if found != nil && kv.HasEtcdGroup(pools.rules.Groups, group) && found.users.tryAcquire() {
		return found
	}
	s.defaultPool.users.Add(1)
	return s.defaultPool
}

// GetRules returns the rules whose groups have their pools, or nil.
func (s *Service) GetRules() *etcdconn.Rules { return s.groups.Load().rules }

// UpdateGroups connects a pool for each new group of rules, and closes those of former groups that nobody uses.
// After an error nothing has changed. It must not run concurrently with itself or with Close.
func (s *Service) UpdateGroups(ctx context.Context, rules []kv.EtcdGroup) error {
	ctx, cancel := context.WithTimeout(ctx, groupConnectTimeout)
	defer cancel()
	previous, added := s.groups.Load(), map[string]*pool{}
	for _, rule := range rules {
		if previous.byGroup[rule.Group] != nil || rule.Group == kv.GatewayGroup {
			continue
		}
		connected, err := connectPool(ctx, rule.Group, func() client.Config {
			config := s.newConfig()
			config.Keyspace = s.GetKeyspace()
			return config
		})
		if err != nil {
			for _, unused := range added {
				unused.close()
			}
			return fmt.Errorf("connect the pool of group %q: %w", rule.Group, err)
		}
		added[rule.Group] = connected
	}
	next := &groupPools{rules: previous.rules.Replace(rules), byGroup: added}
	maps.Copy(next.byGroup, previous.byGroup)
	for group, former := range previous.byGroup {
		if !kv.HasEtcdGroup(rules, group) && former.users.CompareAndSwap(1, 0) {
			delete(next.byGroup, group)
			former.close()
		}
	}
	s.groups.Store(next)
	return nil
}

// followTopology gives the pools the site's topology and applies its groups, or planned while there is none.
func (s *Service) followTopology(ctx context.Context, planned []kv.EtcdGroup, logger *slog.Logger) {
	if site := s.getSite(); site != nil && site.Topology.Version != 0 {
		s.topology.Store(&site.Topology)
		if !site.Topology.IsNodesOnly {
			planned = site.Topology.EtcdGroups
		}
	}
	if err := s.UpdateGroups(ctx, planned); err != nil && ctx.Err() == nil {
		logger.Warn("the stock clients keep their previous groups for now", "error", err)
	}
}

// listGroupLoads describes each group of stock clients in queue.
func (s *Service) listGroupLoads(queue *admission.Queue) (groups []replication.GroupClients) {
	for _, name := range append([]string{kv.GatewayGroup}, slices.Sorted(maps.Keys(s.groups.Load().byGroup))...) {
		load := queue.GetLoad(name)
		groups = append(groups, replication.GroupClients{
			Group: name, ShedCount: load.ShedCount, QueueDelay: load.QueueDelay,
		})
	}
	return groups
}
