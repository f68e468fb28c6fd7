// Package gateway serves etcd's API and the v1 protocol in front of both clusters of a site, so that
// their clients outlive the source. It stores nothing: a pool of library
// clients retries requests, follows the route of kv.GatewayGroup and resumes watches.
package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/kv"
)

const (
	// poolSize spreads the load over the nodes, and leaves enough on each connection to batch.
	poolSize = 8
	// outageTimeout is the outage from which the gateway reports no leader. It outlasts a fallback to the other cluster.
	outageTimeout = 3 * time.Second
)

// Service implements kv.Service over a pool of library clients.
type Service struct {
	pool                       []*client.Client
	requestCount, sessionCount atomic.Uint64
	counts                     sessionCounts
	// name and getSite are those of SetSite.
	name    kv.ClusterName
	getSite func() *replication.Control
}

// Connect returns a Service once each client of its pool has reached a node that holds data.
// It fails if they found different keyspaces. keyspace is client.Config.Keyspace.
// logger gets the later refusals of another keyspace.
func Connect(ctx context.Context, clusters []client.Cluster, keyspace kv.KeyspaceID, dial network.DialFunc, logger *slog.Logger) (*Service, error) {
	return connectPool(ctx, func() client.Config {
		return client.Config{Clusters: clusters, Keyspace: keyspace, Dial: dial, Logger: logger}
	})
}

func connectPool(ctx context.Context, newConfig func() client.Config) (*Service, error) {
	s := &Service{pool: make([]*client.Client, poolSize), getSite: func() *replication.Control { return nil }}
	group, ctx := errgroup.WithContext(ctx)
	for index := range s.pool {
		group.Go(func() (err error) {
			config := newConfig()
			config.Group, config.Direct = kv.GatewayGroup, true
			s.pool[index], err = client.New(ctx, config)
			return err
		})
	}
	err := group.Wait()
	if err == nil {
		err = s.checkKeyspaces()
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Service) checkKeyspaces() error {
	first := s.pool[0].GetStatus().Keyspace
	for _, library := range s.pool[1:] {
		if other := library.GetStatus().Keyspace; other != first {
			return fmt.Errorf("%w: the gateway found the keyspaces %d and %d", client.ErrKeyspaceMismatch, first, other)
		}
	}
	return nil
}

// Close ends the pool's connections, requests and watches.
func (s *Service) Close() {
	for _, library := range s.pool {
		if library != nil {
			library.Close()
		}
	}
}

// Do implements kv.Service. A request that its client has numbered or assigned keeps that identity.
func (s *Service) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	library := s.pool[s.requestCount.Add(1)%poolSize]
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
	if hello.Group == kv.GatewayGroup && !hello.Unmanaged {
		// A gateway still dials the source's addresses, and its requests would come back to it.
		return nil, kv.NewError(kv.CodeUnavailable, "this address leads to a gateway, and serves no other gateway")
	}
	s.counts.addSessions(&hello, 1)
	return newSession(s, s.pool[s.sessionCount.Add(1)%poolSize], hello), nil
}

// GetKeyspace returns the keyspace that the pool has found.
func (s *Service) GetKeyspace() kv.KeyspaceID { return s.pool[0].GetStatus().Keyspace }

// GetMemberStatus describes the process called name, which counts as the leader unless it has a long outage.
func (s *Service) GetMemberStatus(name string, outage time.Duration, dataBytes int64) etcdapi.MemberStatus {
	status := etcdapi.MemberStatus{Keyspace: s.GetKeyspace(), Term: 1, DataBytes: dataBytes}
	for _, library := range s.pool {
		status.Revision = max(status.Revision, library.GetFloor())
	}
	status.AppliedIndex, status.CommitIndex = uint64(status.Revision), uint64(status.Revision)
	if outage < outageTimeout {
		status.Leader = name
	}
	return status
}

// IsServing reports whether any client of the pool is on a server that is serving.
func (s *Service) IsServing() bool {
	return slices.ContainsFunc(s.pool, func(library *client.Client) bool { return library.GetStatus().Serving })
}
