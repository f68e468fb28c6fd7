package etcdapi_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/consensus/disk/diskv1"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const testTimeout = 60 * time.Second

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %v, expected %v", name, actual, expected)
	}
}

// runUntilCleanup runs task until the test ends.
func runUntilCleanup(t *testing.T, task func(context.Context) error) {
	var group sync.WaitGroup
	group.Go(func() {
		if err := task(t.Context()); err != nil && t.Context().Err() == nil {
			t.Errorf("task failed: %v", err)
		}
	})
	t.Cleanup(group.Wait)
}

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// startNode starts a v1 cluster of one node on a real disk, and waits until it serves.
func startNode(t *testing.T) *store.Node {
	disk, err := diskv1.Open(t.TempDir())
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { disk.Close() })
	listener := listenOnLoopback(t)
	node, err := store.Open(store.Config{
		Cluster: "source", Name: "n1", Peers: []consensus.Peer{{Name: "n1", Address: listener.Addr().String()}},
		PeerListener: listener, DialPeer: network.NewDialer(network.ClassPeer), Disk: disk,
		Logger: slog.New(slog.DiscardHandler),
	})
	testsupport.RequireNoError(t, err)
	runUntilCleanup(t, node.Run)
	_, err = node.Execute(newContext(t), &replication.Command{Init: &replication.InitCommand{Keyspace: 1}})
	testsupport.RequireNoError(t, err)
	return node
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// fixture is a stock etcd client of a v1 listener.
type fixture struct {
	*clientv3.Client
	t   *testing.T
	ctx context.Context
}

func newMember() etcdapi.Member {
	return etcdapi.Member{Cluster: "source", Name: "n1", GetStatus: func() etcdapi.MemberStatus {
		return etcdapi.MemberStatus{Leader: "n1", Term: 7}
	}}
}

func serveService(t *testing.T, service kv.Service, member etcdapi.Member) *fixture {
	listener := listenOnLoopback(t)
	member.ClientURLs = []string{"http://" + listener.Addr().String()}
	backend := wireserver.Backend{RegisterGRPC: func(server grpc.ServiceRegistrar) {
		etcdapi.Register(server, service, member)
	}}
	runUntilCleanup(t, func(ctx context.Context) error { return wireserver.Serve(ctx, codec.V1, listener, backend) })
	client, err := clientv3.New(clientv3.Config{
		Endpoints: member.ClientURLs, RejectOldCluster: true, DialTimeout: testTimeout,
	})
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return &fixture{Client: client, t: t, ctx: newContext(t)}
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	return serveService(t, startNode(t), newMember())
}

func (f *fixture) put(key, value string, options ...clientv3.OpOption) *clientv3.PutResponse {
	f.t.Helper()
	response, err := f.Put(f.ctx, key, value, options...)
	testsupport.RequireNoError(f.t, err)
	return response
}

func (f *fixture) get(key string, options ...clientv3.OpOption) *clientv3.GetResponse {
	f.t.Helper()
	response, err := f.Get(f.ctx, key, options...)
	testsupport.RequireNoError(f.t, err)
	return response
}

func (f *fixture) grant(ttlSeconds int64) clientv3.LeaseID {
	f.t.Helper()
	response, err := f.Grant(f.ctx, ttlSeconds)
	testsupport.RequireNoError(f.t, err)
	return response.ID
}

// rawWatch is a watch stream without clientv3's processing.
type rawWatch struct {
	t      *testing.T
	stream pb.Watch_WatchClient
}

func (f *fixture) openRawWatch(ctx context.Context) rawWatch {
	stream, err := pb.NewWatchClient(f.ActiveConnection()).Watch(ctx)
	testsupport.RequireNoError(f.t, err)
	return rawWatch{f.t, stream}
}

func (w rawWatch) receiveResponse() *pb.WatchResponse {
	w.t.Helper()
	response, err := w.stream.Recv()
	testsupport.RequireNoError(w.t, err)
	return response
}

func (w rawWatch) createWatch(request *pb.WatchCreateRequest) *pb.WatchResponse {
	w.t.Helper()
	testsupport.RequireNoError(w.t,
		w.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
	response := w.receiveResponse()
	requireEqual(w.t, "created", response.Created, true)
	return response
}

func (w rawWatch) cancelWatch(id int64) {
	testsupport.RequireNoError(w.t,
		w.stream.Send(&pb.WatchRequest{
			RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}},
		}))
}

// connectNpm returns a connection with the user agent of the npm package.
func connectNpm(t *testing.T, address string) *grpc.ClientConn {
	return connectRaw(t, strings.TrimPrefix(address, "http://"), grpc.WithUserAgent("grpc-node-js/1.9.0"))
}

// openKeepaliveStream returns a stream that has renewed the lease id once.
func openKeepaliveStream(t *testing.T, connection *grpc.ClientConn, id clientv3.LeaseID) pb.Lease_LeaseKeepAliveClient {
	t.Helper()
	stream, err := pb.NewLeaseClient(connection).LeaseKeepAlive(newContext(t))
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, renewLease(stream, id))
	return stream
}

func renewLease(stream pb.Lease_LeaseKeepAliveClient, id clientv3.LeaseID) error {
	_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}) // Recv reports the error.
	_, err := stream.Recv()
	return err
}
