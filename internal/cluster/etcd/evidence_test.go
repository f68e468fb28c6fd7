package etcd

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/test/testsupport"
)

type memberServer interface {
	pb.KVServer
	pb.MaintenanceServer
}

// serveMember also answers health checks.
func serveMember(t *testing.T, served memberServer) (address string, _ *grpc.Server) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	server := grpc.NewServer()
	pb.RegisterKVServer(server, served)
	pb.RegisterMaintenanceServer(server, served)
	healthpb.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String(), server
}

// unavailableMember answers no read.
type unavailableMember struct {
	pb.UnimplementedKVServer
	pb.UnimplementedMaintenanceServer
}

func TestLivenessNeedsMostMembers(t *testing.T) {
	var addresses []string
	var servers []*grpc.Server
	for range 3 {
		address, server := serveMember(t, unavailableMember{})
		addresses, servers = append(addresses, address), append(servers, server)
	}
	client, err := NewClient(addresses, insecure.NewCredentials())
	testsupport.RequireNoError(t, err)
	t.Cleanup(client.Close)
	var liveness Liveness
	servers[0].Stop()
	go liveness.Run(t.Context(), client)
	testsupport.WaitUntil(t, time.Minute, "two members are a quorum", liveness.IsQuorumRunning)
	servers[1].Stop()
	testsupport.WaitUntil(t, time.Minute, "one member is none", func() bool { return !liveness.IsQuorumRunning() })
}

func TestTransientStallNeedsBothClustersRunning(t *testing.T) {
	const stall = 2 * time.Second
	idle, bulk := &ConfirmationWaits{}, &ConfirmationWaits{Oldest: stall, BulkWrite: stall}
	source, target := [2]time.Duration{stall, 0}, [2]time.Duration{0, stall}
	both := [2]bool{true, true}
	for name, test := range map[string]struct {
		gateways []GatewayStatus
		expected time.Duration
	}{
		"target elects or applies": {[]GatewayStatus{{ContactAge: target, IsQuorumRunning: both, Waits: idle}}, stall},
		"target is lost":           {[]GatewayStatus{{ContactAge: target, Waits: idle}}, 0},
		"another gateway reads": {
			[]GatewayStatus{{ContactAge: target, IsQuorumRunning: both, Waits: idle}, {Waits: idle}}, 0},
		"source elects":             {[]GatewayStatus{{ContactAge: source, IsQuorumRunning: both, Waits: idle}}, 0},
		"bridge reads a bulk write": {[]GatewayStatus{{Waits: bulk}}, stall},
		"source applies it":         {[]GatewayStatus{{ContactAge: source, IsQuorumRunning: both, Waits: bulk}}, stall},
		"source is lost during it":  {[]GatewayStatus{{ContactAge: source, Waits: bulk}}, 0},
		"gateway of v0.3.0":         {[]GatewayStatus{{ContactAge: target}}, 0},
	} {
		if actual := getTransientStall(test.gateways); actual != test.expected {
			t.Errorf("%s: the transient stall is %s, expected %s", name, actual, test.expected)
		}
	}
}

// deletingPrimary answers each transaction with a nested delete of bulkKeyCount keys, at revision 2.
type deletingPrimary struct{ Cluster }

func (deletingPrimary) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	deletion := &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{
		ResponseDeleteRange: &pb.DeleteRangeResponse{Deleted: bulkKeyCount}}}
	nested := &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{
		ResponseTxn: &pb.TxnResponse{Responses: []*pb.ResponseOp{deletion}}}}
	return &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: 2}, Succeeded: true,
		Responses: []*pb.ResponseOp{nested}}, nil
}

func TestBulkWriteIsReportedUntilItsRelease(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	clock := &manualClock{}
	gateway := &Gateway{epoch: protocol.Epoch{Number: 1, Mode: protocol.ModeSync}, hasEpoch: true,
		Site: Site{Clusters: [2]Cluster{deletingPrimary{}, unresponsiveStandby{cancel: cancel}}, Clock: clock}}
	_, err := gateway.executeFenced(ctx, gateway.epoch, &pb.TxnRequest{})
	clock.now += time.Millisecond
	if waits := gateway.GetWaits(); err == nil || waits.BulkWrite == 0 || waits.Oldest == 0 {
		t.Errorf("the write returned %v, and the waits are %+v, expected an error and two waits", err, waits)
	}
	gateway.recordRelease(2)
	if waits := gateway.GetWaits(); waits != (ConfirmationWaits{}) {
		t.Errorf("the waits are %+v after the release, expected none", waits)
	}
}

