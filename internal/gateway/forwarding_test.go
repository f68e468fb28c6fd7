package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// callTimeout outlasts a node's start.
const callTimeout = 20 * time.Second

func (s *site) connectLibrary(clusters ...client.Cluster) *client.Client {
	s.tb.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	library, err := client.New(ctx, client.Config{Clusters: clusters, Group: "native", DisableDiscovery: true})
	testsupport.RequireNoError(s.tb, err)
	s.tb.Cleanup(library.Close)
	return library
}

// requireServed uses a watch, a lease, a write and a read of a new stock client and a new library client of address.
func (s *site) requireServed(address string) {
	s.tb.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	etcd := s.connectEtcd([]string{address})
	defer etcd.Close()
	lease, err := etcd.Grant(ctx, 60)
	testsupport.RequireNoError(s.tb, err)
	ctx = clientv3.WithRequireLeader(ctx)
	_, err = etcd.KeepAliveOnce(ctx, lease.ID)
	testsupport.RequireNoError(s.tb, err)
	stockWatch := etcd.Watch(ctx, "key")

	library := s.connectLibrary(client.Cluster{Protocol: "v1", Endpoints: []string{address}})
	defer library.Close()
	libraryWatch, err := library.Watch(ctx, kv.KeyRange{Key: []byte("key")}, client.WatchOptions{})
	testsupport.RequireNoError(s.tb, err)
	written, err := library.Do(ctx, newPut("key"))
	testsupport.RequireNoError(s.tb, err)
	s.expectEvent(stockWatch, int64(written.Revision))
	events, err := libraryWatch.Next(ctx)
	read, readErr := etcd.Get(ctx, "key")
	testsupport.RequireNoError(s.tb, errors.Join(err, readErr))
	if len(events) != 1 || events[0].KV.ModRevision != written.Revision ||
		read.Kvs[0].ModRevision != int64(written.Revision) {
		s.tb.Fatalf("the library's watch delivered %v and a read %v, expected revision %d", events, read.Kvs,
			written.Revision)
	}
}

func newPut(key string) *kv.Request {
	return &kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte(key)}}}
}

func TestRetiredNodesServeClientsThatWereOffline(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.runSteps("seed", "move all", "promote", "retire")
	for _, address := range slices.Concat(s.Source.Endpoints, s.ListGateways()) {
		s.requireServed(address)
	}

	// A client that lists both clusters leaves the retired addresses, and status names the others.
	source := client.Cluster{Protocol: "v1", Endpoints: s.Source.Endpoints}
	both := s.connectLibrary(source, client.Cluster{Protocol: "v2", Endpoints: s.Target.Endpoints})
	s.connectLibrary(source)
	s.connectFromHost("127.0.0.2", s.Source.Endpoints[:1])
	s.waitUntil(func() error {
		status, err := s.orchestrator.GetStatus(s.ctx)
		if err != nil {
			return err
		}
		const expected = "[{127.0.0.1 cutover 1 0 false } {127.0.0.2 clientv3 1 0 false }]"
		if hosts, cluster := fmt.Sprint(status.Sites[0].EtcdHosts), both.GetStatus().Cluster; hosts != expected ||
			cluster != s.Target.Name {
			return fmt.Errorf("the hosts are %s and the client of both is on %s, expected %s and the target", hosts,
				cluster, expected)
		}
		return nil
	})
}

func TestRetiredNodeRestartsWithoutQuorum(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.runSteps("seed", "move all", "promote")
	nodes := s.testbed.Select(0, testbed.RoleSource)
	index := slices.IndexFunc(s.monitor.Source.GetView().Nodes, func(node cluster.NodeView) bool {
		return !node.Status.IsLeader
	})
	restartUnaware := nodes[index : index+1].Kill()
	s.runSteps("retire")
	other := (index + 1) % len(nodes)
	restartAware := nodes[other : other+1].Kill()
	slices.DeleteFunc(slices.Clone(nodes), func(node *testbed.Process) bool {
		return node == nodes[index] || node == nodes[other]
	}).Terminate()

	restartUnaware()
	s.requireServed(s.Source.Endpoints[index])
	restartAware()
	s.requireServed(s.Source.Endpoints[other])
}

