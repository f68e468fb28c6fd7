//go:build external

package etcdmirror

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

func startMirroredSite(t *testing.T, memberCount int) (_ *realSite, stopBridge func()) {
	s := startRealSite(t, memberCount)
	s.seedTarget()
	stopBridge = s.startBridge()
	s.waitForMirror()
	return s, stopBridge
}

func (s *realSite) grantLease(requested protocol.Lease) protocol.Lease {
	s.tb.Helper()
	lease, err := s.gateway.Grant(s.tb.Context(), requested)
	testsupport.RequireNoError(s.tb, err)
	return lease
}

func (c *realCluster) inspectLease(leaseID int64) *clientv3.LeaseTimeToLiveResponse {
	response, err := c.direct.TimeToLive(c.tb.Context(), clientv3.LeaseID(leaseID))
	testsupport.RequireNoError(c.tb, err)
	return response
}

// proposeCheckpoint appends the entry that a leader with lease checkpoints writes every 5 minutes. Before 3.6, a member
// stores it only with --experimental-enable-lease-checkpoint-persist.
func (c *realCluster) proposeCheckpoint(leaseID, remainingTTL int64) {
	status, err := c.direct.Status(c.tb.Context(), c.addresses[0])
	testsupport.RequireNoError(c.tb, err)
	data, err := proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: 1},
		LeaseCheckpoint: &pb.LeaseCheckpointRequest{
			Checkpoints: []*pb.LeaseCheckpoint{{ID: leaseID, Remaining_TTL: remainingTTL}}}})
	testsupport.RequireNoError(c.tb, err)
	body, err := proto.Marshal(&raftpb.Message{Type: raftpb.MsgProp.Enum(), To: &status.Header.MemberId,
		Entries: []*raftpb.Entry{{Data: data}}})
	testsupport.RequireNoError(c.tb, err)
	request, err := http.NewRequestWithContext(c.tb.Context(), http.MethodPost, "http://"+c.hosts[0]+":2480/raft",
		strings.NewReader(string(body)))
	testsupport.RequireNoError(c.tb, err)
	request.Header.Set("X-Etcd-Cluster-ID", strconv.FormatUint(status.Header.ClusterId, 16))
	request.Header.Set("X-Server-Version", "3.4.0")
	request.Header.Set("X-Min-Cluster-Version", "3.0.0")
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Do(request)
	testsupport.RequireNoError(c.tb, err)
	response.Body.Close()
	testsupport.WaitUntil(c.tb, waitTimeout, "the checkpoint shortens a renewal",
		func() bool { return c.measureRenewal(leaseID) <= remainingTTL })
}

// measureRenewal returns the seconds for which a renewal lasts.
func (c *realCluster) measureRenewal(leaseID int64) int64 {
	_, err := c.direct.KeepAliveOnce(c.tb.Context(), clientv3.LeaseID(leaseID))
	testsupport.RequireNoError(c.tb, err)
	return c.inspectLease(leaseID).TTL
}

func TestSeedClearsLeaseCheckpoints(t *testing.T) {
	s := startSource(newRealCluster(t, *targetBinary, 1), newRealCluster(t, *targetBinary, 1))
	lease := s.grantLease(protocol.Lease{TTL: 3600})
	s.clusters[protocol.Source].proposeCheckpoint(lease.ID, 300)
	s.seedTarget()
	if ttl := s.clusters[protocol.Target].measureRenewal(lease.ID); ttl < 3000 {
		t.Errorf("a renewal on the target lasts %d s, expected %d s", ttl, lease.TTL)
	}
}

func TestLongerGrantOfAnIDHasOneTTLOnBothClusters(t *testing.T) {
	s, _ := startMirroredSite(t, 1)
	earlier := s.grantLease(protocol.Lease{ID: 1, TTL: 30})
	testsupport.RequireNoError(t, s.gateway.Revoke(t.Context(), earlier.ID))
	later := s.grantLease(protocol.Lease{ID: earlier.ID, TTL: 300})
	s.handOver()
	for side, cluster := range s.clusters {
		if ttl := cluster.inspectLease(later.ID).GrantedTTL; ttl != later.TTL {
			t.Errorf("the lease has TTL %d on the %s, and its client was told %d", ttl, sides[side], later.TTL)
		}
	}
}