// manualClock advances only by a test's assignment.
type manualClock struct {
	SystemClock
	now time.Duration
}

func (c *manualClock) GetTime() time.Duration { return c.now }

// A revision that no bridge can replay must not delay the detach as long as the largest delete does.
func TestBulkWriteIsReportedOnlyForAsLongAsItsKeysCanTake(t *testing.T) {
	clock := &manualClock{}
	gateway := &Gateway{epoch: protocol.Epoch{Number: 1, Mode: protocol.ModeSync}, Site: Site{Clock: clock}}
	gateway.recordWriteSize(gateway.epoch, 2, 10_000)
	clock.now = 2 * time.Second
	if waits := gateway.GetWaits(); waits.BulkWrite != 0 {
		t.Errorf("the waits are %+v after 2s for 10,000 keys, expected no bulk write", waits)
	}
	gateway.recordWriteSize(gateway.epoch, 3, 300_000)
	clock.now += 20 * time.Second
	if waits := gateway.GetWaits(); waits.BulkWrite < 20*time.Second {
		t.Errorf("the waits are %+v after 20s for 300,000 more keys, expected that bulk write", waits)
	}
}

// applyingMember answers no read during a transaction, which ends after a probe has timed out and the next has begun.
type applyingMember struct {
	scriptedMember
	isApplying   atomic.Bool
	blockedReads chan struct{}
}

func (m *applyingMember) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	if m.isApplying.Load() {
		m.blockedReads <- struct{}{}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return m.scriptedMember.Range(ctx, request)
}

func (m *applyingMember) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	m.isApplying.Store(true)
	<-m.blockedReads
	<-m.blockedReads
	m.isApplying.Store(false)
	time.Sleep(3 * abandonDelay)
	return m.scriptedMember.Txn(ctx, request)
}

func TestLongApplyKeepsItsCall(t *testing.T) {
	t.Parallel()
	applying := &applyingMember{scriptedMember: scriptedMember{version: "3.7.4"}, blockedReads: make(chan struct{}, 8)}
	address, _ := serveMember(t, applying)
	client, err := NewClient([]string{address}, insecure.NewCredentials())
	testsupport.RequireNoError(t, err)
	t.Cleanup(client.Close)
	testsupport.WaitUntil(t, time.Minute, "a probe succeeds", func() bool { return client.GetStatus() != nil })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = client.Txn(ctx, &pb.TxnRequest{})
	testsupport.RequireNoError(t, err)
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if client.members[0].runningTime.IsZero() {
		t.Error("the member has answered no health check during its slow probe")
	}
}

func TestLeaderKeepsItsCallsWhileItAppliesAfterItsFollower(t *testing.T) {
	now := time.Now()
	for name, test := range map[string]struct {
		leaderID             uint64
		idleAge, healthAge   time.Duration
		expectsHealthyLeader bool
	}{
		"applying": {1, 5 * time.Second, 0, true}, "deposed": {3, 5 * time.Second, 0, false},
		"unreachable": {1, 5 * time.Second, time.Second, false}, "hung": {1, maxApplyDuration, 0, false},
	} {
		leader, follower := &member{isHealthy: true, idleSince: now.Add(-test.idleAge),
			runningTime: now.Add(-test.healthAge), status: &pb.StatusResponse{Header: newScriptedHeader()}}, &member{}
		leader.resetContexts()
		members := &memberSet{members: []*member{leader, follower}, probed: make(chan struct{})}
		header := &pb.ResponseHeader{MemberId: 2}
		members.recordProbe(follower, now, header, &pb.StatusResponse{Header: header, Leader: test.leaderID}, nil)
		if leader.isHealthy != test.expectsHealthyLeader {
			t.Errorf("%s: the leader keeps its calls: %t, expected the opposite", name, leader.isHealthy)
		}
	}
}
