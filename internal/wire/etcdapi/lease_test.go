package etcdapi_test

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestLeaseCalls(t *testing.T) {
	f := newFixture(t)
	id := f.grant(60)
	f.put("k", "v", clientv3.WithLease(id))
	renewed, err := f.KeepAliveOnce(f.ctx, id)
	testsupport.RequireNoError(t, err)
	requireEqual(t, "renewed TTL", renewed.TTL, 60)
	inspected, err := f.TimeToLive(f.ctx, id, clientv3.WithAttachedKeys())
	testsupport.RequireNoError(t, err)
	if inspected.GrantedTTL != 60 || inspected.TTL <= 0 || inspected.TTL > 60 ||
		fmt.Sprintf("%s", inspected.Keys) != "[k]" {
		t.Fatalf("TimeToLive = %+v", inspected)
	}
	listed, err := f.Leases(f.ctx)
	testsupport.RequireNoError(t, err)
	requireEqual(t, "leases", fmt.Sprint(listed.Leases), fmt.Sprint([]clientv3.LeaseStatus{{ID: id}}))
	_, err = pb.NewLeaseClient(f.ActiveConnection()).LeaseGrant(f.ctx, &pb.LeaseGrantRequest{ID: int64(id), TTL: 5})
	requireError(t, err, rpctypes.ErrGRPCLeaseExist)

	_, err = f.Revoke(f.ctx, id)
	testsupport.RequireNoError(t, err)
	requireEqual(t, "key count", f.get("k").Count, 0)
	inspected, err = f.TimeToLive(f.ctx, id)
	testsupport.RequireNoError(t, err)
	requireEqual(t, "TTL of a revoked lease", inspected.TTL, -1)
	_, err = f.KeepAliveOnce(f.ctx, id)
	requireError(t, err, rpctypes.ErrLeaseNotFound)
	_, err = f.Revoke(f.ctx, id)
	requireError(t, err, rpctypes.ErrLeaseNotFound)
}

func TestOnlyUnrenewedLeaseExpires(t *testing.T) {
	f := newFixture(t)
	renewed, abandoned := f.grant(5), f.grant(6)
	_, err := f.KeepAlive(f.ctx, renewed)
	testsupport.RequireNoError(t, err)
	f.put("renewed", "", clientv3.WithLease(renewed))
	revision := f.put("abandoned", "", clientv3.WithLease(abandoned)).Header.Revision
	events := receiveEvents(t, f.Watch(f.ctx, "", clientv3.WithPrefix(), clientv3.WithRev(revision+1)), 1)
	requireEqual(t, "events", events, "DELETE abandoned=@4")
	requireEqual(t, "key count", f.get("renewed").Count, 1)
}

func TestMutexExcludesAndTokensIncrease(t *testing.T) {
	f := newFixture(t)
	var holderCount, lastToken atomic.Int64
	var group errgroup.Group
	for range 4 {
		session, err := concurrency.NewSession(f.Client)
		testsupport.RequireNoError(t, err)
		defer session.Close()
		group.Go(func() error {
			for range 10 {
				mutex := concurrency.NewMutex(session, "/lock")
				if err := mutex.Lock(f.ctx); err != nil {
					return err
				}
				count := holderCount.Add(1)
				own, err := f.Get(f.ctx, mutex.Key())
				if err != nil {
					return err
				}
				token := own.Kvs[0].CreateRevision
				if previous := lastToken.Swap(token); count != 1 || token <= previous {
					return fmt.Errorf("%d holders; token %d follows %d", count, token, previous)
				}
				holderCount.Add(-1)
				if err := mutex.Unlock(f.ctx); err != nil {
					return err
				}
			}
			return nil
		})
	}
	testsupport.RequireNoError(t, group.Wait())
}

// blockedRenewals holds each renewal until the test closes release.
type blockedRenewals struct {
	kv.Service
	started chan kv.RequestID
	release chan struct{}
}

func (b *blockedRenewals) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if request.Renew != nil {
		b.started <- request.Renew.GetRenewal(0).ID
		select {
		case <-b.release:
		case <-ctx.Done():
		}
	}
	return b.Service.Do(ctx, request)
}

