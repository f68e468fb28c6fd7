// Package clienttest runs a mock site for the client's tests and examples: a v1 source
// and a v2 target whose nodes share one in-memory store and speak the real protocols on loopback.
package clienttest

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// The indexes of the clusters.
const (
	Source = iota
	Target
)

// Timeout bounds every wait of a test. It detects a hang, and must well exceed the 16 s for which a client may defer an
// idle session.
const Timeout = time.Minute

var clusterNames = [...]kv.ClusterName{Source: "source", Target: "target"}

// Site is two clusters of three nodes. Every group starts on the source, with no link.
type Site struct {
	Nodes [2][]*Node

	store      *store
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// mutex guards the fields below and those of the nodes and sessions.
	mutex       sync.Mutex
	assignment  kv.Assignment
	linked      bool
	topology    kv.Topology
	interceptor Interceptor
}

// Interceptor replaces a node's Do. execute runs the request on the store.
type Interceptor func(ctx context.Context, node *Node, request *kv.Request,
	execute func() (*kv.Response, error)) (*kv.Response, error)

// NewSite starts a site. It panics if it cannot listen.
func NewSite() *Site {
	site := &Site{store: newStore(), assignment: kv.Assignment{Cluster: clusterNames[Source], Epoch: 1}}
	site.ctx, site.cancel = context.WithCancel(context.Background())
	site.goroutines.Go(func() { site.store.hub.Run(site.ctx) })
	for cluster, format := range []codec.Format{Source: codec.V1, Target: codec.V2} {
		for range 3 {
			site.Nodes[cluster] = append(site.Nodes[cluster], startNode(site, cluster, format))
		}
	}
	return site
}

// StartSite starts a site that ends with the test.
func StartSite(tb testing.TB) *Site {
	site := NewSite()
	tb.Cleanup(site.Close)
	return site
}

// Close stops every node.
func (s *Site) Close() {
	s.cancel()
	s.goroutines.Wait()
}

// GetConfig returns a client configuration with both clusters.
func (s *Site) GetConfig() client.Config {
	config := client.Config{Group: "group", Clusters: make([]client.Cluster, len(s.Nodes))}
	for cluster, nodes := range s.Nodes {
		for _, node := range nodes {
			config.Clusters[cluster].Protocol = node.format.String()
			config.Clusters[cluster].Endpoints = append(config.Clusters[cluster].Endpoints, node.Address)
		}
	}
	return config
}

// StartClient returns a client that ends with the test.
func StartClient(tb testing.TB, config client.Config) *client.Client {
	tb.Helper()
	started, err := client.New(NewContext(tb), config)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(started.Close)
	return started
}

// FindNode returns the node of c's active session, or nil.
func (s *Site) FindNode(c *client.Client) *Node {
	address := c.GetStatus().Address
	for _, nodes := range s.Nodes {
		for _, node := range nodes {
			if node.Address == address {
				return node
			}
		}
	}
	return nil
}

// Execute runs request on the store, as another client would. It panics on an error.
func (s *Site) Execute(request *kv.Request) kv.Revision {
	response, err := s.store.executeRequest(request)
	if err != nil {
		panic(err)
	}
	return response.Revision
}

// Put writes a key through Execute.
func (s *Site) Put(key, value string) kv.Revision {
	return s.Execute(&kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte(key), Value: []byte(value)}}})
}

// GetRevision returns the store's revision.
func (s *Site) GetRevision() kv.Revision { return s.store.keys.GetRevision() }

// TrimHistory discards the physical history up to the current revision.
func (s *Site) TrimHistory() { s.store.keys.Trim(s.GetRevision()) }

// Assign announces a new assignment to cluster in every node's Notice.
func (s *Site) Assign(cluster int) {
	s.updateState(func() {
		s.assignment = kv.Assignment{Cluster: clusterNames[cluster], Epoch: s.assignment.Epoch + 1}
	})
}

// Fence makes the store reject writes below the next assignment, to cluster, without announcing it.
func (s *Site) Fence(cluster int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	s.store.fence = kv.Assignment{Cluster: clusterNames[cluster], Epoch: s.assignment.Epoch + 1}
}

// SetLinked sets Notice.Linked on every node.
func (s *Site) SetLinked(linked bool) { s.updateState(func() { s.linked = linked }) }

// SetInterceptor sets the interceptor of every node; nil removes it.
func (s *Site) SetInterceptor(interceptor Interceptor) {
	s.updateState(func() { s.interceptor = interceptor })
}

// SetFaults sets the faults of every node of cluster.
func (s *Site) SetFaults(cluster int, faults Faults) {
	for _, node := range s.Nodes[cluster] {
		node.SetFaults(faults)
	}
}

// GetCounts returns the sum of the counts of the nodes of cluster.
func (s *Site) GetCounts(cluster int) Counts {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var counts Counts
	for _, node := range s.Nodes[cluster] {
		counts.Opened += node.openedCount
		counts.AttachMessages += node.attachMessageCount
		for session := range node.sessions {
			counts.Sessions++
			counts.Watches += session.stream.GetWatchCount()
			if session.report.Active {
				counts.Active++
			}
		}
	}
	return counts
}

// Counts describes the sessions of a cluster. Opened and AttachMessages are totals since the start.
type Counts struct {
	Opened, AttachMessages    int
	Sessions, Active, Watches int
}

func (s *Site) updateState(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
	for _, nodes := range s.Nodes {
		for _, node := range nodes {
			for session := range node.sessions {
				session.wakeReceiver()
			}
		}
	}
}

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(tb testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(tb.Context(), Timeout)
	tb.Cleanup(cancel)
	return ctx
}

// WaitUntil fails the test if condition does not hold within Timeout.
func WaitUntil(tb testing.TB, description string, condition func() bool) {
	tb.Helper()
	testsupport.WaitUntil(tb, Timeout, description, condition)
}
