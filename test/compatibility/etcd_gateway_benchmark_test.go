//go:build external

package compatibility

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/hoststat"
	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/test/testsupport"
)

var (
	gatewayKeyCount   = flag.Int("keys", 200_000, "keys of BenchmarkEtcdGateway")
	gatewayLeaseCount = flag.Int("leases", 60_000, "leases of BenchmarkEtcdGateway")
)

const gatewayPhaseDuration = 3 * time.Second

// gatewayBenchmark is one member with TLS, and one gateway that runs only while it is measured.
type gatewayBenchmark struct {
	*etcdSite
	leaseIDs []int64
	value    string
}

// BenchmarkEtcdGateway alternates between etcd and a gateway in front of it, which uses anchors. Run it with
// -benchtime 1x.
func BenchmarkEtcdGateway(b *testing.B) {
	s := &gatewayBenchmark{etcdSite: newEtcdSite(b, 1), value: strings.Repeat("x", 256)}
	s.startMember(0, 0, false, "--quota-backend-bytes", fmt.Sprint(8<<30))
	s.waitForEndpoints(s.Source.Endpoints...)
	testsupport.RequireNoError(b, testbed.InitializeEtcdSource(b.Context(), s.Site))
	s.preload(b)
	for _, phase := range []struct {
		name        string
		callerCount int
		call        func(context.Context, *clientv3.Client) error
	}{
		{"put-1", 1, s.putKey}, {"put-256", 256, s.putKey}, {"get-1", 1, s.getKey}, {"get-256", 256, s.getKey},
		{"list-10000", 1, s.listKeys}, {"grant-64", 64, s.grantLease}, {"renew-100x64", 64, s.renewLeases},
		{"catch-up-60x50000", 1, s.resumeWatches},
	} {
		for _, path := range slices.Repeat([]string{"direct", "gateway"}, 3) {
			b.Run(phase.name+"/"+path, func(b *testing.B) {
				s.measure(b, path == "gateway", phase.callerCount, phase.call)
			})
		}
	}
}

func (s *gatewayBenchmark) preload(b *testing.B) {
	client := s.newClient(s.Source.Endpoints...)
	s.leaseIDs = make([]int64, *gatewayLeaseCount)
	runConcurrently(b, len(s.leaseIDs), func(index int) error {
		s.leaseIDs[index] = int64(index + 1)
		_, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseGrant(b.Context(),
			&pb.LeaseGrantRequest{ID: s.leaseIDs[index], TTL: 3600})
		return err
	})
	runConcurrently(b, *gatewayKeyCount/100, func(chunk int) error {
		puts := make([]clientv3.Op, 100)
		for index := range puts {
			puts[index] = clientv3.OpPut(fmt.Sprintf("key%08d", 100*chunk+index), s.value)
		}
		_, err := client.Txn(b.Context()).Then(puts...).Commit()
		return err
	})
	connections, err := etcd.OpenSite(s.Site, network.DialTCP)
	testsupport.RequireNoError(b, err)
	defer connections.Close()
	start, epoch := time.Now(), protocol.Epoch{Number: 1, Mode: protocol.ModeReconciling}
	writeEpoch(b, client, epoch)
	testsupport.RequireNoError(b, connections.AnchorLeases(b.Context(), epoch))
	writeEpoch(b, client, protocol.Epoch{Number: 2, Mode: protocol.ModeStandalone})
	b.Logf("the reconciliation of %d leases took %v", len(s.leaseIDs), time.Since(start))
	runConcurrently(b, 50_000, func(int) error { return s.putKey(b.Context(), client) })
}

func runConcurrently(b *testing.B, count int, call func(index int) error) {
	var callers errgroup.Group
	callers.SetLimit(64)
	for index := range count {
		callers.Go(func() error { return call(index) })
	}
	testsupport.RequireNoError(b, callers.Wait())
}

func writeEpoch(tb testing.TB, direct *clientv3.Client, epoch protocol.Epoch) {
	value, err := binary.Append(nil, binary.BigEndian, epoch)
	testsupport.RequireNoError(tb, err)
	_, err = direct.Put(tb.Context(), protocol.ReservedStart+"epoch", string(value))
	testsupport.RequireNoError(tb, err)
}

