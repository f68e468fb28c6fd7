package etcd

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
)

const (
	// renewalStreamCount bounds the streams of one Renew. etcd renews the leases of a stream one at a time. Before
	// 3.7, each waits until the member has applied its committed entries, which takes tens of milliseconds under load.
	renewalStreamCount = 64
	// maxIdleStreamCount bounds the streams that a member keeps for later renewals.
	maxIdleStreamCount = 8 * renewalStreamCount
	// unanswered is no TTL.
	unanswered = -1
)

// renewalStream has no unanswered request while it is idle.
type renewalStream struct {
	pb.Lease_LeaseKeepAliveClient
	cancel context.CancelFunc
}

// Renew renews leaseIDs roughly in their order. With an error it returns the TTLs of a prefix of them.
// The timeout applies to each answer.
func (c *Client) Renew(ctx context.Context, leaseIDs []int64) ([]int64, error) {
	ctx, selected, endCall, err := c.beginCall(ctx)
	if err != nil {
		return nil, err
	}
	defer endCall()
	if node := c.v2Nodes[selected.address]; node != nil {
		return node.renewLeases(ctx, leaseIDs)
	}
	ttls := slices.Repeat([]int64{unanswered}, len(leaseIDs))
	var streams errgroup.Group
	for first := range min(len(leaseIDs), renewalStreamCount) {
		streams.Go(func() error { return c.renewOnStream(ctx, selected, leaseIDs[first:], ttls[first:]) })
	}
	if err := streams.Wait(); err != nil {
		return ttls[:slices.Index(ttls, unanswered)], err
	}
	return ttls, nil
}

// renewOnStream pipelines the renewals of the leases whose index is a multiple of renewalStreamCount.
func (c *Client) renewOnStream(ctx context.Context, selected *member, leaseIDs, ttls []int64) error {
	stream, err := c.takeRenewalStream(selected)
	if err != nil {
		return err
	}
	stopCancellation, timer := context.AfterFunc(ctx, stream.cancel), time.AfterFunc(callTimeout, stream.cancel)
	defer stopCancellation()
	defer timer.Stop()
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		for index := 0; index < len(leaseIDs); index += renewalStreamCount {
			if stream.Send(&pb.LeaseKeepAliveRequest{ID: leaseIDs[index]}) != nil {
				return // Recv reports the cause.
			}
		}
	}()
	for index := 0; index < len(leaseIDs); index += renewalStreamCount {
		response, err := stream.Recv()
		if err != nil {
			stream.cancel()
			return fmt.Errorf("renew lease %x on etcd member %s: %w", leaseIDs[index], selected.address, err)
		}
		ttls[index] = max(response.TTL, 0)
		timer.Reset(callTimeout)
	}
	<-sent
	idleStreams := selected.idleStreams
	if !stopCancellation() || !timer.Stop() {
		idleStreams = nil
	}
	select {
	case idleStreams <- stream:
	default:
		stream.cancel()
	}
	return nil
}

// takeRenewalStream returns a stream that lasts until the member's calls are cancelled.
func (c *Client) takeRenewalStream(selected *member) (renewalStream, error) {
	for {
		select {
		case idle := <-selected.idleStreams:
			if idle.Context().Err() == nil {
				return idle, nil
			}
			idle.cancel()
		default:
			c.mutex.Lock()
			ctx, cancel := context.WithCancel(selected.callContext)
			c.mutex.Unlock()
			stream, err := pb.NewLeaseClient(selected).LeaseKeepAlive(ctx)
			if err != nil {
				cancel()
			}
			return renewalStream{stream, cancel}, err
		}
	}
}
