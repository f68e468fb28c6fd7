package etcd

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

// alarmedMember lists a NOSPACE alarm as etcd does.
type alarmedMember struct{ scriptedMember }

func (m *alarmedMember) Status(ctx context.Context, request *pb.StatusRequest) (*pb.StatusResponse, error) {
	response, err := m.scriptedMember.Status(ctx, request)
	response.Errors = []string{(&pb.AlarmMember{MemberID: 1, Alarm: pb.AlarmType_NOSPACE}).String()}
	return response, err
}

func (*alarmedMember) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	return nil, rpctypes.ErrGRPCNoSpace
}

func TestAdapterKeepsWhatMembersReport(t *testing.T) {
	alarmed := &alarmedMember{scriptedMember{version: "3.7.4"}}
	address, _ := serveMember(t, alarmed)
	planned := plan.Cluster{Endpoints: []string{address}}
	adapter := NewAdapter(plan.Site{Source: planned, Target: planned}, network.DialTCP)
	if !adapter.openSite(t.Context()) {
		t.Fatal(adapter.openErr)
	}
	t.Cleanup(adapter.connections.Close)
	// The member stands for the etcd API in front of this v2 node.
	node, client := &v2Node{}, adapter.connections.Clients[protocol.Target]
	node.status.Store(&replication.Status{LogWriteAge: time.Minute})
	adapter.connections.Clients[protocol.Target] = &Client{v2Nodes: map[string]*v2Node{address: node}}
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		adapter.pollMember(ctx, protocol.Target, client.members[0])
	}()
	var status *replication.Status
	testsupport.WaitUntil(t, time.Minute, "the member has a status", func() bool {
		status = adapter.GetView(protocol.Target).Nodes[0].Status
		return status != nil
	})
	cancel()
	<-stopped
	adapter.connections.Clients[protocol.Target] = client
	if !status.Adapter.HasSpaceAlarm || status.LogWriteAge != time.Minute {
		t.Errorf("HasSpaceAlarm is %t and LogWriteAge %s, expected true and 1m", status.Adapter.HasSpaceAlarm,
			status.LogWriteAge)
	}
}
