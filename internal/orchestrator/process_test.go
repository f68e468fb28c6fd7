package orchestrator_test

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestCommandLine(t *testing.T) {
	p := startTopology(t)
	p.expectCommand("run --dry-run", 0, "move billing", "cluster target is empty")
	p.expectCommand("promote", 1, "has not been seeded; nothing changed; next: cutover seed")
	p.expectCommand("seed --site nowhere", 2, `no site "nowhere"`)
	p.expectCommand("seed --json --site nowhere", 2, `"exit_code": 2`)
	p.expectCommand("seed --unknown --json", 2, `"error": "unknown flag`)
	p.expectCommand("promote --dry-run", 1, "has not been seeded", "promote would be refused")
	p.expectCommand("seed --dry-run", 0, "seed would be accepted", "compare all keys")
	p.expectCommand("clients --group billing", 0, "billing", "127.0.0.1:", "source/", "direct", "active")
	p.expectCommand("clients --problems", 0, "0 library clients")
	p.expectCommand("status --check", 0, "standalone")
	p.expectCommand("move", 2, "usage: cutover move GROUP|all")
	p.expectCommand("pause", 0, "paused")
	p.expectCommand("run", 1, "cutover resume")
	p.expectCommand("resume", 0, "resumed")
	p.runSteps("seed", "move billing", "cancel", "run")
	p.Plan.BakeTime = new(time.Hour)
	testsupport.RequireNoError(t, p.Plan.Save(p.planPath))
	p.expectCommand("run", 1, "bake_time: 1ms -> 1h0m0s", "--replace-plan")
	p.expectCommand("status", 0, "ALERT", "plan_differs")
	p.expectCommand("resume --replace-plan", 0, "already running")
	p.expectCommand("promote --json", 0, `"outcome": "done"`, "already done")
	p.expectCommand("retire", 2, "not confirmed")
	p.expectCommand("retire --yes", 0, "source is retired")
	p.checkWrites()

	p.Select(0, testbed.RoleOrchestrator, testbed.RoleSource).Terminate()
	p.expectCommand("promote --json", 3, `"exit_code": 3`)
	p.expectCommand("preflight", 1, "no orchestrator leader is reachable")
	p.expectCommand("status", 0, "DOWN", "standalone", "0/5")
	var report struct{ Sites []core.SiteStatus }
	if err := json.Unmarshal([]byte(p.expectCommand("status --json", 0, "sites")), &report); err != nil ||
		report.Sites[0].Primary != "target" {
		t.Fatalf("status is %+v, expected primary target; error: %v", report, err)
	}
}

func TestLeaderIsKilledInsideEveryStep(t *testing.T) {
	p := startTopology(t)
	var triggers []*testbed.Trigger
	for _, point := range []string{
		"orchestrator.decided.attach", "orchestrator.sent.open_link", orchestrator.PointMidMove,
		orchestrator.PointBeforeFence,
		"orchestrator.decided.promote", "orchestrator.sent.rollback", "orchestrator.decided.retire",
	} {
		triggers = append(triggers,
			p.Select(0, testbed.RoleOrchestrator).ArmPoint(point, fault.ActionPause, func(leader *testbed.Process) {
				testbed.Processes{leader}.Kill()()
			}))
	}
	p.runSteps("run", "rollback all", "run", "retire")
	for index, trigger := range triggers {
		if !trigger.Disarm() {
			t.Errorf("fault point %d was not reached", index)
		}
	}
	p.checkWrites()
}

func TestLostClustersAreRecovered(t *testing.T) {
	p := startTopology(t)
	p.runSteps("run")

	target := p.Select(0, testbed.RoleTarget)
	restart := target.Kill()
	if err := target.EraseDisks(); err != nil {
		t.Fatal(err)
	}
	p.waitForStatus("a forced rollback", func(status core.SiteStatus) bool { return status.Primary == "source" })
	p.checkWrites()
	restart()
	p.waitForStatus("a verified second seed", func(status core.SiteStatus) bool {
		return status.Seed > 1 && status.Verified
	})
	p.runSteps("promote")

	restart = p.Select(0, testbed.RoleSource).Kill()
	p.waitForStatus("a detach", func(status core.SiteStatus) bool {
		return status.Mode == "async" && status.Primary == "target"
	})
	p.checkWrites()
	restart()
	p.waitForStatus("a reattach", func(status core.SiteStatus) bool { return status.Mode == "sync" })
	p.runSteps("rollback all")
	p.checkWrites()
}

