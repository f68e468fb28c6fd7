//go:build external

package etcdmirror

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

func (c *realCluster) hasLease(leaseID int64) bool {
	response, err := c.direct.TimeToLive(c.tb.Context(), clientv3.LeaseID(leaseID))
	testsupport.RequireNoError(c.tb, err)
	return response.GrantedTTL != 0
}

// captureProposal runs send with a transport to side that delivers nothing, and returns a function that delivers a copy
// of that proposal, and waits until the cluster has applied or dropped it.
func (s *realSite) captureProposal(side protocol.Side, send func(etcd.Transport, uint64) error) (deliver func()) {
	requests := make(chan []byte, 1)
	var address string
	recorder := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		data, _ := httputil.DumpRequest(request, true)
		address = request.Host
		requests <- data
		writer.WriteHeader(http.StatusNoContent)
	}))
	defer recorder.Close()
	peers := s.clusters[side].describe("").Peers
	connections, err := etcd.OpenSite(s.describe(), func(ctx context.Context, address string) (net.Conn, error) {
		if slices.Contains(peers, address) {
			address = recorder.Listener.Addr().String()
		}
		return network.DialTCP(ctx, address)
	})
	testsupport.RequireNoError(s.tb, err)
	defer connections.Close()
	transport, err := connections.NewTransport(side)
	testsupport.RequireNoError(s.tb, err)
	testsupport.WaitUntil(s.tb, waitTimeout, "the transport finds the leader",
		func() bool { return send(transport, s.readState(side).Term) == nil })
	data := <-requests
	return func() {
		connection, err := network.DialTCP(s.tb.Context(), address)
		testsupport.RequireNoError(s.tb, err)
		defer connection.Close()
		_, err = connection.Write(data)
		testsupport.RequireNoError(s.tb, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		testsupport.RequireNoError(s.tb, err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusNoContent {
			s.tb.Fatalf("the member answered the delayed proposal with %s", response.Status)
		}
		// This takes a later entry of the log, and no revision.
		_, err = s.clusters[side].direct.Delete(s.tb.Context(), "absent")
		testsupport.RequireNoError(s.tb, err)
	}
}

func TestRetireFencesDelayedProposals(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount int
		primary     protocol.Side
	}{"retire of three members": {3, protocol.Target}, "cancel of one member": {1, protocol.Source}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startRealSite(t, test.memberCount)
			s.seedTarget()
			s.startBridge()
			s.waitForMirror()
			if test.primary == protocol.Source {
				s.handOver()
			}
			cluster, endedLease := s.clusters[test.primary], protocol.Lease{ID: 1, TTL: 3600}
			_, err := s.gateway.Grant(t.Context(), endedLease)
			testsupport.RequireNoError(t, err)
			testsupport.RequireNoError(t, s.gateway.Revoke(t.Context(), endedLease.ID))
			s.waitForMirror()
			// This stands for the expiry of the standby's copy.
			_, err = cluster.direct.Revoke(t.Context(), clientv3.LeaseID(endedLease.ID))
			testsupport.RequireNoError(t, err)
			deliverGrant := s.captureProposal(test.primary, func(transport etcd.Transport, term uint64) error {
				replay := protocol.Replay{Grants: []protocol.Lease{endedLease}, Transaction: newTxn()}
				return transport.Send(t.Context(), term, []protocol.Replay{replay})
			})
			deliverRevocation := s.captureProposal(test.primary, func(transport etcd.Transport, term uint64) error {
				return transport.Revoke(t.Context(), term, []int64{endedLease.ID})
			})
			s.handOver()
			deliverGrant()
			if !cluster.hasLease(endedLease.ID) {
				t.Fatal("the proposal had no effect in its own term")
			}
			directLease, err := cluster.direct.Grant(t.Context(), 3600)
			testsupport.RequireNoError(t, err)
			_, err = cluster.direct.Put(t.Context(), "direct", "value", clientv3.WithLease(directLease.ID))
			testsupport.RequireNoError(t, err)

			clients := &load{values: map[int64]string{}}
			stopLoad := s.startTasks(8, func(ctx context.Context, writer int) { clients.runWriter(ctx, s, writer) })
			s.runTransition(replication.Retire, test.primary, replication.ModeStandalone)
			failureCount, longestWrite := clients.takeFigures()
			stopLoad()
			t.Logf("the longest write took %v", longestWrite)
			if failureCount > 0 {
				t.Errorf("%d writes failed during the retire", failureCount)
			}

			deliverGrant()
			if cluster.hasLease(endedLease.ID) {
				t.Error("the ended lease exists after the retire")
			}
			_, err = s.gateway.Grant(t.Context(), endedLease)
			testsupport.RequireNoError(t, err)
			deliverRevocation()
			if !cluster.hasLease(endedLease.ID) {
				t.Error("a delayed revocation has ended a later lease with its id")
			}
			if !cluster.hasLease(int64(directLease.ID)) {
				t.Error("the retire has revoked the lease of a direct client, which has a key")
			}
		})
	}
}

