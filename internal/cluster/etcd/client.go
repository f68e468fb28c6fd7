package etcd

import (
	"context"
	"errors"
	"io"
	"math"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// callTimeout exceeds an election with etcd's default settings.
const callTimeout = 3 * time.Second

// SystemClock is the Clock of a real process.
type SystemClock struct{}

var processStart = time.Now()

// GetTime returns the time since the process started.
func (SystemClock) GetTime() time.Duration { return time.Since(processStart) }

// Sleep returns early if ctx ends.
func (SystemClock) Sleep(ctx context.Context, duration time.Duration) error {
	wakeup.Sleep(ctx, duration)
	return ctx.Err()
}

// Client is a Cluster of real etcd members. It calls one member until that fails, and repeats no call.
type Client struct {
	members []*grpc.ClientConn
	// failureCount selects the current member.
	failureCount atomic.Uint64
}

// NewClient returns a client of the members at addresses, which are host:port pairs.
func NewClient(addresses []string, transportCredentials credentials.TransportCredentials) (*Client, error) {
	if len(addresses) == 0 {
		return nil, errors.New("an etcd cluster needs at least one address")
	}
	// A restored standby must be reached before its shortest lease expires.
	reconnection := backoff.Config{BaseDelay: idleInterval, Multiplier: 1, MaxDelay: idleInterval}
	client := &Client{}
	for _, address := range addresses {
		member, err := grpc.NewClient(address, grpc.WithTransportCredentials(transportCredentials),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnection, MinConnectTimeout: callTimeout}),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
		if err != nil {
			client.Close()
			return nil, err
		}
		client.members = append(client.members, member)
	}
	return client, nil
}

// Close ends all connections.
func (c *Client) Close() {
	for _, member := range c.members {
		member.Close()
	}
}

// selectMember returns the current member, and a function that leaves it unless err is nil or etcd's refusal.
func (c *Client) selectMember() (*grpc.ClientConn, func(err error)) {
	failureCount := c.failureCount.Load()
	return c.members[failureCount%uint64(len(c.members))], func(err error) {
		if err != nil && !isRefusal(err) {
			c.failureCount.CompareAndSwap(failureCount, failureCount+1)
		}
	}
}

func (c *Client) invoke(ctx context.Context, method string, request, response any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	member, recordResult := c.selectMember()
	err := member.Invoke(ctx, method, request, response)
	recordResult(err)
	return err
}

// Txn implements Cluster.
func (c *Client) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	var response pb.TxnResponse
	return &response, c.invoke(ctx, pb.KV_Txn_FullMethodName, request, &response)
}

// Grant implements Cluster.
func (c *Client) Grant(ctx context.Context, lease protocol.Lease) (protocol.Lease, error) {
	var response pb.LeaseGrantResponse
	request := &pb.LeaseGrantRequest{ID: lease.ID, TTL: lease.TTL}
	err := c.invoke(ctx, pb.Lease_LeaseGrant_FullMethodName, request, &response)
	return protocol.Lease{ID: response.ID, TTL: response.TTL}, err
}

// Revoke implements Cluster.
func (c *Client) Revoke(ctx context.Context, leaseID int64) error {
	request := &pb.LeaseRevokeRequest{ID: leaseID}
	return c.invoke(ctx, pb.Lease_LeaseRevoke_FullMethodName, request, &pb.LeaseRevokeResponse{})
}

// Compact implements Cluster.
func (c *Client) Compact(ctx context.Context, revision int64) error {
	request := &pb.CompactionRequest{Revision: revision}
	return c.invoke(ctx, pb.KV_Compact_FullMethodName, request, &pb.CompactionResponse{})
}

// Renew pipelines the renewals on one stream. The timeout applies to each answer.
func (c *Client) Renew(ctx context.Context, leaseIDs []int64) (ttls []int64, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(callTimeout, cancel)
	defer timer.Stop()
	member, recordResult := c.selectMember()
	defer func() { recordResult(err) }()
	stream, err := pb.NewLeaseClient(member).LeaseKeepAlive(ctx)
	if err != nil {
		return nil, err
	}
	go func() {
		for _, leaseID := range leaseIDs {
			if stream.Send(&pb.LeaseKeepAliveRequest{ID: leaseID}) != nil {
				return // Recv reports the cause.
			}
		}
	}()
	for range leaseIDs {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return ttls, err
		}
		ttls = append(ttls, max(response.TTL, 0))
		timer.Reset(callTimeout)
	}
	return ttls, nil
}