func TestLeaderThatReachesNoNodeHandsOver(t *testing.T) {
	p := startTopology(t)
	p.runSteps("run")
	index, _, err := p.api.FindLeader(t.Context())
	testsupport.RequireNoError(t, err)
	defer p.Select(0, testbed.RoleOrchestrator)[index : index+1].Partition(fault.ClassControl)()
	p.Select(0, testbed.RoleTarget).Terminate()
	p.waitForStatus("a forced rollback", func(status core.SiteStatus) bool { return status.Primary == "source" })
	p.checkWrites()
}

func TestRetireIsRefusedUntilAnUnobservedNodeStops(t *testing.T) {
	p := startTopology(t)
	p.runSteps("run")
	// Only the orchestrator loses the node: the plan of the next step has a listener that never answers as its
	// endpoint.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	p.api.ReplacePlan = true
	source := &p.Plan.Sites[0].Source
	source.Endpoints = append([]string{listener.Addr().String()}, source.Endpoints[1:]...)
	p.waitUntil(func(ctx context.Context) error {
		progress, err := p.api.RunStep(ctx, p.Plan.Sites[0].Name, core.Step{Action: core.ActionRetire}, nil)
		if err == nil {
			t.Fatalf("retire ended with %q, expected a refusal", progress.Message)
		}
		if progress.Outcome == core.OutcomeRefused && strings.Contains(progress.Message, source.Endpoints[0]) {
			return nil
		}
		return err
	})
	defer p.Select(0, testbed.RoleSource)[:1].Pause()()
	p.runSteps("retire")
	p.checkWrites()
}

func TestAllReplicasRestartWithAndWithoutTheirDisks(t *testing.T) {
	p := startTopology(t)
	replicas := p.Select(0, testbed.RoleOrchestrator)
	p.runSteps("run", "pause")
	replicas.Kill()()
	p.waitForStatus("the stored pause", func(status core.SiteStatus) bool { return status.Orchestration.Paused })

	restart := replicas.Kill()
	if err := replicas.EraseDisks(); err != nil {
		t.Fatal(err)
	}
	restart()
	p.runSteps("rollback all")
	p.waitForStatus("the source as primary", func(status core.SiteStatus) bool {
		return status.Primary == "source" && status.Epoch > 3
	})
	p.checkWrites()
}

func TestAPIRejectsBadRequests(t *testing.T) {
	p := startTopology(t)
	index, _, err := p.api.FindLeader(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	follower := (index + 1) % len(p.Plan.Orchestrators)
	for _, test := range []struct {
		replica                   int
		method, contentType, body string
		expected                  int
	}{
		{index, http.MethodPost, "text/plain", "{}", http.StatusUnsupportedMediaType},
		{index, http.MethodPost, "application/json", "{", http.StatusBadRequest},
		{index, http.MethodPost, "application/json", `{"id": "a", "plan": {}, "sites": ["a"]}`, http.StatusBadRequest},
		{index, http.MethodGet, "", "", http.StatusNotFound},
		{follower, http.MethodPost, "application/json", "{}", http.StatusServiceUnavailable},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method,
			"http://"+p.Plan.Orchestrators[test.replica]+"/v1/operations", strings.NewReader(test.body))
		if err != nil {
			t.Fatal(err)
		}
		request.Header.Set("Content-Type", test.contentType)
		response, err := (&http.Client{Timeout: time.Minute}).Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != test.expected {
			t.Errorf("%+v: got status %d", test, response.StatusCode)
		}
	}
}
