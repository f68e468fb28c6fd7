package etcd

import (
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/kv"
)

const (
	// pipeBytes is the buffer of each direction between a Client and a v2Node.
	pipeBytes = 256 << 10
	// maxRenewalLeaseCount keeps a renewal within kv.MaxRequestBytes.
	maxRenewalLeaseCount = 4096
)

// v2Node makes one node of a v2 cluster a member for Client: it serves etcd's API inside this process, and calls the
// node in its own protocol. See journal/etcd-to-v2.md.
type v2Node struct {
	address  string
	cluster  kv.ClusterName
	endpoint *wire.EndpointClient
	service  *wire.NodeService
	listener *bufconn.Listener
	server   *grpc.Server
	// status is the latest result of refreshStatus, or the zero value.
	status atomic.Pointer[replication.Status]
}

// newV2Client returns a Client of the v2 cluster planned. dial must add TLS only if planned has no Identity.
func newV2Client(siteName string, planned plan.Cluster, dial network.DialFunc) (*Client, error) {
	credentials, err := security.Load(planned.Identity, security.Identity{Role: security.RoleGateway, Site: siteName},
		security.Identity{Role: security.RoleBridge, Site: siteName})
	if err != nil {
		return nil, err
	}
	dial = credentials.WrapDialer(dial,
		security.Identity{Role: security.RoleNode, Site: siteName, Name: string(planned.Name)})
	nodes := map[string]*v2Node{}
	for _, address := range planned.Endpoints {
		nodes[address] = startV2Node(planned.Name, address, dial)
	}
	dialPipe := func(ctx context.Context, address string) (net.Conn, error) {
		return nodes[address].listener.DialContext(ctx)
	}
	client, err := NewClient(planned.Endpoints, insecure.NewCredentials(), grpc.WithContextDialer(dialPipe))
	if err != nil {
		closeV2Nodes(nodes)
		return nil, err
	}
	client.v2Nodes = nodes
	return client, nil
}

func startV2Node(cluster kv.ClusterName, address string, dial network.DialFunc) *v2Node {
	n := &v2Node{address: address, cluster: cluster, listener: bufconn.Listen(pipeBytes),
		endpoint: wire.NewEndpointClient(codec.V2, address, dial),
		service:  wire.NewNodeService(codec.V2, address, dial)}
	n.status.Store(&replication.Status{})
	n.server = grpc.NewServer(grpc.UnaryInterceptor(n.interceptCall), grpc.MaxRecvMsgSize(math.MaxInt32),
		grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes))
	etcdapi.Register(n.server, n.service, etcdapi.Member{
		Cluster: string(cluster), Name: address, GetStatus: n.getMemberStatus,
		WriteSnapshot: func(ctx context.Context, output io.Writer) error {
			_, err := wire.CopyBackup(ctx, output, n.endpoint)
			return err
		},
	})
	go func() { _ = n.server.Serve(n.listener) }() // Only Stop ends it.
	return n
}

func closeV2Nodes(nodes map[string]*v2Node) {
	for _, node := range nodes {
		node.server.Stop()
		node.service.Close()
		node.endpoint.Close()
	}
}

// Close ends all connections.
func (c *Client) Close() {
	c.memberSet.Close()
	closeV2Nodes(c.v2Nodes)
}

// interceptCall makes etcd's Status ask the node.
func (n *v2Node) interceptCall(ctx context.Context, request any, call *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
) (any, error) {
	if call.FullMethod == pb.Maintenance_Status_FullMethodName {
		if err := n.refreshStatus(ctx); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
	}
	return handle(ctx, request)
}

// readStatus fails for a node of another cluster.
func (n *v2Node) readStatus(ctx context.Context) (*replication.Status, error) {
	own, err := n.endpoint.GetStatus(ctx, nil)
	if err == nil && own.Cluster != n.cluster {
		return nil, kv.NewError(kv.CodeIncompatible, "%s belongs to cluster %q, expected %q", n.address, own.Cluster,
			n.cluster)
	}
	return own, err
}

// refreshStatus fails until the import has finished, as a member does that has not been restored.
func (n *v2Node) refreshStatus(ctx context.Context) error {
	own, err := n.readStatus(ctx)
	if err != nil {
		return err
	}
	if own.Control.IsVacant() {
		return fmt.Errorf("node %s is running, and has no imported snapshot yet", own.Node)
	}
	n.status.Store(own)
	return nil
}

func (n *v2Node) getMemberStatus() etcdapi.MemberStatus {
	own := n.status.Load()
	converted := etcdapi.MemberStatus{Leader: own.Leader, Keyspace: own.Control.Link.Keyspace, Term: own.Term,
		Revision: own.Position.Revision, DataBytes: own.DatabaseBytes}
	if own.IsLeader {
		converted.Leader = n.address
	}
	return converted
}

// nameStatus gives converted, which comes from etcd's Status, the node's own names.
func (n *v2Node) nameStatus(converted *replication.Status) {
	own := n.status.Load()
	converted.Node, converted.Leader, converted.Instance = own.Node, own.Leader, own.Instance
}

func (n *v2Node) getMetrics() memberMetrics {
	own := n.status.Load()
	return memberMetrics{quotaBytes: own.MaxDatabaseBytes, expiredLeaseCount: own.ExpiredLeaseCount}
}

// renewLeases is Client.Renew. A keepalive stream would subtract its delay from each TTL, which then looks like that
// of an older lease with the same id.
func (n *v2Node) renewLeases(ctx context.Context, leaseIDs []int64) (ttls []int64, err error) {
	for chunk := range slices.Chunk(leaseIDs, maxRenewalLeaseCount) {
		renewal := &kv.RenewRequest{}
		for _, leaseID := range chunk {
			renewal.IDs = append(renewal.IDs, kv.LeaseID(leaseID))
		}
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		response, err := n.service.Do(callContext, &kv.Request{Renew: renewal})
		cancel()
		if err != nil {
			return ttls, status.Errorf(codes.Unavailable, "renew %d leases on %s: %v", len(chunk), n.address, err)
		}
		for _, lease := range response.Leases {
			ttls = append(ttls, lease.TTLSeconds)
		}
	}
	return ttls, nil
}