// Without a handover no lease has ended on a standby, so a lease without an anchor belongs to a direct client.
func TestCancelBeforeAPromoteKeepsUnanchoredLeases(t *testing.T) {
	s := startRealSite(t, 1)
	source, term := s.clusters[protocol.Source], s.readState(protocol.Source).Term
	var leaseIDs []int64
	for _, ttl := range []int64{60, 3600} {
		lease, err := source.direct.Grant(t.Context(), ttl)
		testsupport.RequireNoError(t, err)
		leaseIDs = append(leaseIDs, int64(lease.ID))
	}
	s.runTransition(replication.Retire, protocol.Source, replication.ModeStandalone)
	for _, leaseID := range leaseIDs {
		if !source.hasLease(leaseID) {
			t.Errorf("the cancel has ended lease %x", leaseID)
		}
	}
	if actual := s.readState(protocol.Source).Term; actual != term {
		t.Errorf("the cancel has raised the term from %d to %d", term, actual)
	}
}

// delayingConnection holds its output while delayed is not nil.
type delayingConnection struct {
	net.Conn
	mutex   sync.Mutex
	delayed *bytes.Buffer
}

func (c *delayingConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.delayed != nil {
		return c.delayed.Write(data)
	}
	return c.Conn.Write(data)
}

// replaceDelayed returns what has been held so far.
func (c *delayingConnection) replaceDelayed() *bytes.Buffer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.delayed
	c.delayed = &bytes.Buffer{}
	return previous
}

// This is the one way in which a lease returns through a gateway. No gateway or bridge takes part here.
func TestDelayedGrantRevivesLeaseOnPlainEtcd(t *testing.T) {
	cluster := newRealCluster(t, *sourceBinary, 1)
	cluster.start()
	socket, err := network.DialTCP(t.Context(), cluster.addresses[0])
	testsupport.RequireNoError(t, err)
	slow := &delayingConnection{Conn: socket}
	connection, err := grpc.NewClient("passthrough:///slow", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return slow, nil }))
	testsupport.RequireNoError(t, err)
	defer connection.Close()
	_, err = pb.NewLeaseClient(connection).LeaseLeases(t.Context(), &pb.LeaseLeasesRequest{})
	testsupport.RequireNoError(t, err)

	request := &pb.LeaseGrantRequest{ID: 0x0101010101010101, TTL: 2}
	slow.replaceDelayed()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _, _ = pb.NewLeaseClient(connection).LeaseGrant(ctx, request) }()
	var delayedGrant []byte
	testsupport.WaitUntil(t, waitTimeout, "the grant is sent", func() bool {
		delayedGrant = append(delayedGrant, slow.replaceDelayed().Bytes()...)
		return bytes.Contains(delayedGrant, []byte{0x81, 0x82, 0x84, 0x88}) // The id, as a varint.
	})
	cancel()
	_, err = pb.NewLeaseClient(cluster.direct.ActiveConnection()).LeaseGrant(t.Context(), request)
	testsupport.RequireNoError(t, err)
	testsupport.WaitUntil(t, waitTimeout, "the lease expires", func() bool {
		time.Sleep(50 * time.Millisecond)
		return !cluster.hasLease(request.ID)
	})

	_, err = socket.Write(delayedGrant)
	testsupport.RequireNoError(t, err)
	testsupport.WaitUntil(t, waitTimeout, "the former holder renews the lease", func() bool {
		_, err := cluster.direct.KeepAliveOnce(t.Context(), clientv3.LeaseID(request.ID))
		return err == nil
	})
}