func TestWriteTakesEffectOnceOnEveryPath(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	send := func(format codec.Format, address string, request *kv.Request) (*kv.Response, error) {
		connection, err := wire.DialSession(s.ctx, format, address, kv.Hello{Group: "native"}, nil)
		if err != nil {
			return nil, err
		}
		defer connection.Close()
		return connection.Do(s.ctx, request)
	}
	before := s.connectLibrary(client.Cluster{Protocol: "v1", Endpoints: s.Source.Endpoints})
	request := newPut("repeated")
	request.ID, request.OldestPending, request.Group = kv.RequestID{Writer: 7, Sequence: 1}, 1, "native"
	request.Floor = before.GetFloor()
	before.Close()
	first, err := send(codec.V1, s.Source.Endpoints[0], request)
	testsupport.RequireNoError(t, err)
	s.runSteps("seed", "move all", "promote", "retire")

	for _, address := range []string{s.ListGateways()[0], s.Source.Endpoints[1]} {
		repeated, err := send(codec.V1, address, request)
		if err != nil || repeated.Revision != first.Revision {
			t.Fatalf("the repetition at %s returned %v and %v, expected revision %d", address, repeated, err,
				first.Revision)
		}
		fenced := *request
		fenced.ID.Sequence, fenced.GroupEpoch = 2, 1
		if _, err := send(codec.V1, address, &fenced); !errors.Is(err, kv.ErrFenced) ||
			kv.ConvertError(err).Assignment.Cluster != s.Target.Name {
			t.Errorf("a write of an old group epoch at %s returned %v, expected the assignment to the target", address,
				err)
		}
		ahead := &kv.Request{
			GetRevision: &kv.RevisionRequest{}, Monotonic: true, Floor: first.Revision + 1000,
			Timeout: 300 * time.Millisecond,
		}
		if response, err := send(codec.V1, address, ahead); err == nil {
			t.Errorf("a read at %s with minimum revision %d returned revision %d", address, ahead.Floor,
				response.Revision)
		}
	}
}

// openRawWatch returns a stream that nothing reopens.
func (s *site) openRawWatch(address string) pb.Watch_WatchClient {
	s.tb.Helper()
	stream, err := pb.NewWatchClient(s.connectEtcd([]string{address}).ActiveConnection()).Watch(s.ctx,
		grpc.WaitForReady(true))
	testsupport.RequireNoError(s.tb, err)
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}
	testsupport.RequireNoError(s.tb, stream.Send(&pb.WatchRequest{RequestUnion: create}))
	_, err = stream.Recv()
	testsupport.RequireNoError(s.tb, err)
	return stream
}

func (s *site) expectRawEvent(stream pb.Watch_WatchClient, revision int64) {
	s.tb.Helper()
	response, err := stream.Recv()
	if err != nil || len(response.Events) != 1 || response.Events[0].Kv.ModRevision != revision {
		s.tb.Fatalf("the stream returned %v and %v, expected one event at revision %d", response, err, revision)
	}
}

// waitForGatewayWatches waits until count watches of gateways are on the target.
func (s *site) waitForGatewayWatches(count int64) {
	s.tb.Helper()
	s.waitUntil(func() error {
		var actual int64
		for _, status := range s.monitor.Target.GetView().GetRecent() {
			for _, group := range status.Groups {
				actual += group.WatchCount
			}
		}
		if actual != count {
			return fmt.Errorf("the target has %d watches, expected %d", actual, count)
		}
		return nil
	})
}

func TestWatchFollowsTheMoveAndOutlivesEachGateway(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	stream, etcd := s.openRawWatch(s.Source.Endpoints[0]), s.connectEtcd(s.Source.Endpoints)
	checkStream := func(watchCount int64) {
		t.Helper()
		s.waitForGatewayWatches(watchCount)
		s.expectRawEvent(stream, s.putKey(etcd, "key", ""))
	}
	s.runSteps("seed", "move all")
	checkStream(1)
	s.runSteps("rollback all")
	checkStream(0)
	s.runSteps("move all")
	checkStream(1)

	bridges := s.testbed.Select(0, testbed.RoleBridge)
	restartFirst := bridges[:1].Kill()
	checkStream(1)
	// The source is still the primary, and needs no gateway.
	restartSecond := bridges[1:].Kill()
	checkStream(0)
	restartFirst()
	restartSecond()
	checkStream(1)
}

func TestRetireNeedsEachNodeToReachAGateway(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.runSteps("seed", "move all", "promote")
	index := slices.IndexFunc(s.monitor.Source.GetView().Nodes, func(node cluster.NodeView) bool {
		return !node.Status.IsLeader
	})
	heal := s.testbed.Select(0, testbed.RoleSource)[index : index+1].Partition(fault.ClassLink)
	s.waitUntil(func() error {
		if status := s.monitor.Source.GetView().Nodes[index].Status; status.Forwarding.IsReady {
			return errors.New("the partitioned node reports that it reaches a gateway")
		}
		return nil
	})
	expected := fmt.Sprintf("node site-1-source-%d reaches no gateway", index+1)
	if err := s.issueStep("retire"); !strings.Contains(fmt.Sprint(err), expected) {
		t.Fatalf("retire returned %v, expected a refusal with %q", err, expected)
	}
	heal()
	s.runSteps("retire")
}
