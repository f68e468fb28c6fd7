package gateway_test

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/gateway"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/test/testsupport"
)

// TestSlowStreamDelaysNoOther stalls a stream on each client of the pool, past every buffer on the way.
func TestSlowStreamDelaysNoOther(t *testing.T) {
	t.Parallel()
	const stalledCount, putCount = 8, 40
	s := startSite(t)
	endpoints := s.ListGateways()[:1]
	// These streams are not resumed, so they must not identify as clientv3, whose streams end after an outage of 1 s.
	stalling, err := grpc.NewClient(endpoints[0], grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10))
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { stalling.Close() })
	var stalled []pb.Watch_WatchClient
	for range stalledCount {
		stream, err := pb.NewWatchClient(stalling).Watch(s.ctx, grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(1<<30))
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t,
			stream.Send(&pb.WatchRequest{
				RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}},
			}))
		_, err = stream.Recv()
		testsupport.RequireNoError(t, err)
		stalled = append(stalled, stream)
	}

	etcd := s.connectEtcd(endpoints)
	watch := etcd.Watch(s.ctx, "key")
	var revisions []int64
	for range putCount {
		revisions = append(revisions, s.putKey(etcd, "key", strings.Repeat("v", 128<<10)))
		s.expectEvent(watch, revisions[len(revisions)-1])
	}

	// The stalled streams have lost nothing, and their progress does not overtake their events.
	for _, stream := range stalled {
		testsupport.RequireNoError(t,
			stream.Send(&pb.WatchRequest{
				RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}},
			}))
		var received []int64
		for {
			response, err := stream.Recv()
			testsupport.RequireNoError(t, err)
			if len(response.Events) == 0 {
				break
			}
			for _, event := range response.Events {
				received = append(received, event.Kv.ModRevision)
			}
		}
		if !slices.Equal(received, revisions) {
			t.Fatalf("a stalled stream delivered revisions %v before its progress, expected %v", received, revisions)
		}
	}
}

func TestShutdownFailsNoCall(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	stopped := make(chan error, 1)
	go func() {
		stopped <- gateway.Serve(ctx, listener, gateway.Config{
			Site: s.Site, Own: s.ListAllGateways()[0], Dial: network.DialTCP, Source: s.monitor.Source,
			Target: s.monitor.Target,
			Queue:  admission.NewQueue(), EtcdClients: &etcdconn.Table{IsGateway: true},
			Logger: slog.New(slog.DiscardHandler),
		})
	}()
	etcd := s.connectEtcd([]string{listener.Addr().String()})
	watch := etcd.Watch(s.ctx, "key")
	etcd.SetEndpoints(listener.Addr().String(), s.ListGateways()[1])

	stop()
	for len(stopped) == 0 {
		s.expectEvent(watch, s.putKey(etcd, "key", "during the shutdown"))
	}
	testsupport.RequireNoError(t, <-stopped)
	s.expectEvent(watch, s.putKey(etcd, "key", "after the shutdown"))
}

// BenchmarkLatency compares one request at a time to the retired site's target: direct, and through a gateway.
func BenchmarkLatency(b *testing.B) {
	s := startSite(b)
	s.runSteps("seed", "move all", "promote", "retire")
	etcd := s.connectEtcd(s.ListGateways())
	// Like the gateways' pools, the direct clients are spread over the nodes.
	var libraries []*client.Client
	for _, endpoint := range s.Target.Endpoints {
		library, err := client.New(s.ctx,
			client.Config{Clusters: []client.Cluster{{Protocol: "v2", Endpoints: []string{endpoint}}}})
		testsupport.RequireNoError(b, err)
		b.Cleanup(library.Close)
		libraries = append(libraries, library)
	}
	value := strings.Repeat("v", 256)
	for name, senders := range map[string][2]func(*client.Client) error{
		"put": {
			func(library *client.Client) error { return getError(library.Put(s.ctx, "key", []byte(value))) },
			func(*client.Client) error { return getError(etcd.Put(s.ctx, "key", value)) },
		},
		"get": {
			func(library *client.Client) error { _, _, err := library.Get(s.ctx, "key"); return err },
			func(*client.Client) error { return getError(etcd.Do(s.ctx, clientv3.OpGet("key"))) },
		},
	} {
		b.Run(name, func(b *testing.B) {
			var latencies [2][]time.Duration
			for round := 0; b.Loop(); round++ {
				for path, send := range senders {
					start := time.Now()
					testsupport.RequireNoError(b, send(libraries[round%len(libraries)]))
					latencies[path] = append(latencies[path], time.Since(start))
				}
			}
			for path, unit := range []string{"direct", "gateway"} {
				slices.Sort(latencies[path])
				b.ReportMetric(float64(latencies[path][len(latencies[path])/2].Microseconds()), unit+"-p50-us")
				b.ReportMetric(float64(latencies[path][len(latencies[path])*99/100].Microseconds()), unit+"-p99-us")
			}
		})
	}
}

func getError[T any](_ T, err error) error { return err }
