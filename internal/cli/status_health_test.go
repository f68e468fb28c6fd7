package cli

import (
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

func TestStatusAndItsCheckFollowTheHealth(t *testing.T) {
	for level, expected := range map[core.HealthLevel]int{
		core.HealthOK: 0, core.HealthWarning: 0, core.HealthAlert: 1, core.HealthOutage: exitCodeOutage,
	} {
		report := statusReport{Sites: []core.SiteStatus{
			{Health: core.SiteHealth{Level: level, Reason: "cause"}}, {Health: core.SiteHealth{Level: core.HealthOK}},
		}}
		var text strings.Builder
		err, code := writeStatusText(&text, report), 0
		if problem := report.checkHealth(); problem != nil {
			code = classifyFailure(problem)
		}
		if err != nil || code != expected ||
			strings.Contains(text.String(), string(level)+": cause") == (level == core.HealthOK) {
			t.Errorf("%s has the exit code %d, expected %d, and the error %v and text\n%s", level, code, expected, err,
				&text)
		}
	}
}

func TestPartialClientCountIsALowerBound(t *testing.T) {
	var table strings.Builder
	writeGroupTable(&table, core.SiteStatus{Groups: []core.GroupStatus{{WatchCount: 2, IsTargetCountPartial: true}}})
	if !strings.Contains(table.String(), "\t0\t-\t-\t2+\t") {
		t.Errorf("the table is %q, expected 0, two dashes and 2+", table.String())
	}
}

func TestStatusTakesTheObstacleOfALeaderThatSeesTheCluster(t *testing.T) {
	for isHealthy, expected := range map[bool]string{true: "", false: "a member is silent"} {
		own := &replication.Status{Cluster: "old", Adapter: replication.AdapterStatus{Obstacle: "a member is silent"}}
		known := core.SiteStatus{
			Source: core.ClusterStatus{Name: "old", Healthy: isHealthy}, Orchestration: &core.Orchestration{},
		}
		addLeaderKnowledge(core.Observation{{{Status: own}}}, []core.SiteStatus{known}, known.Orchestration)
		if own.Adapter.Obstacle != expected {
			t.Errorf("with Healthy=%t the obstacle is %q, expected %q", isHealthy, own.Adapter.Obstacle, expected)
		}
	}
}

func TestUnusableEtcdFileIsAnErrorOfTheCommand(t *testing.T) {
	site, path := plan.Site{Source: plan.Cluster{Name: "old"}}, t.TempDir()+"/missing.crt"
	if err := checkEtcdFiles([]plan.Site{site}); err != nil {
		t.Fatalf("without TLS the error is %v", err)
	}
	site.Source.TLS = plan.TLSFiles{Cert: path, Key: path}
	if err := checkEtcdFiles([]plan.Site{site}); err == nil || !strings.Contains(err.Error(), path) {
		t.Fatalf("the error is %v, expected it to name %s", err, path)
	}
}