func (s *gatewayBenchmark) measure(b *testing.B, usesGateway bool, callerCount int,
	call func(context.Context, *clientv3.Client) error,
) {
	endpoints, programs := s.Source.Endpoints, map[string]*program{"etcd": s.members[0][0]}
	if usesGateway {
		s.startGateway(0)
		defer s.gateways[0].Kill()
		endpoints, programs["gateway"] = s.ListGateways(), s.gateways[0]
		s.waitForEndpoints(endpoints...)
	}
	clients := make([]*clientv3.Client, min(callerCount, 16))
	for index := range clients {
		clients[index] = s.newClient(endpoints...)
		defer clients[index].Close()
		testsupport.RequireNoError(b, s.getKey(b.Context(), clients[index]))
	}
	cpuBefore := map[string]time.Duration{}
	for name, measured := range programs {
		cpuBefore[name] = measured.GetUsage().CPUTime
	}
	before, _ := hoststat.ReadCounters()
	start, latencies := time.Now(), make([][]time.Duration, callerCount)
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			for now := start; now.Sub(start) < gatewayPhaseDuration && !b.Failed(); now = time.Now() {
				if err := call(b.Context(), clients[caller%len(clients)]); err != nil {
					b.Error(err)
				}
				latencies[caller] = append(latencies[caller], time.Since(now))
			}
		})
	}
	callers.Wait()
	sorted := slices.Concat(latencies...)
	b.ReportMetric(float64(len(sorted))/time.Since(start).Seconds(), "calls/s")
	slices.Sort(sorted)
	b.ReportMetric(sorted[len(sorted)/2].Seconds()*1e3, "median-ms")
	b.ReportMetric(sorted[len(sorted)-1].Seconds()*1e3, "longest-ms")
	b.ReportMetric(0, "ns/op")
	for name, measured := range programs {
		b.ReportMetric((measured.GetUsage().CPUTime-cpuBefore[name]).Seconds()*1e6/float64(len(sorted)),
			name+"-µs/call")
	}
	after, _ := hoststat.ReadCounters()
	b.ReportMetric(after.StolenSeconds-before.StolenSeconds, "stolen-s")
}

// drawKey is skewed: a tenth of the calls use the first thousandth of the keys.
func drawKey() string {
	share := rand.Float64()
	return fmt.Sprintf("key%08d", int(share*share*share*float64(*gatewayKeyCount)))
}

func (s *gatewayBenchmark) putKey(ctx context.Context, client *clientv3.Client) error {
	_, err := client.Put(ctx, drawKey(), s.value)
	return err
}

func (s *gatewayBenchmark) getKey(ctx context.Context, client *clientv3.Client) error {
	_, err := client.Get(ctx, drawKey())
	return err
}

func (s *gatewayBenchmark) listKeys(ctx context.Context, client *clientv3.Client) error {
	_, err := client.Get(ctx, "key0001", clientv3.WithPrefix())
	return err
}

func (s *gatewayBenchmark) grantLease(ctx context.Context, client *clientv3.Client) error {
	_, err := client.Grant(ctx, 3600)
	return err
}

// renewLeases sends 100 keepalives on one stream, and waits for their answers.
func (s *gatewayBenchmark) renewLeases(ctx context.Context, client *clientv3.Client) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx)
	for count := 0; count < 100 && err == nil; count++ {
		err = stream.Send(&pb.LeaseKeepAliveRequest{ID: s.leaseIDs[rand.IntN(len(s.leaseIDs))]})
	}
	for count := 0; count < 100 && err == nil; count++ {
		var response *pb.LeaseKeepAliveResponse
		if response, err = stream.Recv(); err == nil && response.TTL <= 0 {
			return fmt.Errorf("lease %x has ended", response.ID)
		}
	}
	return err
}

// resumeWatches starts 60 idle watches up to 50,000 revisions in the past, and waits for a new event on each.
func (s *gatewayBenchmark) resumeWatches(ctx context.Context, client *clientv3.Client) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	key := fmt.Sprint("idle", rand.Uint64())
	response, err := client.Put(ctx, key, "")
	if err != nil {
		return err
	}
	watches := make([]clientv3.WatchChan, 60)
	for index := range watches {
		start := response.Header.Revision - 50_000*int64(index+1)/int64(len(watches))
		watches[index] = client.Watch(ctx, key, clientv3.WithRev(start))
	}
	for _, watch := range watches {
		if received := <-watch; len(received.Events) != 1 {
			return fmt.Errorf("a watch received %v, expected one event", received)
		}
	}
	return nil
}
