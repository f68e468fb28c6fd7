package etcd

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
)

// maxConcurrentLeaseCallCount lets the calls of a cleanup share commits and read barriers.
const maxConcurrentLeaseCallCount = 64

// callForEach makes count calls concurrently, and cancels the others after an error.
func callForEach(ctx context.Context, count int, call func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLeaseCallCount)
	for index := range count {
		group.Go(func() error { return call(ctx, index) })
	}
	return group.Wait()
}

// InspectLeases implements Cluster.
func (c *Client) InspectLeases(ctx context.Context, leaseIDs []int64) ([]*pb.LeaseTimeToLiveResponse, error) {
	leases := make([]*pb.LeaseTimeToLiveResponse, len(leaseIDs))
	return leases, callForEach(ctx, len(leaseIDs), func(ctx context.Context, index int) (err error) {
		leases[index], err = c.InspectLease(ctx, leaseIDs[index], true)
		return err
	})
}
