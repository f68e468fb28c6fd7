// Package gateway serves etcd's API and the v1 protocol in front of both clusters of a site, so that
// their clients outlive the source. It stores nothing: pools of library
// clients retry requests, follow the routes of the groups and resume watches.
package gateway

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/kv"
)

// outageTimeout is the outage from which the gateway reports no leader. It outlasts a fallback to the other cluster.
const outageTimeout = 3 * time.Second

// Service implements kv.Service over a pool of library clients for each group of stock clients.
type Service struct {
	newConfig func() client.Config
	// defaultPool is that of kv.GatewayGroup.
	defaultPool *pool
	groups      atomic.Pointer[groupPools]
	counts      sessionCounts
	// topology is the site's record, or nil. Through it a pool finds the site once every cluster that it knew has gone.
	topology atomic.Pointer[kv.Topology]
	// name and getSite are those of SetSite.
	name    kv.ClusterName
	getSite func() *replication.Control
}

// Connect returns a Service once each client of its pool has reached a node that holds data.
// It fails if they found different keyspaces. keyspace is client.Config.Keyspace.
// logger gets the later refusals of another keyspace.
func Connect(
	ctx context.Context, clusters []client.Cluster, keyspace kv.KeyspaceID, dial network.DialFunc, logger *slog.Logger,
) (*Service, error) {
	return connectService(ctx, func() client.Config {
		return client.Config{Clusters: clusters, Keyspace: keyspace, Dial: dial, Logger: logger}
	})
}

func connectService(ctx context.Context, newConfig func() client.Config) (*Service, error) {
	s := &Service{getSite: func() *replication.Control { return nil }}
	s.newConfig = func() client.Config {
		config := newConfig()
		config.GetTopology = s.topology.Load
		return config
	}
	var err error
	s.defaultPool, err = connectPool(ctx, kv.GatewayGroup, s.newConfig)
	if err != nil {
		return nil, err
	}
	s.groups.Store(&groupPools{})
	return s, nil
}

// Close ends the pools' connections, requests and watches.
func (s *Service) Close() {
	s.defaultPool.close()
	for _, p := range s.groups.Load().byGroup {
		p.close()
	}
}

// Do implements kv.Service. A request that its client has numbered or assigned keeps that identity.
func (s *Service) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	p := s.acquirePool(request.Group)
	defer p.users.Add(-1)
	index, weight := p.selectClient(request)
	p.requestCounts[index].Add(weight)
	defer p.requestCounts[index].Add(-weight)
	library := p.clients[index]
	if request.ID.Writer != 0 || !request.IsWrite() && (request.GroupEpoch != 0 || request.Floor != 0) {
		return library.Relay(ctx, request)
	}
	return library.Do(ctx, request)
}

// Open implements kv.Service.
func (s *Service) Open(hello kv.Hello) (kv.Session, error) {
	if err := kv.ValidateGroupName(hello.Group); err != nil {
		return nil, err
	}
	if hello.IsPoolSession() && !hello.Unmanaged {
		// A gateway still dials the source's addresses, and its requests would come back to it.
		return nil, kv.NewError(kv.CodeUnavailable, "this address leads to a gateway, and serves no other gateway")
	}
	s.counts.addSessions(&hello, 1)
	return newSession(s, s.acquirePool(hello.Group), hello), nil
}

// GetKeyspace returns the keyspace that the pool has found.
func (s *Service) GetKeyspace() kv.KeyspaceID { return s.defaultPool.getKeyspace() }

// GetMemberStatus describes the process called name, which counts as the leader unless it has a long outage.
func (s *Service) GetMemberStatus(name string, outage time.Duration, dataBytes int64) etcdapi.MemberStatus {
	status := etcdapi.MemberStatus{Keyspace: s.GetKeyspace(), Term: 1, DataBytes: dataBytes}
	for _, p := range append(slices.Collect(maps.Values(s.groups.Load().byGroup)), s.defaultPool) {
		for _, library := range p.clients {
			status.Revision = max(status.Revision, library.GetFloor())
		}
	}
	status.AppliedIndex, status.CommitIndex = uint64(status.Revision), uint64(status.Revision)
	if outage < outageTimeout {
		status.Leader = name
	}
	return status
}

// IsServing reports whether any client of the default pool is on a server that is serving.
func (s *Service) IsServing() bool { return s.defaultPool.isServing() }