func TestKeepalivesOverlapAndAreAnsweredInOrderAfterHalfClose(t *testing.T) {
	t.Parallel()
	service := &blockedRenewals{
		Service: startNode(t), started: make(chan kv.RequestID, 3), release: make(chan struct{}),
	}
	f := serveService(t, service, newMember())
	stream, err := pb.NewLeaseClient(f.ActiveConnection()).LeaseKeepAlive(f.ctx)
	testsupport.RequireNoError(t, err)
	leases := []kv.Lease{
		{ID: kv.LeaseID(f.grant(50)), TTLSeconds: 50}, {ID: -1}, {ID: kv.LeaseID(f.grant(60)), TTLSeconds: 60},
	}
	for index, lease := range leases {
		testsupport.RequireNoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease.ID)}))
		select {
		case renewalID := <-service.started:
			requireEqual(t, "sequence of the renewal ID", renewalID.Sequence, kv.RequestSequence(index+1))
		case <-f.ctx.Done():
			t.Fatalf("the renewal of lease %d waits for an earlier one", lease.ID)
		}
	}
	testsupport.RequireNoError(t, stream.CloseSend())
	close(service.release)
	for _, lease := range leases {
		response, err := stream.Recv()
		testsupport.RequireNoError(t, err)
		requireEqual(t, "ID and TTL", [2]int64{response.ID, response.TTL}, [2]int64{int64(lease.ID), lease.TTLSeconds})
	}
	_, err = stream.Recv()
	requireError(t, err, io.EOF)
}

// stallingService renews lease 1, and answers nothing between its first renewal and stalledUntil.
type stallingService struct {
	kv.Service
	ttlSeconds   int64
	stalledUntil time.Time
	hasRenewed   atomic.Bool
}

func (s *stallingService) Do(ctx context.Context, _ *kv.Request) (*kv.Response, error) {
	if s.hasRenewed.Swap(true) {
		wakeup.Sleep(ctx, time.Until(s.stalledUntil))
	}
	return &kv.Response{Leases: []kv.Lease{{ID: 1, TTLSeconds: s.ttlSeconds}}}, nil
}

func TestShortestClientv3LeaseOutlastsAStallOfTwoSeconds(t *testing.T) {
	f := newFixture(t)
	granted, err := f.Grant(f.ctx, 1)
	testsupport.RequireNoError(t, err)
	var isRenewed bool
	synctest.Test(t, func(t *testing.T) {
		renewalInterval := time.Duration(granted.TTL) * time.Second / 3
		service := &stallingService{
			ttlSeconds: granted.TTL, stalledUntil: time.Now().Add(renewalInterval + 2500*time.Millisecond),
		}
		renewals, err := connectInMemory(t, service).KeepAlive(t.Context(), 1)
		testsupport.RequireNoError(t, err)
		<-renewals
		_, isRenewed = <-renewals
	})
	requireEqual(t, "renewal after the stall", isRenewed, true)
}

// lateService answers each call late, after it has restarted the TTL of lease 1 unless that has expired.
type lateService struct {
	kv.Service
	grantDelay, renewalDelay time.Duration
	deadline                 time.Time
}

func (s *lateService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	lease, delay := kv.Lease{ID: 1, TTLSeconds: 5}, s.grantDelay
	if request.Renew != nil {
		if delay = s.renewalDelay; time.Now().After(s.deadline) {
			lease.TTLSeconds = 0
		}
	}
	s.deadline = time.Now().Add(time.Duration(lease.TTLSeconds) * time.Second)
	wakeup.Sleep(ctx, delay)
	return &kv.Response{Leases: []kv.Lease{lease}}, nil
}

func TestLateGrantAnswersOnlyTheRemainingTTL(t *testing.T) {
	for name, test := range map[string]struct {
		service     lateService
		expectedTTL int64
	}{
		"punctual":     {lateService{}, 5},
		"late":         {lateService{grantDelay: 4 * time.Second}, 5},
		"late renewal": {lateService{grantDelay: 4 * time.Second, renewalDelay: 2 * time.Second}, 3},
		"expired":      {lateService{grantDelay: 6 * time.Second}, 0},
		"outdated":     {lateService{grantDelay: 4 * time.Second, renewalDelay: 6 * time.Second}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			connection := connectInMemory(t, &test.service).ActiveConnection()
			granted, err := pb.NewLeaseClient(connection).LeaseGrant(t.Context(), &pb.LeaseGrantRequest{TTL: 5})
			remaining := time.Until(test.service.deadline)
			if granted.GetTTL() != test.expectedTTL || err == nil && remaining.Seconds() < float64(granted.TTL) {
				t.Errorf("%s: the grant returned TTL %d and error %v with %v left, expected TTL %d", name,
					granted.GetTTL(), err, remaining, test.expectedTTL)
			}
		})
	}
}

func TestShortestTTLIsTheSameForEveryLibrary(t *testing.T) {
	f := newFixture(t)
	for _, connection := range []*grpc.ClientConn{f.ActiveConnection(), connectNpm(t, f.Endpoints()[0])} {
		granted, err := pb.NewLeaseClient(connection).LeaseGrant(f.ctx, &pb.LeaseGrantRequest{TTL: 2})
		testsupport.RequireNoError(t, err)
		requireEqual(t, "TTL", granted.TTL, 5)
	}
}
