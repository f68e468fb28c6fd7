package muxserver

import (
	"log/slog"
	"reflect"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

func TestRefusalsAtTheClientLimitAreLoggedOnce(t *testing.T) {
	var output strings.Builder
	server := NewServer(codec.V2, Backend{Logger: slog.New(slog.NewTextHandler(&output, nil))})
	defer server.Close()
	server.maxClientCount, server.refusalLog.Interval = 1, 0
	for index := range 100 {
		if err := server.AdmitClient(Peer{}); (err == nil) != (index == 0) {
			t.Fatalf("client %d got error %v with a limit of 1", index, err)
		}
	}
	if logged := output.String(); strings.Count(logged, "\n") != 1 ||
		!strings.Contains(logged, "limit=1 refused_count=1") {
		t.Errorf("log is %q, expected one line with the limit", logged)
	}
}

type evictionCounter struct {
	Proxy
	evictionCount int
}

func (p *evictionCounter) EvictStandby() { p.evictionCount++ }

func (*evictionCounter) OpenClient(ProxyConnection) (ProxyClient, *mux.GatewayState, error) {
	return nil, nil, kv.ErrUnavailable
}

func TestStandbyConnectionsLeaveRoomForClients(t *testing.T) {
	for _, test := range []struct {
		clientCount, expectedEvictionCount int
		isStandby                          bool
		expectedCode                       kv.Code
	}{
		{93, 0, true, kv.CodeUnavailable},
		{96, 0, false, kv.CodeUnavailable},
		{94, 0, true, kv.CodeLimitExceeded},
		{97, 1, false, kv.CodeUnavailable},
	} {
		proxy := new(evictionCounter)
		server := NewServer(codec.V1, Backend{Proxy: proxy})
		server.maxClientCount = 100
		server.clientCount.Store(int64(test.clientCount))
		c := &connection{server: server, transport: struct{ mux.Transport }{}}
		// The proxy's own error shows that the server has admitted the connection.
		_, err := c.openProxyClient(test.isStandby)
		if kv.ConvertError(err).Code != test.expectedCode || proxy.evictionCount != test.expectedEvictionCount {
			t.Errorf("%+v: the error is %v, after %d evictions", test, err, proxy.evictionCount)
		}
		server.Close()
	}
}

func TestGatewayServesNoSessionOfABridgeOrGateway(t *testing.T) {
	gateway, node := NewServer(codec.V1, Backend{Proxy: &evictionCounter{}}), NewServer(codec.V1, Backend{})
	for role, isServed := range map[security.Role]bool{
		security.RoleClient: true, security.RoleNode: true, security.RoleBridge: false, security.RoleGateway: false,
	} {
		peer := Peer{Identity: security.Identity{Role: role, Site: "east", Name: "name"}}
		if err := gateway.AdmitClient(peer); (err == nil) != isServed {
			t.Errorf("a gateway answered role %s with %v, expected admission: %t", role, err, isServed)
		}
		if err := node.AdmitClient(peer); err != nil {
			t.Errorf("a node refused role %s: %v", role, err)
		}
	}
}

func TestOnlyABridgeReportsInAStatusPoll(t *testing.T) {
	for role, isBridge := range map[security.Role]bool{
		"": true, security.RoleBridge: true, security.RoleMonitor: false, security.RoleGateway: false,
		security.RoleOperator: false,
	} {
		sent := replication.StatusRequest{
			PeerIdleTime: 1, Bridge: replication.BridgeReport{Name: "b1"}, ListsSessions: true,
			EtcdMembers: []replication.EtcdMember{{Name: "n1"}},
		}
		expected := replication.StatusRequest{ListsSessions: true}
		if isBridge {
			expected = sent
		}
		call := &serverCall{channel: &channel{peer: Peer{Identity: security.Identity{Role: role}}}}
		_, _ = getStatus(StatusFunc(func(received *replication.StatusRequest) *replication.Status {
			if !reflect.DeepEqual(*received, expected) {
				t.Errorf("role %q: the backend got %+v, expected %+v", role, *received, expected)
			}
			return nil
		}), call, &sent)
	}
}

func TestGatewayCannotReportASavedBackup(t *testing.T) {
	call := &serverCall{channel: &channel{peer: Peer{Identity: security.Identity{Role: security.RoleGateway}}}}
	_, err := readBackup(nil, call, &replication.ReadBackupRequest{IsCancelled: true, SavedUnixMicroseconds: 1})
	if kv.ConvertError(err).Code != kv.CodePermissionDenied {
		t.Errorf("error = %v, expected CodePermissionDenied", err)
	}
}
