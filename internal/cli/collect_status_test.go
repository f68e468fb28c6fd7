package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
)

func newStatusSite(name, sourceAddress string) plan.Site {
	return plan.Site{
		Name:   name,
		Source: plan.Cluster{Name: "old", Version: codec.V1, Endpoints: []string{sourceAddress}},
		Target: plan.Cluster{Name: "new", Version: codec.V2, Endpoints: []string{"target:1"}},
	}
}

// collectFakeStatus asks in-memory replicas for the status of site. o1 leads and has paused site east, and o2 has a
// full disk.
func collectFakeStatus(t *testing.T, site plan.Site) (status core.SiteStatus) {
	paused := core.SiteStatus{
		Name: "east", Orchestration: &core.Orchestration{Site: newStatusSite("east", "source:1"), Paused: true},
	}
	bodies := map[string]any{
		"o1:1/v1/replica": orchestrator.Replica{Name: "o1", IsLeader: true},
		"o2:1/v1/replica": orchestrator.Replica{Name: "o2", IsDiskFull: true},
		"o1:1/v1/status":  orchestrator.Status{Leader: "o1", Sites: []core.SiteStatus{paused}},
	}
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		local, remote := net.Pipe()
		go func() {
			defer remote.Close()
			if request, err := http.ReadRequest(bufio.NewReader(remote)); err == nil {
				recorder := httptest.NewRecorder()
				recorder.Header().Set("Cutover-Version", "3")
				_ = json.NewEncoder(recorder).Encode(bodies[request.Host+request.URL.Path])
				_ = recorder.Result().Write(remote) // The client may have cancelled the request.
			}
		}()
		return local, nil
	}
	synctest.Test(t, func(t *testing.T) {
		migration := &plan.Plan{Orchestrators: []string{"o1:1", "o2:1"}, Sites: []plan.Site{site}}
		client := orchestrator.NewClient(migration, dial)
		defer client.Close()
		report := collectStatus(t.Context(), client, migration, migration.Sites,
			[]*orchestrator.Observer{orchestrator.NewObserver(site, dial)})
		if report.OrchestratorError != "" {
			t.Fatal(report.OrchestratorError)
		}
		status = report.Sites[0]
	})
	return status
}

func TestStatusShowsThePauseOfARenamedSite(t *testing.T) {
	if actual := collectFakeStatus(t, newStatusSite("east-1", "source:1")).Orchestration; actual == nil ||
		!actual.Paused {
		t.Errorf("the renamed site has orchestration %+v, expected a pause", actual)
	}
	if actual := collectFakeStatus(t, newStatusSite("west", "other:1")).Orchestration; actual != nil {
		t.Errorf("a site with another primary has orchestration %+v, expected none", actual)
	}
}

func TestStatusNamesAnOrchestratorFollowerWithAFullDisk(t *testing.T) {
	alerts := collectFakeStatus(t, newStatusSite("east", "source:1")).Alerts
	if !slices.ContainsFunc(alerts, func(alert core.Alert) bool {
		return alert.Kind == core.AlertDiskFull && strings.HasSuffix(alert.Message, "on orchestrator/o2")
	}) {
		t.Errorf("alerts = %+v, expected %s for o2 alone", alerts, core.AlertDiskFull)
	}
}
