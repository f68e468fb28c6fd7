// Package gateway serves etcd's API in front of both clusters of a site, so that
// unmodified etcd clients outlive the source. It stores nothing: a pool of library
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
}

// Connect returns a Service once each client of its pool has reached a node that holds data.
// It fails if they found different keyspaces. logger gets the later refusals of another keyspace.
func Connect(ctx context.Context, clusters []client.Cluster, dial network.DialFunc, logger *slog.Logger) (*Service, error) {
	s := &Service{pool: make([]*client.Client, poolSize)}
	group, ctx := errgroup.WithContext(ctx)
	for index := range s.pool {
		group.Go(func() (err error) {
			s.pool[index], err = client.New(ctx, client.Config{Clusters: clusters, Group: kv.GatewayGroup, Dial: dial, Logger: logger})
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

// Do implements kv.Service.
func (s *Service) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	return s.pool[s.requestCount.Add(1)%poolSize].Do(ctx, request)
}

// Open implements kv.Service.
func (s *Service) Open(kv.Hello) (kv.Session, error) {
	return newSession(s.pool[s.sessionCount.Add(1)%poolSize]), nil
}

// getRevision returns the highest revision seen.
func (s *Service) getRevision() (revision kv.Revision) {
	for _, library := range s.pool {
		revision = max(revision, library.GetFloor())
	}
	return revision
}

func (s *Service) isServing() bool {
	return slices.ContainsFunc(s.pool, func(library *client.Client) bool { return library.GetStatus().Serving })
}
