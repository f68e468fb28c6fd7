package etcd

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/test/testsupport"
)

const scriptedTTL = 60

// leaseMember is a scriptedMember in which every positive id has a live lease. Every negative id has an overdue one,
// until revoked is closed.
type leaseMember struct {
	scriptedMember
	pb.UnimplementedLeaseServer
	net.Listener
	revoked                       chan struct{}
	heldCount, txnCount           atomic.Int64
	connections, peerAddressByUse sync.Map
}

func startLeaseMember(t *testing.T, options ...grpc.ServerOption) (*leaseMember, *Client) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	m := &leaseMember{scriptedMember: scriptedMember{version: "3.7.4"}, Listener: listener,
		revoked: make(chan struct{})}
	server := grpc.NewServer(options...)
	pb.RegisterKVServer(server, m)
	pb.RegisterMaintenanceServer(server, m)
	pb.RegisterWatchServer(server, m)
	pb.RegisterLeaseServer(server, m)
	go func() { _ = server.Serve(m) }()
	t.Cleanup(server.Stop)
	client, err := NewClient([]string{m.Addr().String()}, insecure.NewCredentials(), withMemberDialer(network.DialTCP))
	testsupport.RequireNoError(t, err)
	t.Cleanup(client.Close)
	testsupport.WaitUntil(t, time.Minute, "a probe has succeeded", func() bool { return client.GetStatus() != nil })
	return m, client
}

func (m *leaseMember) Accept() (net.Conn, error) {
	connection, err := m.Listener.Accept()
	if err != nil {
		return nil, err
	}
	m.connections.Store(connection.RemoteAddr().String(), connection)
	// Without keepalives, and the timeout that gRPC sets on a *net.TCPConn, only the client can give it up.
	return struct{ net.Conn }{connection}, connection.(*net.TCPConn).SetKeepAlive(false)
}

func (m *leaseMember) recordUse(ctx context.Context, use string) {
	caller, _ := peer.FromContext(ctx)
	m.peerAddressByUse.Store(use, caller.Addr.String())
}

// getConnection waits for a call that recordUse has recorded as use.
func (m *leaseMember) getConnection(t *testing.T, use string) net.Conn {
	var connection any
	testsupport.WaitUntil(t, time.Minute, "the member has got a "+use, func() (found bool) {
		address, _ := m.peerAddressByUse.Load(use)
		connection, found = m.connections.Load(address)
		return found
	})
	return connection.(net.Conn)
}

func (m *leaseMember) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	m.recordUse(ctx, "read")
	return m.scriptedMember.Range(ctx, request)
}

// Txn answers the first transaction only after a second has arrived.
func (m *leaseMember) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	m.txnCount.Add(1)
	for m.txnCount.Load() < 2 {
		if !wakeup.Sleep(ctx, time.Millisecond) {
			return nil, ctx.Err()
		}
	}
	return m.scriptedMember.Txn(ctx, request)
}

func (m *leaseMember) Watch(stream pb.Watch_WatchServer) error {
	m.recordUse(stream.Context(), "watch")
	<-stream.Context().Done()
	return nil
}

