package etcd

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// scriptedMember is an etcd leader at revision 2, which has put the key "a".
type scriptedMember struct {
	pb.UnimplementedKVServer
	pb.UnimplementedMaintenanceServer
	pb.UnimplementedWatchServer
	version     string
	hasEpochKey bool
	// isCompacted means that it has compacted revision 2.
	isCompacted bool
}

func newScriptedHeader() *pb.ResponseHeader { return &pb.ResponseHeader{MemberId: 1, Revision: 2} }

func (m *scriptedMember) connect(t *testing.T) *Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	server := grpc.NewServer()
	pb.RegisterKVServer(server, m)
	pb.RegisterMaintenanceServer(server, m)
	pb.RegisterWatchServer(server, m)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	client, err := NewClient([]string{listener.Addr().String()}, insecure.NewCredentials())
	testsupport.RequireNoError(t, err)
	t.Cleanup(client.Close)
	testsupport.WaitUntil(t, time.Minute, "a probe has a result", func() bool {
		return client.GetStatus() != nil || client.HasOnlyOldReleases()
	})
	return client
}

func (m *scriptedMember) Range(_ context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	response := &pb.RangeResponse{Header: newScriptedHeader()}
	switch {
	case m.isCompacted && request.Revision == 1:
		return nil, rpctypes.ErrGRPCCompacted
	case m.hasEpochKey && string(request.Key) == replication.EtcdEpochKey:
		response.Count = 1
	}
	return response, nil
}

func (m *scriptedMember) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	return &pb.TxnResponse{Header: newScriptedHeader()}, nil
}

func (m *scriptedMember) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Header: newScriptedHeader(), Leader: 1, Version: m.version}, nil
}

// HashKV is that of etcd 3.4.
func (m *scriptedMember) HashKV(_ context.Context, request *pb.HashKVRequest) (*pb.HashKVResponse, error) {
	if m.isCompacted && request.Revision != 0 {
		return nil, rpctypes.ErrGRPCCompacted
	}
	return &pb.HashKVResponse{Header: newScriptedHeader()}, nil
}

// Watch is etcd's sendLoop after a pause: it answers a progress request that has arrived meanwhile before it
// announces the watch, and holds the event back until then.
func (m *scriptedMember) Watch(stream pb.Watch_WatchServer) error {
	_, err := stream.Recv()
	hasProgressRequest := make(chan struct{})
	go func() {
		if _, err := stream.Recv(); err == nil {
			close(hasProgressRequest)
		}
	}()
	select {
	case <-hasProgressRequest:
		err = errors.Join(err, stream.Send(&pb.WatchResponse{Header: newScriptedHeader(), WatchId: -1}))
	case <-time.After(10 * progressInterval):
	}
	put := &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte("a"), ModRevision: 2}}
	err = errors.Join(err, stream.Send(&pb.WatchResponse{Header: newScriptedHeader(), Created: true}),
		stream.Send(&pb.WatchResponse{Header: newScriptedHeader(), Events: []*mvccpb.Event{put}}))
	<-stream.Context().Done()
	return err
}

func TestRangeWatchSkipsNoEventThatEtcdHoldsBack(t *testing.T) {
	client := (&scriptedMember{version: "3.7.4"}).connect(t)
	reader := client.OpenRangeWatch(t.Context(), kv.SingleKey("a"), 1, false)
	defer reader.Close()
	revisions, err := reader.Read(t.Context(), time.Minute)
	if err != nil || len(revisions) == 0 || len(revisions[0].Events) != 1 {
		t.Errorf("the watch began with %+v and %v, expected the put of revision 2", revisions, err)
	}
}

func TestWatchOfTheCompactionRevisionEndsWhereEtcdMayOmitDeletes(t *testing.T) {
	for version, mayOmitDeletes := range map[string]bool{
		"3.4.35": true, "3.4.36": false, "3.5.17": true, "3.5.18": false, "3.6.0": false,
	} {
		reader := (&scriptedMember{version: version, isCompacted: true}).connect(t).OpenWatch(t.Context(), 1, false)
		_, err := reader.Read(t.Context(), time.Minute)
		if errors.Is(err, rpctypes.ErrGRPCCompacted) != mayOmitDeletes {
			t.Errorf("the watch on etcd %s returned %v, expected a compaction: %t", version, err, mayOmitDeletes)
		}
		reader.Close()
	}
}

