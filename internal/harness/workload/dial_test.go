package workload

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func newTestActor(t *testing.T, site plan.Site) *actor {
	load, err := scenario.Parse([]byte(`
gateway_count: 1
keyspaces: {state: {key_count: 1}}
groups:
  web: {client_count: 1}
  batch: {client_count: 1, direct: true}
  stock: {client_count: 1, client: etcd}
steps: [{action: wait, duration_s: 1}]`))
	testsupport.RequireNoError(t, err)
	writer, err := history.NewWriter(t.TempDir(), 0)
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { _ = writer.Close() })
	site.EtcdGroups = ListEtcdGroups(load)
	return newSiteRecorder(load, site, 0, writer, nil).newActor(t.Context(), "", &faultState{})
}

func TestDialsPastTheGatewaysAreCounted(t *testing.T) {
	var addresses [2]string
	for index := range addresses {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testsupport.RequireNoError(t, err)
		defer listener.Close()
		addresses[index] = listener.Addr().String()
	}
	gateway, node := addresses[0], addresses[1]
	a := newTestActor(t, plan.Site{Gateways: []plan.Gateway{{Address: gateway}}})
	for _, test := range []struct {
		group, address, expectedEtcdGroup string
		expectedCount                     int64
	}{
		{"web", gateway, kv.GatewayGroup, 0}, {"web", node, kv.GatewayGroup, 1}, {"batch", node, kv.GatewayGroup, 0},
		{"stock", gateway, "stock", 0}, {"stock", node, "stock", 1},
	} {
		connection, err := a.newDialer(test.group)(t.Context(), test.address)
		testsupport.RequireNoError(t, err)
		group := kv.FindEtcdGroup(a.site.EtcdGroups, "",
			netip.MustParseAddrPort(connection.LocalAddr().String()).Addr())
		connection.Close()
		count := int64(len(a.bypassingDials.getCounts()))
		clear(a.bypassingDials.counts)
		if count != test.expectedCount || group != test.expectedEtcdGroup {
			t.Errorf("%+v: got count %d and group %q", test, count, group)
		}
	}
}

// unresponsiveDriver answers no request.
type unresponsiveDriver struct{ driver }

func (unresponsiveDriver) Do(ctx context.Context, _ *kv.Request) (*kv.Response, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestRequestTimeoutRunsFromTheScheduledTime(t *testing.T) {
	a := newTestActor(t, plan.Site{})
	a.requestTimeout = time.Hour
	a.setDriver(unresponsiveDriver{})
	call := history.Invocation{Type: history.Put, Keys: []history.Key{history.NewKey(0, 0)},
		Scheduled: time.Now().Add(-time.Hour)}
	if reply, _ := a.write(&call, []int{minValueBytes}); reply.Outcome != history.OutcomeUnknown {
		t.Errorf("the outcome is %v, expected %v", reply.Outcome, history.OutcomeUnknown)
	}
}