func (m *leaseMember) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	m.recordUse(stream.Context(), "renewal")
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		response := &pb.LeaseKeepAliveResponse{ID: request.ID, TTL: scriptedTTL}
		if request.ID < 0 {
			m.heldCount.Add(1)
			select {
			case <-m.revoked:
			case <-stream.Context().Done():
				return nil
			}
			response.TTL = 0
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (m *leaseMember) LeaseTimeToLive(_ context.Context, request *pb.LeaseTimeToLiveRequest,
) (*pb.LeaseTimeToLiveResponse, error) {
	if request.ID > 0 {
		return &pb.LeaseTimeToLiveResponse{TTL: scriptedTTL / 2, GrantedTTL: scriptedTTL}, nil
	}
	select {
	case <-m.revoked:
		return &pb.LeaseTimeToLiveResponse{TTL: -1}, nil
	default:
		return &pb.LeaseTimeToLiveResponse{TTL: -3, GrantedTTL: scriptedTTL}, nil
	}
}

func listLiveIDs(count int) []int64 {
	leaseIDs := make([]int64, count)
	for index := range leaseIDs {
		leaseIDs[index] = int64(index + 1)
	}
	return leaseIDs
}

// renewOnUsableMember repeats only a call that was not sent, as happens when a probe is late on a busy machine.
func renewOnUsableMember(ctx context.Context, client *Client, leaseIDs []int64) ([]int64, error) {
	for {
		if ttls, err := client.Renew(ctx, leaseIDs); !errors.Is(err, ErrNotSent) || ctx.Err() != nil {
			return ttls, err
		}
	}
}

func TestReadsRenewalsAndWatchesShareNoConnection(t *testing.T) {
	member, client := startLeaseMember(t)
	_, err := renewOnUsableMember(t.Context(), client, listLiveIDs(1))
	testsupport.RequireNoError(t, err)
	_, err = pb.NewWatchClient(client.members[0]).Watch(t.Context())
	testsupport.RequireNoError(t, err)
	read, renewal, watch := member.getConnection(t, "read"), member.getConnection(t, "renewal"),
		member.getConnection(t, "watch")
	if read == renewal || read == watch || renewal == watch {
		t.Errorf("reads came from %v, renewals from %v and watches from %v, expected three connections",
			read.RemoteAddr(), renewal.RemoteAddr(), watch.RemoteAddr())
	}
}

func TestIdleRenewalStreamsBlockNoCallAtTheStreamLimit(t *testing.T) {
	_, client := startLeaseMember(t, grpc.MaxConcurrentStreams(4))
	for range 3 {
		_, err := renewOnUsableMember(t.Context(), client, listLiveIDs(2*renewalStreamCount))
		testsupport.RequireNoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		_, err = client.members[0].readHeader(ctx)
		cancel()
		testsupport.RequireNoError(t, err)
	}
}

func TestResetOfIdleStreamsFailsAtMostOneRenewal(t *testing.T) {
	member, client := startLeaseMember(t)
	// The member holds these renewals until all streams are open, so that the pool keeps every one.
	heldIDs := listLiveIDs(renewalStreamCount)
	for index := range heldIDs {
		heldIDs[index] *= -1
	}
	var group errgroup.Group
	group.Go(func() error {
		_, err := renewOnUsableMember(t.Context(), client, heldIDs)
		return err
	})
	testsupport.WaitUntil(t, time.Minute, "all streams are open", func() bool {
		return member.heldCount.Load() == renewalStreamCount
	})
	close(member.revoked)
	testsupport.RequireNoError(t, group.Wait())
	testsupport.RequireNoError(t, member.getConnection(t, "renewal").Close())
	for failureCount := 0; ; failureCount++ {
		time.Sleep(renewalInterval) // A bridge's pace.
		_, err := renewOnUsableMember(t.Context(), client, listLiveIDs(1))
		if err == nil {
			return
		}
		if failureCount > 0 {
			t.Fatalf("a second renewal has failed after one reset: %v", err)
		}
	}
}

func TestOverdueLeasesDelayOnlyTheirOwnRequests(t *testing.T) {
	member, client := startLeaseMember(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	renewer := newRenewer(ctx, func(ctx context.Context, leaseIDs []int64) ([]int64, error) {
		for { // Gateway.Renew repeats after every error.
			if ttls, err := client.Renew(ctx, leaseIDs); err == nil || ctx.Err() != nil {
				return ttls, err
			}
		}
	}, func(ctx context.Context, leaseID int64) (*pb.LeaseTimeToLiveResponse, error) {
		return client.InspectLease(ctx, leaseID, false)
	})
	var group sync.WaitGroup
	defer group.Wait()
	var hasRevoked atomic.Bool
	const workerCount = renewalWorkerCount + spareWorkerCount
	for index := range int64(2 * workerCount) {
		group.Go(func() {
			ttls, err := renewer.Renew(ctx, []int64{-1 - index, 1000 + index})
			if err != nil || !hasRevoked.Load() || ttls[0] != 0 || ttls[1] != scriptedTTL {
				t.Errorf("a request with an overdue lease returned %v and %v, expected [0 %d] after the revocation",
					ttls, err, scriptedTTL)
			}
		})
		if index < int64(workerCount) {
			testsupport.WaitUntil(t, time.Minute, "the member holds the renewal", func() bool {
				return member.heldCount.Load() > index
			})
		}
	}
	for range 2 { // The second request has hints.
		if ttls, err := renewer.Renew(ctx, listLiveIDs(100)); err != nil || len(ttls) != 100 || ttls[0] != scriptedTTL {
			t.Errorf("a request with live leases returned %v and %v, expected TTLs of %d", ttls, err, scriptedTTL)
		}
	}
	hasRevoked.Store(true)
	close(member.revoked)
}

func TestRenewalWaitsForOnlyOneSlowBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchDuration = time.Second
		renewer := newRenewer(t.Context(), func(_ context.Context, leaseIDs []int64) ([]int64, error) {
			time.Sleep(batchDuration)
			return leaseIDs, nil
		}, nil)
		var group sync.WaitGroup
		defer group.Wait()
		for _, leaseID := range listLiveIDs(300) {
			group.Go(func() {
				start := time.Now()
				ttls, err := renewer.Renew(t.Context(), []int64{leaseID})
				if duration := time.Since(start); err != nil || ttls[0] != leaseID ||
					duration > batchDuration+spareWorkerDelay {
					t.Errorf("lease %d got %v and %v after %v, expected its id after one batch of %v", leaseID, ttls,
						err, duration, batchDuration)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func TestSlowStateReadDoesNotHoldBackTheNext(t *testing.T) {
	member, client := startLeaseMember(t)
	readState := func() error {
		for {
			if _, err := client.Txn(t.Context(), protocol.NewStateRequest(0)); !errors.Is(err, ErrNotSent) {
				return err
			}
		}
	}
	var group errgroup.Group
	group.Go(readState)
	testsupport.WaitUntil(t, time.Minute, "a read has arrived", func() bool { return member.txnCount.Load() > 0 })
	group.Go(readState)
	testsupport.RequireNoError(t, group.Wait())
}
