package metrics_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

func TestReplicaExportsOnlyWhatItKnows(t *testing.T) {
	status := core.SiteStatus{
		Name: "east", Orchestration: &core.Orchestration{Running: &core.Progress{}}, StepWarning: "stalled",
	}
	status.Source.Name, status.Target.Name = "old", "new"
	var exporter metrics.Exporter
	exporter.SetSource(func() metrics.Snapshot {
		return metrics.Orchestrator{Sites: []metrics.Site{{SiteStatus: status}}}
	})
	routes := http.NewServeMux()
	exporter.AddRoutes(routes)
	server := httptest.NewServer(routes)
	defer server.Close()
	text := waitForText(t, server.Listener.Addr().String(), metrics.MetricsPath,
		`cutover_site_alert{kind="quarantined",site="east"} 0`)
	if strings.Contains(text, string(core.AlertPlanDiffers)) ||
		!strings.Contains(text, `cutover_site_step_running{site="east"} 0`) {
		t.Errorf("expected no plan_differs and no running step:\n%s", text)
	}
}
