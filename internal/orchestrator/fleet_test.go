package orchestrator_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

var (
	fleetSiteCount   = flag.Int("fleet-sites", 5, "number of sites in TestFleet, at least 5")
	fleetConcurrency = flag.Int("fleet-concurrency", 2, "--concurrency of TestFleet")
	fleetBinary      = flag.String("fleet-binary", os.Args[0], "cutover binary of TestFleet's servers")
)

// TestFleet migrates minimal sites with a writer on each. The last site is down, and the orchestrator's leader is
// killed halfway.
func TestFleet(t *testing.T) {
	siteCount, group := *fleetSiteCount, testGroups[0]
	p := startTopologyWithoutClients(t, testbed.Config{
		Binary: *fleetBinary, SiteCount: siteCount, IsMinimal: true, Groups: []string{group},
		Settings: plan.Settings{BakeTime: new(time.Millisecond), Gates: plan.Gates{MaxLag: new(waitTimeout)}},
	})
	var sites []*topology
	for index := range siteCount - 1 {
		site := &topology{
			Testbed: p.Testbed, t: t, siteIndex: index, writeInterval: 200 * time.Millisecond,
			acknowledged: map[string]kv.Revision{},
		}
		site.startWriter(group)
		sites = append(sites, site)
	}
	lastName := p.Plan.Sites[siteCount-1].Name
	restartLastSite := p.Select(siteCount-1, testbed.RoleSource, testbed.RoleTarget).Kill()
	commandLine := fmt.Sprintf("run --waves 1,%d --concurrency %d --skip-unreachable", max(1, siteCount/10-1),
		*fleetConcurrency)
	p.expectCommand("run --concurrency 0", 2, "concurrency is 0")
	p.expectCommand(commandLine+" --dry-run", 0, "the site is in wave 3, and would be skipped")

	var stdout, stderr strings.Builder
	var command *exec.Cmd
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	started := time.Now()
	running.Go(func() {
		// A slow machine may fail a gate before a site has changed, which is exit code 1. Any other failure is final.
		for range 3 {
			stdout.Reset()
			stderr.Reset()
			command = exec.CommandContext(t.Context(), os.Args[0],
				append(strings.Fields(commandLine), "--json", "--plan", p.planPath)...)
			command.Stdout, command.Stderr = &stdout, &stderr
			_ = command.Run()
			if command.ProcessState.ExitCode() != 1 {
				return
			}
			t.Logf("repeating the refused command:\n%s", stderr.String())
		}
	})
	p.killLeaderInWave(siteCount / 2)
	running.Wait()
	t.Logf("%d sites took %s", siteCount, time.Since(started))

	var results []core.Progress
	if err := json.Unmarshal([]byte(stdout.String()), &results); err != nil || command.ProcessState.ExitCode() != 5 ||
		len(results) != siteCount ||
		results[siteCount-1].Cause != core.CauseUnreachable ||
		!strings.Contains(stderr.String(), "sites skipped as unreachable: "+lastName+"\n") {
		t.Fatalf("%s, expected exit code 5 and only %s skipped; error: %v; output:\n%s", command.ProcessState, lastName,
			err, stderr.String())
	}
	status, err := p.api.GetStatus(t.Context())
	testsupport.RequireNoError(t, err)
	for _, site := range status.Sites {
		if (site.Primary == "target") == (site.Name == lastName) {
			t.Errorf("the primary of %s is %q", site.Name, site.Primary)
		}
	}
	for _, site := range sites {
		site.checkWrites()
	}

	p.expectCommand(commandLine, 5, "site-1: run: already done", lastName+": run skipped: no node of the site answers")
	restartLastSite()
	p.waitUntil(func(ctx context.Context) error {
		_, err := p.api.RunStep(ctx, lastName, core.Step{Action: core.ActionPreflight}, nil)
		return err
	})
	p.expectCommand(commandLine, 0, lastName+": run: preflight passed")
}

// killLeaderInWave kills the orchestrator's leader for good once the site at siteIndex has begun its seed.
func (p *topology) killLeaderInWave(siteIndex int) {
	p.t.Helper()
	planned := p.Plan.Sites[siteIndex]
	testsupport.RequireNoError(p.t, testbed.WaitUntil(p.t.Context(), waitTimeout+time.Duration(siteIndex)*time.Second,
		func(ctx context.Context) error {
			records, err := p.api.GetAudit(ctx, planned.Name)
			if err == nil && !slices.ContainsFunc(records, func(record core.AuditRecord) bool {
				return strings.HasPrefix(record.Step, "attach")
			}) {
				err = fmt.Errorf("%s has the audit records %+v, expected an attach", planned.Name, records)
			}
			return err
		}))
	index, _, err := p.api.FindLeader(p.t.Context())
	testsupport.RequireNoError(p.t, err)
	p.Select(0, testbed.RoleOrchestrator)[index : index+1].Kill()
}
