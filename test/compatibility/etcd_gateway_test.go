//go:build external

package compatibility

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/test/testsupport"
)

// identityRevision is the one in which init identifies a new source.
const identityRevision = 2

// Before a migration starts, a gateway in front of etcd must answer as etcd does.
func TestEtcdGatewayDifferential(t *testing.T) {
	t.Parallel()
	reference, s := newEtcdSite(t, 1), newEtcdSite(t, 1)
	reference.startMember(0, 0, false, "--max-txn-ops", "128")
	clients := [2]*clientv3.Client{reference.newClient(reference.Source.Endpoints...), s.startSourceAndGateways()}
	reference.waitForEndpoints(reference.Source.Endpoints...)
	// The reference takes that revision too, and a compaction removes its events.
	_, err := clients[0].Txn(t.Context()).Then(
		clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut(protocol.ReservedStart, "")}, nil),
		clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpDelete(protocol.ReservedStart)}, nil)).Commit()
	testsupport.RequireNoError(t, err)
	d := &differential{generator: generator{random: rand.New(rand.NewPCG(*seed, 0))}, t: t, clients: clients,
		errorCounts: map[string]int{}, memberIDs: map[uint64]bool{}}
	d.head, d.compaction = identityRevision+1, identityRevision+1
	for _, client := range clients {
		_, putErr := client.Put(t.Context(), "a", "")
		_, compactErr := client.Compact(t.Context(), d.compaction)
		testsupport.RequireNoError(t, errors.Join(putErr, compactErr))
	}
	for _, d.step = range []string{"start", "restart of the gateway"} {
		d.startWatchPair()
		for range 2 * *operationCount {
			d.runOperation()
		}
		d.compareLargeValues()
		d.compareWatchPairs()
		// The next gateway has no history in memory.
		s.gateways[0].stopGracefully()
		s.startGateway(0)
	}
	t.Logf("compared %d requests up to revision %d; errors: %v", d.requestCount, d.head, d.errorCounts)
	if _, err := clients[1].Put(t.Context(), protocol.ReservedStart+"epoch", ""); err == nil ||
		!strings.Contains(err.Error(), "reserved") {
		t.Errorf("a put of a reserved key returned %v, expected a refusal", err)
	}
}

// etcd's quota counts only the outermost puts of a transaction, and a gateway nests each write.
func TestEtcdGatewayKeepsTheSpaceQuota(t *testing.T) {
	t.Parallel()
	client := newEtcdSite(t, 1).startSourceAndGateways("--quota-backend-bytes", fmt.Sprint(1<<20))
	var err error
	for count := 0; err == nil && count < 100; count++ {
		_, err = client.Put(t.Context(), "key", strings.Repeat("x", 100<<10))
		time.Sleep(20 * time.Millisecond) // etcd learns its size when it commits a batch.
	}
	if !errors.Is(err, rpctypes.ErrNoSpace) {
		t.Fatalf("puts beyond the quota returned %v, expected %v", err, rpctypes.ErrNoSpace)
	}
	_, err = client.Delete(t.Context(), "key")
	testsupport.RequireNoError(t, err)
}

// clientv3 repeats no write or compaction that it has sent, so a gateway must finish each before it closes a
// connection.
func TestEtcdGatewayStopFailsNoCall(t *testing.T) {
	t.Parallel()
	testsupport.SkipIfShort(t)
	s := newEtcdSite(t, 3)
	// An election would fail writes with or without gateways.
	client := s.startSourceAndGateways("--election-timeout", "5000")
	var loads []load
	for index := range 4 {
		loads = append(loads, startLoad(t, fmt.Sprint("writer-", index), func(ctx context.Context) error {
			response, err := client.Put(ctx, "key", "")
			if err == nil && index == 0 {
				_, err = client.Compact(ctx, response.Header.Revision)
			}
			time.Sleep(2 * time.Millisecond)
			return err
		}))
	}
	for index, gateway := range s.Gateways {
		waitForRounds(t, "start", loads)
		s.gateways[index].stopGracefully()
		waitForRounds(t, "stop "+gateway.Name, loads)
		s.startGateway(index)
		s.waitForEndpoints(gateway.Address)
	}
}

// A member that stops without closing its connections must delay no call for much longer than the election.
func TestEtcdGatewayLeavesPausedLeader(t *testing.T) {
	t.Parallel()
	s, stalls := newEtcdSite(t, 3), testsupport.StartStallMeter(t)
	client := s.startSourceAndGateways("--election-timeout", "500", "--heartbeat-interval", "50")
	events := client.Watch(t.Context(), "key", clientv3.WithRev(1))
	leader := s.members[0][s.findLeader(0)]
	var mutex sync.Mutex
	acknowledged, longestWait := map[int64]string{}, time.Duration(0)
	ctx, stopLoad := context.WithTimeout(t.Context(), 4*time.Second)
	defer stopLoad()
	var callers sync.WaitGroup
	for caller := range 8 {
		callers.Go(func() {
			for serial := 0; ctx.Err() == nil; serial++ {
				start, value := time.Now(), fmt.Sprint(caller, "-", serial)
				operation := []clientv3.Op{clientv3.OpPut("key", value), clientv3.OpGet("key")}[caller%2]
				response, err := client.Do(t.Context(), operation)
				mutex.Lock()
				longestWait = max(longestWait, time.Since(start)-stalls.SumStalls(start, time.Now()))
				if err == nil && operation.IsPut() {
					acknowledged[response.Put().Header.Revision] = value
				} else if err != nil && (operation.IsGet() || !errors.Is(err, rpctypes.ErrTimeout)) {
					t.Errorf("call %s returned %v, expected at most a write with an unknown outcome", value, err)
				}
				mutex.Unlock()
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	time.Sleep(500 * time.Millisecond)
	leader.SendSignal(syscall.SIGSTOP)
	callers.Wait()
	t.Logf("the longest call took %v", longestWait)
	if longestWait > maxRequestWait {
		t.Errorf("a call took %v, expected at most %v", longestWait, maxRequestWait)
	}
	last, err := client.Put(t.Context(), "key", "last")
	testsupport.RequireNoError(t, err)
	seenValues := map[string]bool{}
	for revision := int64(identityRevision); revision < last.Header.Revision; {
		response := <-events
		testsupport.RequireNoError(t, response.Err())
		for _, event := range response.Events {
			revision++
			value, expected := string(event.Kv.Value), acknowledged[revision]
			if event.Kv.ModRevision != revision || seenValues[value] || expected != "" && value != expected {
				t.Fatalf("got %v, expected revision %d with a new value, acknowledged as %q", event, revision, expected)
			}
			seenValues[value] = true
		}
	}
}
