//go:build external

package metrics_test

import (
	"cmp"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

// settledRule is the last rule of its group, and fires once the others have been evaluated with two scrapes of every
// process.
const settledRule = `      - alert: Settled
        expr: count(count_over_time(cutover_ready[1m]) > 1) == 3
`

// listFiringAlerts returns the sorted names of the alerts that a real Prometheus raises for three processes, each after
// its site or "-". siteLabel is the label that the scrape configuration adds.
func listFiringAlerts[T metrics.Snapshot](t *testing.T, replicas [3]T, siteLabel string) (names []string) {
	var targets []string
	for _, replica := range replicas {
		var exporter metrics.Exporter
		exporter.SetSource(func() metrics.Snapshot { return replica })
		routes := http.NewServeMux()
		exporter.AddRoutes(routes)
		server := httptest.NewServer(routes)
		t.Cleanup(server.Close)
		targets = append(targets, server.Listener.Addr().String())
	}
	directory := t.TempDir()
	for name, text := range map[string]string{
		"alerts.yaml": regexp.MustCompile(`(?m)^ +for: .*\n`).ReplaceAllString(readFile(t, "../../deploy/alerts.yaml"),
			"") + settledRule,
		"prometheus.yaml": "global: {scrape_interval: 1s, evaluation_interval: 1s}\nrule_files: [alerts.yaml]\n" +
			"scrape_configs: [{job_name: cutover, static_configs: [{labels: {site: '" + siteLabel + "'}, targets: ['" +
			strings.Join(targets, "', '") + "']}]}]",
	} {
		testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	address := listener.Addr().String()
	listener.Close()
	prometheus := exec.CommandContext(t.Context(), "../../bin/prometheus/bin/prometheus", "--log.level=error",
		"--web.listen-address="+address,
		"--config.file="+filepath.Join(directory, "prometheus.yaml"),
		"--storage.tsdb.path="+filepath.Join(directory, "data"))
	prometheus.Stderr = t.Output()
	testsupport.RequireNoError(t, prometheus.Start())
	t.Cleanup(func() { _ = prometheus.Wait() })

	var answer struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}
	text := waitForText(t, address, "/api/v1/query?query="+url.QueryEscape(`ALERTS{alertstate="firing"}`), "Settled")
	testsupport.RequireNoError(t, json.Unmarshal([]byte(text), &answer))
	for _, alert := range answer.Data.Result {
		names = append(names, cmp.Or(alert.Metric["site"], "-")+" "+alert.Metric["alertname"])
	}
	slices.Sort(names)
	return names
}

func TestIsolatedReplicaNeitherRaisesNorSuppressesASiteRule(t *testing.T) {
	newSite := func(name string, isFailing bool) metrics.Site {
		status := core.SiteStatus{
			Name: name, Link: "none", Rollback: core.RollbackUnavailable, Orchestration: &core.Orchestration{},
		}
		status.Source.Name, status.Target.Name = "old", "new"
		if isFailing {
			status.IsMigrating, status.Link, status.Alerts = true, "broken", []core.Alert{{Kind: core.AlertQuarantined}}
			status.Orchestration.Finished = &core.Progress{Outcome: core.OutcomeInterrupted}
		}
		return metrics.Site{SiteStatus: status}
	}
	follower := metrics.Orchestrator{Sites: []metrics.Site{newSite("failing", true), newSite("retired", false)}}
	leader := metrics.Orchestrator{Raft: consensus.State{IsLeader: true}, Sites: follower.Sites}
	isolated := metrics.Orchestrator{Sites: []metrics.Site{newSite("failing", false), newSite("retired", true)}}
	expected := []string{
		"failing CutoverMirrorBroken", "failing CutoverRollbackUnavailable", "failing CutoverSiteAlert",
		"failing CutoverStepInterrupted",
	}
	for name, replicas := range map[string][3]metrics.Orchestrator{
		"isolated replica": {leader, follower, isolated}, "no leader": {follower, follower, follower},
		"isolated replica and no leader": {follower, follower, isolated},
	} {
		t.Run(name, func(t *testing.T) {
			actual := slices.DeleteFunc(listFiringAlerts(t, replicas, ""), func(name string) bool {
				return name[0] == '-'
			})
			if !slices.Equal(actual, expected) {
				t.Errorf("the alerts are %q, expected %q", actual, expected)
			}
		})
	}
}

func TestNodesReportAnOutageWithoutAnOrchestrator(t *testing.T) {
	for name, test := range map[string]struct {
		mode      replication.Mode
		hasLeader bool
		expected  []string
	}{
		"healthy":   {replication.ModeStandalone, true, nil},
		"no quorum": {replication.ModeStandalone, false, []string{"east CutoverNoServingPrimary"}},
		"migrating": {replication.ModeSync, true, []string{"- CutoverOrchestratorHasNoLeader"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var nodes [3]metrics.Node
			for index := range nodes {
				nodes[index].Status = &replication.Status{
					Cluster: "new", IsLeader: test.hasLeader && index == 0, Serving: true,
				}
				nodes[index].Control.Phase = replication.PhaseReady
				nodes[index].Control.Configuration = replication.Configuration{
					Epoch: 1, Primary: "new", Mode: test.mode,
				}
			}
			actual := slices.DeleteFunc(listFiringAlerts(t, nodes, "east"), func(name string) bool {
				return !strings.HasSuffix(name, "NoServingPrimary") && !strings.HasSuffix(name, "HasNoLeader")
			})
			if !slices.Equal(actual, test.expected) {
				t.Errorf("the alerts are %q, expected %q", actual, test.expected)
			}
		})
	}
}
