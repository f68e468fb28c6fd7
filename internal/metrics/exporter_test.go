package metrics_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// requestPath serves one request from snapshot, which is nil for a process that is starting.
func requestPath(snapshot metrics.Snapshot, path string) *httptest.ResponseRecorder {
	var exporter metrics.Exporter
	if snapshot != nil {
		exporter.SetSource(func() metrics.Snapshot { return snapshot })
	}
	routes, response := http.NewServeMux(), httptest.NewRecorder()
	exporter.AddRoutes(routes)
	routes.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func TestReadinessNamesItsCause(t *testing.T) {
	site := plan.Site{Source: plan.Cluster{Name: "old"}, Target: plan.Cluster{Name: "new"}}
	newView := func(configuration replication.Configuration) cluster.View {
		control := replication.Control{Phase: replication.PhaseReady, Configuration: configuration}
		return cluster.View{
			Nodes: []cluster.NodeView{{Status: &replication.Status{Cluster: "new", IsLeader: true, Control: control}}},
		}
	}
	promoted := newView(replication.Configuration{Primary: "new", Mode: replication.ModeSync})
	for _, test := range []struct {
		snapshot metrics.Snapshot
		cause    string
	}{
		{nil, "starting"},
		{metrics.Node{Status: &replication.Status{Leader: "n1"}}, ""},
		{metrics.Node{Status: &replication.Status{Leader: "n1", Recovering: true}}, "not caught up"},
		{metrics.Node{Status: &replication.Status{Leader: "n1", IsLagging: true}}, "not caught up"},
		{metrics.Orchestrator{Raft: consensus.State{Leader: "o1"}}, ""},
		{metrics.Orchestrator{}, "no leader"},
		{metrics.Bridge{Site: site, Source: promoted, Target: promoted}, ""},
		{metrics.Bridge{Site: site, Source: promoted}, "cluster new"},
		{metrics.Bridge{Site: site, Target: promoted}, "cluster old"},
		{metrics.Bridge{Site: site, Target: newView(replication.Configuration{Primary: "new"})}, ""},
	} {
		expectedCode, expectedSample := http.StatusOK, "cutover_ready 1\n"
		if test.cause != "" {
			expectedCode, expectedSample = http.StatusServiceUnavailable, "cutover_ready 0\n"
		}
		if response := requestPath(test.snapshot, metrics.ReadyPath); response.Code != expectedCode ||
			!strings.Contains(response.Body.String(), test.cause) {
			t.Errorf("%+v: readiness is %d %q, expected %d", test, response.Code, response.Body, expectedCode)
		}
		if response := requestPath(test.snapshot, metrics.LivePath); response.Code != http.StatusOK {
			t.Errorf("%+v: liveness is %d, expected 200", test, response.Code)
		}
		if !strings.Contains(requestPath(test.snapshot, metrics.MetricsPath).Body.String(), expectedSample) {
			t.Errorf("%+v: the metrics lack %q", test, expectedSample)
		}
	}
}

func TestAnyGroupNameIsAValidLabel(t *testing.T) {
	status := &replication.Status{
		Cluster: "old", Groups: []replication.GroupClients{
			{Group: "\xff", WatchCount: 1}, {Group: "a\"\n}", WatchCount: 2},
		},
	}
	text := requestPath(metrics.Node{Status: status}, metrics.MetricsPath).Body.String()
	for _, expected := range []string{
		`cutover_node_watches{cluster="old",group="\"\\xff\""} 1`,
		`cutover_node_watches{cluster="old",group="a\"\n}"} 2`,
	} {
		if !strings.Contains(text, expected) {
			t.Errorf("the metrics lack %s:\n%s", expected, text)
		}
	}
}

func TestFullDatabaseIsReportedButStaysReady(t *testing.T) {
	for size, expectedCode := range map[int64]int{99: http.StatusOK, 100: http.StatusServiceUnavailable} {
		node := metrics.Node{
			Status: &replication.Status{Cluster: "old", Leader: "n1", DatabaseBytes: size, MaxDatabaseBytes: 100},
		}
		if space, ready := requestPath(node, metrics.SpacePath),
			requestPath(node, metrics.ReadyPath); space.Code != expectedCode || ready.Code != http.StatusOK {
			t.Errorf("at %d bytes, space is %d and readiness %d, expected %d and 200", size, space.Code, ready.Code,
				expectedCode)
		}
		isFull := strings.Contains(requestPath(node, metrics.MetricsPath).Body.String(),
			`cutover_node_database_is_full{cluster="old"} 1`)
		if isFull != (expectedCode != http.StatusOK) {
			t.Errorf("at %d bytes, the metric says that the database is full: %v", size, isFull)
		}
	}
}
