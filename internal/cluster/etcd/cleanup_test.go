package etcd

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// barrierCluster answers no inspection until maxConcurrentLeaseCallCount have begun. Each lease has a long TTL.
type barrierCluster struct {
	Cluster
	callCount atomic.Int64
	isReached chan struct{}
}

func (c *barrierCluster) InspectLeases(ctx context.Context, leaseIDs []int64) ([]*pb.LeaseTimeToLiveResponse, error) {
	leases := slices.Repeat([]*pb.LeaseTimeToLiveResponse{{GrantedTTL: 3600}}, len(leaseIDs))
	return leases, callForEach(ctx, len(leaseIDs), func(ctx context.Context, _ int) error {
		if c.callCount.Add(1) == maxConcurrentLeaseCallCount {
			close(c.isReached)
		}
		select {
		case <-c.isReached:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

func TestLeaseCallsOverlap(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), snapshotIdleTimeout)
	defer cancel()
	site, leaseIDs := Site{Clusters: [2]Cluster{&barrierCluster{isReached: make(chan struct{})}}}, make([]int64, 250)
	for index := range leaseIDs {
		leaseIDs[index] = int64(1 + index)
	}
	if longIDs, err := site.waitForShortLeases(ctx, protocol.Source, leaseIDs); !slices.Equal(longIDs, leaseIDs) {
		t.Errorf("the long leases are %v with error %v, expected all %d", longIDs, err, len(leaseIDs))
	}
}
