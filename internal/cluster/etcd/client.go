package etcd

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

const (
	// callTimeout exceeds an election with etcd's default settings.
	callTimeout = 3 * time.Second
	// snapshotIdleTimeout bounds the wait for each part of a snapshot.
	snapshotIdleTimeout = time.Minute
	// windowBytes is static, because a dynamic window costs a ping and its answer for each message.
	windowBytes = 4 << 20
)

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

// Client is a Cluster of real etcd members. It calls the leader, or else a member that has a quorum, and repeats no
// call to etcd. A call without a deadline gets callTimeout.
type Client struct {
	*memberSet
	credentials credentials.TransportCredentials
	// dialMember returns a new connection, which connects at its first call.
	dialMember func(address string, _ credentials.TransportCredentials) (*grpc.ClientConn, error)
	stateReads *Batcher[struct{}, *pb.TxnResponse]
	// v2Nodes holds the node behind each member's address. It is nil for etcd.
	v2Nodes   map[string]*v2Node
	v2Writers writerPool

	snapshotBackoff snapshotBackoff
}

// NewClient returns a client of the members at addresses, which are host:port pairs. It probes them until Close.
func NewClient(addresses []string, transportCredentials credentials.TransportCredentials,
	options ...grpc.DialOption,
) (*Client, error) {
	// A restored standby must be reached before its shortest lease expires.
	reconnection := backoff.Config{BaseDelay: idleInterval, Multiplier: 1, MaxDelay: idleInterval}
	options = append([]grpc.DialOption{
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnection, MinConnectTimeout: callTimeout}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
	}, options...)
	dialMember := func(address string, used credentials.TransportCredentials) (*grpc.ClientConn, error) {
		// The dialer resolves a name for each connection, so a member may move.
		return grpc.NewClient("passthrough:///"+address,
			append(slices.Clip(options), grpc.WithTransportCredentials(used))...)
	}
	members, err := newMemberSet(addresses,
		func(address string) (*grpc.ClientConn, error) { return dialMember(address, transportCredentials) })
	if err != nil {
		return nil, err
	}
	client := &Client{memberSet: members, credentials: transportCredentials, dialMember: dialMember}
	client.stateReads = NewBatcher(1, func([]struct{}) (*pb.TxnResponse, error) {
		return client.sendTxn(context.Background(), protocol.NewStateRequest(0))
	}).addSpareWorkers()
	return client, nil
}

func (c *Client) invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	return c.callMember(ctx, func(ctx context.Context, selected *member) error {
		return selected.Invoke(ctx, method, request, response, options...)
	})
}

func (c *Client) callMember(ctx context.Context, call func(context.Context, *member) error) error {
	return c.callSelected(ctx, c.selectMember, call)
}

func (c *Client) callSelected(ctx context.Context, selectCallee func() *member,
	call func(context.Context, *member) error,
) error {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, callTimeout)
		defer cancel()
	}
	ctx, selected, endCall, err := c.beginCall(ctx, selectCallee)
	if err != nil {
		return err
	}
	defer endCall()
	err = call(ctx, selected)
	switch {
	case err == nil:
		c.recordAnswer(selected)
	case status.Convert(err).Message() == rpctypes.ErrTooManyRequests.Error():
		return rpctypes.ErrGRPCRequestTooManyRequests // etcd sends this refusal of a proposal with the code Unknown.
	case errors.Is(context.Cause(ctx), errAbandoned):
		return status.Errorf(codes.Unavailable, "etcd member %s: %v", selected.address, errAbandoned)
	}
	return err
}

// Txn implements Cluster. Concurrent reads of the state share one call, which starts after all of them.
func (c *Client) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if request == protocol.NewStateRequest(0) {
		response, _, err := c.stateReads.Submit(ctx)
		return response, err
	}
	return c.sendTxn(ctx, request)
}

func (c *Client) sendTxn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if c.v2Nodes != nil {
		return c.sendV2Txn(ctx, request)
	}
	if protocol.IsReadOnly(request) {
		ctx = markRepeatableRead(ctx)
	}
	var response pb.TxnResponse
	var options []grpc.CallOption
	if limitBytes := getReplyLimit(ctx); limitBytes != 0 {
		options = append(options, grpc.MaxCallRecvMsgSize(max(limitBytes, minEtcdReplyLimit)))
	}
	return &response, c.invoke(ctx, pb.KV_Txn_FullMethodName, request, &response, options...)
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

// ListLeaseIDs implements Cluster. A member lists the leases that it has applied, so a linearizable read comes first.
func (c *Client) ListLeaseIDs(ctx context.Context) (leaseIDs []int64, err error) {
	err = c.callMember(ctx, func(ctx context.Context, selected *member) error {
		if _, err := selected.readHeader(ctx); err != nil {
			return err
		}
		response, err := pb.NewLeaseClient(selected).LeaseLeases(ctx, &pb.LeaseLeasesRequest{})
		for _, lease := range response.GetLeases() {
			leaseIDs = append(leaseIDs, lease.ID)
		}
		return err
	})
	return leaseIDs, err
}

// InspectLease implements Cluster.
func (c *Client) InspectLease(ctx context.Context, leaseID int64, withKeys bool) (*pb.LeaseTimeToLiveResponse, error) {
	var response pb.LeaseTimeToLiveResponse
	request := &pb.LeaseTimeToLiveRequest{ID: leaseID, Keys: withKeys}
	return &response, c.callSelected(ctx, c.selectLeader, func(ctx context.Context, selected *member) error {
		return selected.Invoke(ctx, pb.Lease_LeaseTimeToLive_FullMethodName, request, &response)
	})
}

// WriteSnapshot copies to output a snapshot that holds every write from before the call. It prefers a follower,
// because the copy slows its member, and the leader has the clients' calls.
func (c *Client) WriteSnapshot(ctx context.Context, output io.Writer) error {
	_, selected, endCall, err := c.beginCall(ctx, c.selectMember)
	if err != nil {
		return err
	}
	endCall() // A long copy must outlast an election or a stall, which cancel the member's other calls.
	if c.v2Nodes == nil {
		selected = cmp.Or(c.findUsableFollower(), selected)
	}
	readContext, cancel := context.WithTimeout(ctx, snapshotIdleTimeout)
	defer cancel()
	if _, err := selected.readHeader(readContext); err != nil {
		return err
	}
	return selected.copySnapshot(ctx, output)
}

// copySnapshot writes to output a snapshot that holds every write which the member has applied.
func (m *member) copySnapshot(ctx context.Context, output io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(snapshotIdleTimeout, cancel)
	defer timer.Stop()
	stream, err := pb.NewMaintenanceClient(m).Snapshot(ctx, &pb.SnapshotRequest{})
	for err == nil {
		var response *pb.SnapshotResponse
		if response, err = stream.Recv(); err == nil {
			_, err = output.Write(response.Blob)
			timer.Reset(snapshotIdleTimeout)
		} else if errors.Is(err, io.EOF) {
			return nil
		}
	}
	return err
}

// Compact implements Cluster.
func (c *Client) Compact(ctx context.Context, revision int64) error {
	request := &pb.CompactionRequest{Revision: revision}
	return c.invoke(ctx, pb.KV_Compact_FullMethodName, request, &pb.CompactionResponse{})
}
