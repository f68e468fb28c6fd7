//go:build external

package dashboard_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/test/testsupport"
)

// summaryExpression reads the first site's tiles, clusters and alerts, and then its row of the overview, if there is
// one.
const summaryExpression = `[
	"#site-0 :is(.writes, .rollback, .mirror) strong",
	"#site-0 tr:is(.source, .target) :is(td:nth-child(2), td:nth-child(3))",
	"#site-0 .notice.bad b", ".overview tr:nth-child(2) td:not(:nth-child(5)) b",
].flatMap(selector => [...document.querySelectorAll(selector)].map(e => e.textContent)).join(",")`

// summarizeStatus returns the expected value of summaryExpression.
func summarizeStatus(sites []core.SiteStatus) string {
	status := sites[0]
	tiles := string(status.Primary)
	if status.WritesBlocked != "" {
		tiles = "blocked"
	}
	tiles += "," + strings.Replace(string(status.Rollback), "unnecessary", "nothing to undo", 1) + "," + status.Link
	var clusters, alerts strings.Builder
	for _, cluster := range []core.ClusterStatus{status.Source, status.Target} {
		fmt.Fprintf(&clusters, ",%s,%d/%d", cluster.Phase, cluster.ReadyNodeCount, cluster.NodeCount)
	}
	for _, alert := range status.Alerts {
		fmt.Fprintf(&alerts, ",%s", alert.Kind)
	}
	summary := tiles + clusters.String() + alerts.String()
	if len(sites) > 1 {
		summary += "," + tiles + alerts.String()
	}
	return summary
}

// waitForAgreement waits until the summary of "cutover status" matches pattern, and the page shows the same.
func (b browser) waitForAgreement(p topology, pattern string) {
	b.t.Helper()
	b.waitForSummary(p, pattern, summaryExpression, summarizeStatus)
}

// waitForNextCommand is waitForAgreement for the command that the site at siteIndex suggests.
func (b browser) waitForNextCommand(p topology, siteIndex int, pattern string) {
	b.t.Helper()
	expression := fmt.Sprintf(`document.querySelector("#site-%d .next code")?.textContent ?? ""`, siteIndex)
	b.waitForSummary(p, pattern, expression, func(sites []core.SiteStatus) string { return sites[siteIndex].Next })
}

// waitForSummary waits until summarize, given the sites of "cutover status", matches pattern and equals the page's
// value of expression.
func (b browser) waitForSummary(p topology, pattern, expression string, summarize func([]core.SiteStatus) string) {
	b.t.Helper()
	testsupport.RequireNoError(b.t, testbed.WaitUntil(b.ctx, waitTimeout, func(context.Context) error {
		output, err := exec.CommandContext(b.ctx, os.Args[0], "status", "--json", "--plan",
			filepath.Join(p.directory, testbed.PlanFile)).Output()
		testsupport.RequireNoError(b.t, err)
		var report struct{ Sites []core.SiteStatus }
		testsupport.RequireNoError(b.t, json.Unmarshal(output, &report))
		expected := summarize(report.Sites)
		actual, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](expression))
		if err == nil && (actual != expected || !regexp.MustCompile(pattern).MatchString(expected)) {
			err = fmt.Errorf("the page shows %q and status %q, expected both to match %q", actual, expected, pattern)
		}
		return err
	}))
}

func TestOverviewAgreesWithStatus(t *testing.T) {
	p := startTopology(t, testbed.Config{SiteCount: 2, Groups: []string{"billing"}})
	p.runStep("site-1", core.Step{Action: core.ActionSeed}, true)
	p.runStep("site-2", core.Step{Action: core.ActionSeed}, true)
	b := startBrowser(t)
	b.openPage("http://" + p.Plan.Orchestrators[0])
	const seeded = "^source,nothing to undo,following,ready,5/5,ready,5/5,source,nothing to undo,following$"
	b.waitForAgreement(p, seeded)
	for _, role := range []testbed.Role{testbed.RoleBridge, testbed.RoleTarget} {
		restart := p.Select(0, role).Kill()
		b.waitForAgreement(p, "source,nothing to undo,unknown,mirror_unknown$")
		restart()
		b.waitForAgreement(p, seeded)
	}

	p.runStep("site-1", core.Step{Action: core.ActionPromote}, true)
	p.Select(0, testbed.RoleTarget)[2:].Terminate()
	b.waitForAgreement(p, "^source,nothing to undo,unknown,ready,5/5,no quorum,2/5,mirror_unknown,")
	b.waitForText(".overview .bad", "promote: undone")
	b.waitForText("#site-0 .step.bad", "cluster source is the primary again")
	b.saveScreenshot("forced-rollback")

	// Both clusters are down, and only the target can resume writes.
	p.runStep("site-2", core.Step{Action: core.ActionPromote}, true)
	p.Select(1, testbed.RoleSource).Terminate()
	b.waitForText("#site-1 .writes.target", "async")
	p.Select(1, testbed.RoleTarget).Terminate()
	b.waitForText("#site-1 .writes", "blocked")
	b.waitForNextCommand(p, 1, "^cutover status")
}

func TestReplicaWithoutAQuorumAgreesWithStatus(t *testing.T) {
	p := startTopology(t, testbed.Config{
		SiteCount: 1, Groups: []string{"billing"}, Settings: plan.Settings{BakeTime: new(time.Hour)},
	})
	replicas := p.Select(0, testbed.RoleOrchestrator)
	p.runStep("site-1", core.Step{Action: core.ActionSeed}, true)
	p.runStep("site-1", core.Step{Action: core.ActionRun}, false)
	b := startBrowser(t)
	b.openPage("http://" + p.Plan.Orchestrators[0])
	b.waitForText(".step", "Running", "run")

	// The partitioned replica misses the promote. It cannot know that the others have a leader, so only its rollback
	// differs from status.
	replicas[:1].Partition(fault.ClassPeer)
	b.waitForText(".step.bad", "run", "stalled: no orchestrator leader")
	p.runStep("site-1", core.Step{Action: core.ActionRollback, Group: plan.AllGroups}, true)
	p.runStep("site-1", core.Step{Action: core.ActionPromote}, true)
	b.waitForText(".writes.target", "sync")
	b.waitForText(".rollback.bad", "no orchestrator leader")
	b.waitForSummary(p, "^target,unavailable,following,ready,5/5,ready,5/5$", summaryExpression,
		func(sites []core.SiteStatus) string {
			return strings.Replace(summarizeStatus(sites), ",available,", ",unavailable,", 1)
		})

	replicas[1:].Terminate()
	b.waitForAgreement(p, "^target,unavailable,following,ready,5/5,ready,5/5$")
	p.Select(0, testbed.RoleBridge).Terminate()
	b.waitForAgreement(p, "^blocked,unavailable,unknown,.*,unproven,mirror_unknown$")

	replicas[:1].Kill()()
	b.waitForText("main", "knows no orchestrator leader", "does not know the sites")
}