func TestRenewalsOfAnEndedLeaseDoNotKeepItsID(t *testing.T) {
	s, _ := startMirroredSite(t, 1)
	lease := s.grantLease(protocol.Lease{ID: 1, TTL: 5})
	testsupport.RequireNoError(t, s.gateway.Revoke(t.Context(), lease.ID))
	s.handOver()
	testsupport.WaitUntil(t, waitTimeout, "the id is free", func() bool {
		time.Sleep(100 * time.Millisecond)
		if ttls, err := s.gateway.Renew(t.Context(), []int64{lease.ID}); err != nil || ttls[0] != 0 {
			t.Fatalf("the renewal of the ended lease returned %v and error %v, expected TTL 0", ttls, err)
		}
		_, err := s.gateway.Grant(t.Context(), lease)
		if !errors.Is(err, rpctypes.ErrGRPCLeaseExist) {
			testsupport.RequireNoError(t, err)
		}
		return err == nil
	})
}

func TestLaggingMirrorSurvivesAReusedLeaseID(t *testing.T) {
	s, stopBridge := startMirroredSite(t, 1)
	lease, target := s.grantLease(protocol.Lease{ID: 1, TTL: 10}), s.clusters[protocol.Target]
	testsupport.RequireNoError(t, s.gateway.Revoke(t.Context(), lease.ID))
	s.waitForMirror()
	stopBridge()
	time.Sleep(3 * time.Second)
	s.grantLease(lease)
	// This bridge has no task that renews anchored leases, which would be up to 250 ms late.
	connections := s.connect()
	transport, err := connections.NewTransport(protocol.Target)
	testsupport.RequireNoError(t, err)
	bridge := &etcd.Bridge{Site: connections.Site, Transports: [2]etcd.Transport{nil, transport},
		ReportError: func(protocol.Side, error) {}}
	start := time.Now()
	s.startTasks(1, func(ctx context.Context, _ int) { bridge.Mirror(ctx, protocol.Target) })
	s.waitForMirror()
	if ttl := target.inspectLease(lease.ID).TTL; ttl < lease.TTL-1-int64(time.Since(start).Seconds()) {
		t.Errorf("the anchor has joined a lease with %d s left, expected about %d s", ttl, lease.TTL)
	}
}

func TestLateGrantLeavesAReusedIDItsOwnTTL(t *testing.T) {
	s, stopBridge := startMirroredSite(t, 1)
	earlier, target := s.grantLease(protocol.Lease{ID: 1, TTL: 3600}), s.clusters[protocol.Target]
	deliverGrant := s.captureProposal(protocol.Target, func(transport etcd.Transport, term uint64) error {
		return transport.Send(t.Context(), term,
			[]protocol.Replay{{Grants: []protocol.Lease{earlier}, Transaction: newTxn()}})
	})
	testsupport.RequireNoError(t, s.gateway.Revoke(t.Context(), earlier.ID))
	s.waitForMirror()
	stopBridge()
	// This stands for the expiry of the standby's copy.
	_, err := target.direct.Revoke(t.Context(), clientv3.LeaseID(earlier.ID))
	testsupport.RequireNoError(t, err)
	later := s.grantLease(protocol.Lease{ID: earlier.ID, TTL: 600})
	deliverGrant()
	s.startBridge()
	s.handOver()
	ttl := target.inspectLease(later.ID).GrantedTTL
	testsupport.ExpectFailure(t, "bug-late-grant-keeps-earlier-ttl", ttl != later.TTL,
		"the lease has TTL %d on the new primary, expected %d", ttl, later.TTL)
}

func TestDirectLeaseIsMirrored(t *testing.T) {
	for name, binary := range map[string]string{"etcd": *targetBinary, "v2": v2Binary} {
		t.Run(name, func(t *testing.T) {
			s := startSource(newRealCluster(t, *sourceBinary, 1), newRealCluster(t, binary, 1))
			s.seedV2Target(t)
			direct := s.clusters[protocol.Source].direct
			var leaseIDs []clientv3.LeaseID
			for _, key := range []string{"ended", "live"} {
				lease, err := direct.Grant(t.Context(), 600)
				testsupport.RequireNoError(t, err)
				for range 2 {
					_, err = direct.Put(t.Context(), key, "value", clientv3.WithLease(lease.ID))
					testsupport.RequireNoError(t, err)
				}
				leaseIDs = append(leaseIDs, lease.ID)
			}
			_, err := direct.Revoke(t.Context(), leaseIDs[0])
			testsupport.RequireNoError(t, err)
			s.startBridge()
			s.waitForMirror()
			s.handOver()
			ttls, err := s.gateway.Renew(t.Context(), []int64{int64(leaseIDs[0]), int64(leaseIDs[1])})
			if err != nil || ttls[0] != 0 || ttls[1] != 600 {
				t.Errorf("the renewals on the target returned %v and error %v, expected 0 and 600", ttls, err)
			}
		})
	}
}

// hookedCluster calls its functions that are not nil, as if the caller were paused there.
type hookedCluster struct {
	etcd.Cluster
	afterLeaseCheck, beforeRevoke, afterRevoke func()
}

