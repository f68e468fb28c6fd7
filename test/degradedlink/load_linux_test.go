//go:build faults

package degradedlink_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	requestTimeout = 10 * time.Second
	// Each client sends a put and a get in each requestInterval, whether or not the earlier ones have been answered.
	requestInterval = 200 * time.Millisecond
	largeValueBytes = 3000
	leaseTTLSeconds = 10
)

// store is a client of either kind, with a lease that it renews.
type store struct {
	put      func(ctx context.Context, key, value string) error
	get      func(ctx context.Context, key string) error
	hasLease func() bool
}

func (c *cluster) openLibraryClient() store {
	ctx, cancel := context.WithTimeout(c.t.Context(), setupTimeout)
	defer cancel()
	config := client.Config{Group: "group_1", Gateways: c.gateways}
	if !*usesGateway {
		config.Clusters = []client.Cluster{{Protocol: "v1", Endpoints: c.listEndpoints()}}
	}
	opened, err := client.New(ctx, config)
	testsupport.RequireNoError(c.t, err)
	c.t.Cleanup(opened.Close)
	lease, err := opened.Grant(ctx, leaseTTLSeconds*time.Second)
	testsupport.RequireNoError(c.t, err)
	validity := lease.GetValidity()
	return store{
		put: func(ctx context.Context, key, value string) error {
			_, err := opened.Put(ctx, key, []byte(value))
			return err
		},
		get: func(ctx context.Context, key string) error {
			_, _, err := opened.Get(ctx, key)
			return err
		},
		hasLease: func() bool { return validity.Err() == nil },
	}
}

func (c *cluster) openStockClient() store {
	endpoints := c.listEndpoints()
	if *usesGateway {
		endpoints = c.gateways
	}
	opened, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	testsupport.RequireNoError(c.t, err)
	c.t.Cleanup(func() { opened.Close() })
	lease, err := opened.Grant(c.t.Context(), leaseTTLSeconds)
	testsupport.RequireNoError(c.t, err)
	renewals, err := opened.KeepAlive(c.t.Context(), lease.ID)
	testsupport.RequireNoError(c.t, err)
	return store{
		put: func(ctx context.Context, key, value string) error {
			_, err := opened.Put(ctx, key, value)
			return err
		},
		get: func(ctx context.Context, key string) error {
			_, err := opened.Get(ctx, key)
			return err
		},
		hasLease: func() bool {
			for {
				select {
				case _, isOpen := <-renewals:
					if !isOpen {
						return false
					}
				default:
					return true
				}
			}
		},
	}
}

// waitSummary describes the requests of one kind. A failed request has waited until its error.
type waitSummary struct {
	mutex                      sync.Mutex
	longestWait                time.Duration
	requestCount, failureCount int
}

func (s *waitSummary) measureRequest(send func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	start := time.Now()
	err := send(ctx)
	wait := time.Since(start)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.longestWait = max(s.longestWait, wait)
	s.requestCount++
	if err != nil {
		s.failureCount++
	}
}

func (s *waitSummary) String() string {
	return fmt.Sprintf("%.2f s (%d of %d failed)", s.longestWait.Seconds(), s.failureCount, s.requestCount)
}

// clientSet is the clients of one kind.
type clientSet struct {
	name          string
	stores        []store
	writes, reads waitSummary
}

func newClientSet(name string, count int, open func() store) *clientSet {
	set := &clientSet{name: name}
	for range count {
		set.stores = append(set.stores, open())
	}
	return set
}

// startLoad sends requests on goroutines of group until ctx ends. Every second put has valueBytes.
func (s *clientSet) startLoad(ctx context.Context, group *sync.WaitGroup, valueBytes int) {
	for index, opened := range s.stores {
		key, requestCount := fmt.Sprint(s.name, index), 0
		group.Go(func() {
			wakeup.Sleep(ctx, rand.N(requestInterval))
			wakeup.RunEvery(ctx, requestInterval, func() {
				requestCount++
				value := strings.Repeat("v", 10+requestCount%2*valueBytes)
				group.Go(func() {
					s.writes.measureRequest(func(ctx context.Context) error { return opened.put(ctx, key, value) })
				})
				group.Go(func() {
					s.reads.measureRequest(func(ctx context.Context) error { return opened.get(ctx, key) })
				})
			})
		})
	}
}

func (s *clientSet) countLostLeases() (count int) {
	for _, opened := range s.stores {
		if !opened.hasLease() {
			count++
		}
	}
	return count
}
