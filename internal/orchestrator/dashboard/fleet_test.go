//go:build external

package dashboard_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestDashboardShowsAFleet(t *testing.T) {
	p := startTopology(t, testbed.Config{
		SiteCount: 7, IsMinimal: true, Settings: plan.Settings{BakeTime: new(time.Millisecond)},
	})
	p.runStep("site-1", core.Step{Action: core.ActionRun}, true)
	p.Select(1, testbed.RoleSource, testbed.RoleTarget).Terminate()

	// The canary is already done, and the two sites that start after it stay in their bake.
	p.Plan.BakeTime, p.Plan.Sites[6].Name = new(time.Hour), siteName
	var names []string
	for _, site := range p.Plan.Sites {
		names = append(names, site.Name)
	}
	api := orchestrator.NewClient(p.Plan, network.DialTCP)
	defer api.Close()
	api.ReplacePlan, api.Rollout = true, &core.Rollout{WaveSizes: []int{1, 4}, Concurrency: 2, SkipsUnreachable: true}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	// The page shows the outcomes.
	running.Go(func() { _, _ = api.RunSequence(ctx, names, core.Step{Action: core.ActionRun}, nil) })

	b := startBrowser(t)
	b.openPage("http://" + p.Plan.Orchestrators[0])
	b.waitForText(".fleet", "1 done", "2 running", "3 queued", "0 failed", "1 skipped", "0 not started",
		"0 with alerts", "1 in an outage", "6 healthy", "0 paused")
	for row, fragments := range map[int][]string{
		2: {"site-1", "run: done"}, 3: {"site-2", "run: skipped"}, 5: {"site-4", "run: running, task 5 of 7"},
		6: {"site-5", "run: queued"},
	} {
		b.waitForText(fmt.Sprintf(".overview tr:nth-child(%d)", row), fragments...)
	}
	b.waitForText(".overview td:last-child", "1\n2\n2\n2\n2\n3\n3")
	b.requireTrue(`document.querySelector("svg") === null`)
	b.saveScreenshot("fleet")

	p.runStep("site-3", core.Step{Action: core.ActionRollback, Group: plan.AllGroups}, true)
	b.waitForText(".fleet", "2 done", "1 running", "0 queued", "3 not started")

	link, err := chromedp.Run(b.ctx,
		chromedp.Evaluate[string](`document.querySelector(".overview tr:nth-child(7) a").href`))
	testsupport.RequireNoError(t, err)
	b.openPage(link)
	b.waitForText("h2", siteName)
	b.waitForText(".step", "run: not started", "site site-3 did not finish")
	b.requireTrue(
		`document.querySelectorAll("svg").length === 1 && ` +
			`new URL(document.querySelector("nav a:last-child").href).searchParams.has("site")`)
}