func callHook(hook func()) {
	if hook != nil {
		hook()
	}
}

func (c hookedCluster) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if proto.Equal(request, protocol.NewStateRequest(1)) {
		defer callHook(c.afterLeaseCheck)
	}
	return c.Cluster.Txn(ctx, request)
}

func (c hookedCluster) Revoke(ctx context.Context, leaseID int64) error {
	callHook(c.beforeRevoke)
	defer callHook(c.afterRevoke)
	return c.Cluster.Revoke(ctx, leaseID)
}

// revokeAcrossHandover pauses a gateway at the hook that setHook sets, and returns why the source cannot follow.
func revokeAcrossHandover(t *testing.T, setHook func(*hookedCluster, func())) error {
	s, _ := startMirroredSite(t, 1)
	lease, paused := s.grantLease(protocol.Lease{ID: 1, TTL: 60}), &etcd.Gateway{Site: s.connect().Site}
	poll := func(ctx context.Context, index int) { paused.PollEpoch(ctx, sides[index]) }
	var stopPolls func()
	source := hookedCluster{Cluster: paused.Clusters[protocol.Source]}
	setHook(&source, sync.OnceFunc(func() {
		stopPolls()
		s.handOver()
		s.startTasks(len(sides), func(ctx context.Context, index int) {
			time.Sleep(200 * time.Millisecond) // The call resumes before the polls.
			poll(ctx, index)
		})
	}))
	paused.Clusters[protocol.Source] = source
	stopPolls = s.startTasks(len(sides), poll)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_ = paused.Revoke(ctx, lease.ID) // With a broken mirror it has no result.
	standby := s.readState(protocol.Source)
	_, err := standby.CheckStandby(standby.Epoch)
	return err
}

func TestRevocationThatIsPausedAfterItsCheckKeepsTheMirror(t *testing.T) {
	testsupport.RequireNoError(t,
		revokeAcrossHandover(t, func(cluster *hookedCluster, hook func()) { cluster.afterLeaseCheck = hook }))
}

func TestRevocationThatIsPausedInFlightKeepsTheMirror(t *testing.T) {
	err := revokeAcrossHandover(t, func(cluster *hookedCluster, hook func()) { cluster.beforeRevoke = hook })
	testsupport.ExpectFailure(t, "bug-paused-gateway-breaks-rollback", err != nil, "%v", err)
}

func TestRevocationEndsOneLeaseAcrossAStep(t *testing.T) {
	for name, step := range map[string]func(*realSite){
		"handover": (*realSite).handOver,
		"preparation": func(s *realSite) {
			s.runCommand(protocol.Source, replication.Command{
				Prepare: &replication.PrepareCommand{Epoch: s.configuration.Epoch, Level: replication.PreparationSync}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := startMirroredSite(t, 1)
			lease, paused := s.grantLease(protocol.Lease{ID: 1, TTL: 60}), &etcd.Gateway{Site: s.connect().Site}
			afterRevoke := sync.OnceFunc(func() {
				s.grantLease(lease)
				step(s)
			})
			for side, cluster := range paused.Clusters {
				paused.Clusters[side] = hookedCluster{Cluster: cluster, afterRevoke: afterRevoke}
			}
			s.startTasks(len(sides), func(ctx context.Context, index int) { paused.PollEpoch(ctx, sides[index]) })
			err := paused.Revoke(t.Context(), lease.ID)
			if err != nil && (name != "handover" || !errors.Is(err, etcd.ErrUnknownOutcome)) {
				t.Errorf("the revocation returned %v", err)
			}
			if !s.clusters[s.getPrimary()].hasLease(lease.ID) {
				t.Error("the revocation has also ended the next lease with its id")
			}
		})
	}
}

func TestRetireDoesNotSpreadTheDeadlines(t *testing.T) {
	// A new leader spreads the deadlines of over 750 leases, so that these would take 4 s more.
	const leaseCount, ttl = 3000, 600
	s, _ := startMirroredSite(t, 1)
	var group errgroup.Group
	group.SetLimit(100)
	leases := make([]protocol.Lease, leaseCount)
	for index := range leases {
		group.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			leases[index], err = s.gateway.Grant(ctx, protocol.Lease{TTL: ttl})
			return err
		})
	}
	testsupport.RequireNoError(t, group.Wait())
	s.handOver()
	s.runTransition(replication.Retire, protocol.Target, replication.ModeStandalone)
	for index := 0; index < leaseCount; index += 50 {
		if remaining := s.clusters[protocol.Target].inspectLease(leases[index].ID).TTL; remaining > ttl {
			t.Fatalf("a lease has %d s left after the retire, expected at most %d s", remaining, ttl)
		}
	}
}
