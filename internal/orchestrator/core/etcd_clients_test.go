package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

type hostClients = replication.HostClients

// newClients returns the report of a long-running server about clientv3 connections with the given ages in seconds.
func newClients(ageSeconds ...time.Duration) hostClients {
	clients := hostClients{Host: "a", Library: replication.LibraryClientv3, ConnectionCount: int64(len(ageSeconds)), ServerAge: 24 * time.Hour}
	for _, seconds := range ageSeconds {
		age := seconds * time.Second
		clients.Connections, clients.LastDialAge = append(clients.Connections, replication.EtcdConnection{Address: "a:1", Age: age, OriginalAge: age}), age
	}
	return clients
}

func newEtcdFacts(nodes, gateways []hostClients) *siteFacts {
	listViews := func(reports []hostClients) (views []NodeView) {
		for _, clients := range reports {
			views = append(views, NodeView{Status: &replication.Status{Version: "v1", UnmanagedHosts: []hostClients{clients}}})
		}
		return views
	}
	return &siteFacts{source: summarizeCluster(plan.Cluster{Version: codec.V1}, RoleSource, listViews(nodes)), gateways: listViews(gateways)}
}

func TestDependentEtcdClients(t *testing.T) {
	const unpaired, recent = "no connection to a gateway is known", "called the source and disconnected"
	// Each change applies to a client that dialed a node and a gateway together, 1,000 s ago.
	for _, test := range []struct {
		name     string
		change   func(node, gateway *hostClients)
		expected string
	}{
		{"one client", func(_, _ *hostClients) {}, ""},
		{"gateway client on another host", func(_, gateway *hostClients) { gateway.Host = "b" }, unpaired},
		{"gateway client of another library", func(_, gateway *hostClients) { gateway.Library = "grpc-python" }, unpaired},
		{"gateway client that started later", func(_, gateway *hostClients) { *gateway = newClients(990) }, unpaired},
		{"gateway client that started earlier", func(node, _ *hostClients) { *node = newClients(990) }, unpaired},
		{"a gateway client too", func(_, gateway *hostClients) { *gateway, gateway.RecentCallCount = newClients(50, 1000), 900 }, ""},
		{"one of two", func(node, gateway *hostClients) { *node, *gateway = newClients(500, 1000), newClients(50, 1000) }, "1 of the 2 etcd clients on a"},
		{"different calls", func(node, gateway *hostClients) { node.RecentCallCount, gateway.RecentCallCount = 40, 100 }, unpaired},
		{"few random calls", func(node, gateway *hostClients) { node.RecentCallCount, gateway.RecentCallCount = 2, 8 }, ""},
		{"later dial and equal calls", func(node, gateway *hostClients) {
			*gateway, node.RecentCallCount, gateway.RecentCallCount = newClients(500), 100, 95
		}, ""},
		{"redial after a reset", func(node, _ *hostClients) { node.Connections[0].Age = time.Second }, ""},
		{"gateway that started later", func(_, gateway *hostClients) { *gateway, gateway.ServerAge = newClients(400), 500*time.Second }, ""},
		{"gateway client long after its start", func(_, gateway *hostClients) { *gateway, gateway.ServerAge = newClients(300), 500*time.Second }, unpaired},
		{"restarted node", func(node, _ *hostClients) { *node, node.ServerAge = newClients(9), 10*time.Second }, ""},
		{"redirected", func(node, gateway *hostClients) { *gateway, node.Connections[0].WasRedirected = newClients(5), true }, ""},
		{"redirected stream that came back", func(node, gateway *hostClients) {
			*gateway, node.Connections[0].WasRedirected, node.HasStream = newClients(5), true, true
		}, unpaired},
		{"persistent stream", func(node, _ *hostClients) { node.PersistentCount = 1 }, "stream stays on the source"},
		{"stream that is reopened on the source", func(node, _ *hostClients) { node.HasStream = true }, "stream has not left the source"},
		{"new streams and equal calls", func(node, gateway *hostClients) {
			node.HasStream, node.RecentCallCount, gateway.RecentCallCount = true, 100, 95
		}, ""},
		{"other library", func(node, gateway *hostClients) { node.Library, gateway.Library = "grpc-python", "grpc-python" }, `a:1 ("grpc-python": its library`},
		{"npm client", func(node, gateway *hostClients) {
			*gateway, node.CloseAges = newClients(5), []time.Duration{time.Minute}
			node.Library, gateway.Library = replication.LibraryNode, replication.LibraryNode
		}, ""},
		{"many clients", func(node, gateway *hostClients) {
			node.ConnectionCount, node.Connections, gateway.ConnectionCount, gateway.Connections = 30, nil, 28, nil
		}, "2 of the 30 etcd clients on a"},
		{"recent caller", func(node, _ *hostClients) { node.CloseAges = []time.Duration{time.Minute} }, recent + " 1m0s ago"},
		{"recent caller of both", func(node, gateway *hostClients) {
			node.CloseAges, gateway.CloseAges = []time.Duration{time.Minute}, []time.Duration{time.Second, time.Minute}
		}, ""},
		{"about to redial", func(node, _ *hostClients) { *node, node.DrainedCount = newClients(), 1 }, ""},
		{"drained and paused", func(node, _ *hostClients) { node.DrainedCount, node.LastDrainAge = 1, time.Minute }, recent},
		{"drained to another gateway", func(node, gateway *hostClients) {
			*node, *gateway, node.DrainedCount, node.LastDrainAge = newClients(), newClients(60), 2, time.Minute
		}, ""},
	} {
		node, gateway := newClients(1000), newClients(1000)
		test.change(&node, &gateway)
		actual := newEtcdFacts([]hostClients{node, node}, []hostClients{gateway, gateway}).describeDependentEtcdClients()
		if test.expected == "" && len(actual) > 0 || test.expected != "" && (len(actual) != 1 || !strings.Contains(actual[0], test.expected)) {
			t.Errorf("%s: got %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestOnlyAFreshGatewayStatusCoversAClient(t *testing.T) {
	facts := newEtcdFacts([]hostClients{newClients(1000)}, []hostClients{newClients(1000)})
	facts.gateways = append(facts.gateways, NodeView{})
	if clients := facts.describeDependentEtcdClients(); len(clients) > 0 {
		t.Errorf("with one of two gateways down, the dependent clients are %q, expected none", clients)
	}
	facts.gateways[0].Age = time.Second
	if clients := facts.describeDependentEtcdClients(); len(clients) != 1 {
		t.Errorf("without a fresh gateway status, the dependent clients are %q, expected one", clients)
	}
}

func TestRetireAbandonsOnlyTheNamedHosts(t *testing.T) {
	other := newClients(1000)
	other.Host = "::1"
	facts := newEtcdFacts([]hostClients{newClients(1000), other}, nil)
	if remedy := facts.describeEtcdRemedy(); !strings.HasSuffix(remedy, "cutover retire --abandon-etcd-hosts ::1,a") {
		t.Errorf("the remedy is %q, expected a command with both hosts", remedy)
	}
	facts.record.Operation = &Operation{Step: Step{Action: ActionRetire, AbandonedEtcdHosts: "b,a"}}
	if hosts := facts.listBlockingEtcdHosts(); !slices.EqualFunc(hosts, []string{"::1"}, func(host EtcdHost, name string) bool { return host.Host == name }) {
		t.Errorf("the blocking hosts are %+v, expected ::1", hosts)
	}
}

// The node has given the running client the Age of another that started 50 s ago and has exited. See journal/bug-retire-refused-under-churn.md.
func TestKnownIssueExchangedAgeBlocksRetire(t *testing.T) {
	node, gateway := newClients(50), newClients(1000)
	clients := newEtcdFacts([]hostClients{node}, []hostClients{gateway}).describeDependentEtcdClients()
	if len(clients) == 0 {
		t.Fatal("no client is dependent, expected the known issue that one with an exchanged age is")
	}
	t.Skipf("expected failure: %q lists the gateways", clients)
}

// The client made its first calls while only one connection was ready. See journal/bug-retire-needless-redials.md.
func TestKnownIssueInitialCallBurstBlocksRetire(t *testing.T) {
	first, other := newClients(15), newClients(15)
	first.RecentCallCount, other.RecentCallCount = 19, 3
	clients := newEtcdFacts([]hostClients{first, other, other}, []hostClients{other, other}).describeDependentEtcdClients()
	if len(clients) == 0 {
		t.Fatal("no client is dependent, expected the known issue that one with an initial burst of calls is")
	}
	t.Skipf("expected failure: %q lists the gateways", clients)
}

func TestKnownIssueLockContenderBlocksRetire(t *testing.T) {
	gateway := newClients(60)
	gateway.RecentCallCount = 2 * minComparableCallCount
	// A node counts the new watch stream of each wait for the lock as a return.
	node := gateway
	node.HasStream, node.ReturningCount = true, 1
	clients := newEtcdFacts([]hostClients{node, node, node}, []hostClients{gateway, gateway}).describeDependentEtcdClients()
	if len(clients) == 0 {
		t.Fatal("no client is dependent, expected the known issue that one that keeps opening watch streams is")
	}
	t.Skipf("expected failure: %q lists the gateways", clients)
}