func TestOldReleaseGetsNoTransactionUnlessItsMigrationHasBegun(t *testing.T) {
	for _, test := range []struct {
		version         string
		hasEpochKey     bool
		expectedUpgrade string
	}{
		{"3.3.27", false, "3.4.23"}, {"3.4.22", false, "3.4.23"}, {"3.4.23", false, ""}, {"3.5.6", false, "3.5.7"},
		{"3.5.6", true, ""}, {"3.5.7", false, ""}, {"3.6.0-rc.1", false, ""},
	} {
		client := (&scriptedMember{version: test.version, hasEpochKey: test.hasEpochKey}).connect(t)
		_, err := client.Txn(t.Context(), &pb.TxnRequest{})
		if test.expectedUpgrade == "" {
			testsupport.RequireNoError(t, err)
		} else if cause := client.GetProbeErrors(); !errors.Is(err, ErrNotSent) || cause == nil ||
			!strings.Contains(cause.Error(), "install "+test.expectedUpgrade) {
			t.Errorf("%+v: the transaction returned %v and the probe %v, expected a refusal", test, err, cause)
		}
	}
}

func TestSourceWithTheV2APIIsRefused(t *testing.T) {
	for statusCode, isRefused := range map[int]bool{http.StatusOK: true, http.StatusNotFound: false} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(statusCode)
		}))
		t.Cleanup(server.Close)
		i := inspection{Connections: &Connections{}}
		i.httpClients[protocol.Source] = newHTTPClient(plan.TLSFiles{}, network.DialTCP)
		i.members[protocol.Source] = []inspectedMember{
			{member: &member{address: server.Listener.Addr().String()}, status: &pb.StatusResponse{Version: "3.5.21"}},
		}
		testsupport.RequireNoError(t, i.checkV2API(t.Context(), protocol.Source))
		if len(i.findings) != 1 || (i.findings[0].Remedy != "") != isRefused {
			t.Errorf("status %d gave the findings %+v, expected a refusal: %t", statusCode, i.findings, isRefused)
		}
	}
}

func TestMemberWithoutProposalMetricsIsRefused(t *testing.T) {
	const counters = "etcd_server_proposals_pending 0\netcd_server_proposals_failed_total 0\n"
	for page, isRefused := range map[string]bool{counters: false, "": true} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write([]byte(page))
		}))
		t.Cleanup(server.Close)
		i := inspection{Connections: &Connections{}}
		i.httpClients[protocol.Source] = newHTTPClient(plan.TLSFiles{}, network.DialTCP)
		i.members[protocol.Source] = []inspectedMember{{member: &member{address: server.Listener.Addr().String()}}}
		if i.checkMetrics(t.Context(), protocol.Source) == isRefused || (i.findings[0].Remedy != "") != isRefused {
			t.Errorf("the page %q gave the findings %+v, expected a refusal: %t", page, i.findings, isRefused)
		}
	}
}

// countProposalsBehindFirewall counts those of a running member whose client address refuses connections, and whose
// peer address fails with peerError unless that is nil.
func countProposalsBehindFirewall(t *testing.T, peerError error) error {
	client := (&scriptedMember{version: "3.7.4"}).connect(t)
	client.peers = []string{"peer:1"}
	client.httpClient = newHTTPClient(plan.TLSFiles{}, func(_ context.Context, address string) (net.Conn, error) {
		switch {
		case address != client.peers[0]:
			return nil, syscall.ECONNREFUSED
		case peerError != nil:
			return nil, peerError
		}
		connection, _ := net.Pipe()
		return connection, nil
	})
	_, err := client.CountProposals(t.Context(), client.members[0].address)
	return err
}

func TestMemberIsStoppedOnlyIfItsPeerAddressIsClosedToo(t *testing.T) {
	for peerError, isStopped := range map[error]bool{
		nil: false, syscall.ECONNREFUSED: true, syscall.EHOSTUNREACH: false, context.DeadlineExceeded: false,
	} {
		err := countProposalsBehindFirewall(t, peerError)
		if err == nil || errors.Is(err, ErrMemberStopped) != isStopped {
			t.Errorf("with the peer error %v the count returned %v, expected a stop: %t", peerError, err, isStopped)
		}
	}
}

func TestKnownIssueRejectedMemberCountsAsStopped(t *testing.T) {
	err := countProposalsBehindFirewall(t, syscall.ECONNREFUSED)
	testsupport.ExpectFailure(t, "bug-refusing-member-counts-as-stopped", errors.Is(err, ErrMemberStopped),
		"a running member counts as stopped, because a firewall rejects both of its addresses")
}

func TestMemberThatIsCompactedAtItsCurrentRevisionIsHashed(t *testing.T) {
	hashed := (&scriptedMember{version: "3.4.23", isCompacted: true}).connect(t).members[0]
	_, err := hashed.readHash(t.Context(), 2)
	testsupport.RequireNoError(t, err)
	if _, err := hashed.readHash(t.Context(), 1); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		t.Errorf("the hash at revision 1 returned %v, expected %v", err, rpctypes.ErrGRPCCompacted)
	}
}
