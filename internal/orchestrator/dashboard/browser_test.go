//go:build external

package dashboard_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/harness/bench"
	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/orchestrator/dashboard"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	// waitTimeout detects a hang, and is no latency limit.
	waitTimeout = time.Minute

	// Each name would create an element of the class "injected" if it were parsed as markup.
	siteName      = `</h2><i class=injected>site`
	plannedGroup  = `<img class=injected>&amp;`
	unlistedGroup = `"></td><svg class=injected>`
	keyName       = `/</p><u class=injected>key`
)

func TestMain(m *testing.M) { testsupport.RunTestsOrCommand(m, cli.Main) }

// browser is one tab of a headless Chromium, found on PATH, that can reach only loopback.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU,
		chromedp.WSURLReadTimeout(waitTimeout), chromedp.WindowSize(1200, 900),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, stopBrowser := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return browser{t, ctx}
}

func (b browser) openPage(url string) {
	b.t.Helper()
	testsupport.RequireNoError(b.t, chromedp.Do(b.ctx, chromedp.Navigate(url)))
}

// waitForText waits until the visible elements that match selector hold every fragment as text.
// It then checks that no name became an element, and that the page loaded nothing but itself.
func (b browser) waitForText(selector string, fragments ...string) {
	b.t.Helper()
	expression := fmt.Sprintf(
		`[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.textContent).join("\n")`,
		selector)
	testsupport.RequireNoError(b.t, testbed.WaitUntil(b.ctx, waitTimeout, func(context.Context) error {
		text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](expression))
		for _, fragment := range fragments {
			if err == nil && !strings.Contains(text, fragment) {
				err = fmt.Errorf("%s shows %q, expected %q", selector, text, fragment)
			}
		}
		return err
	}))
	b.requireTrue(`document.querySelector(".injected") === null`)
	b.requireTrue(`performance.getEntriesByType("resource").every(entry => entry.name === location.href)`)
}

func (b browser) requireTrue(expression string) {
	b.t.Helper()
	if holds, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](expression)); err != nil || !holds {
		b.t.Fatalf("%s is false; error: %v", expression, err)
	}
}

// saveScreenshot writes to the test's artifact directory, which go test -artifacts keeps.
func (b browser) saveScreenshot(name string) {
	b.t.Helper()
	image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	testsupport.RequireNoError(b.t, err)
	testsupport.RequireNoError(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), image, 0o600))
}

func connectClient(t *testing.T, site plan.Site, group string) {
	config := client.Config{Group: group}
	for _, cluster := range []plan.Cluster{site.Source, site.Target} {
		config.Clusters = append(config.Clusters,
			client.Cluster{Protocol: cluster.Version.String(), Endpoints: cluster.Endpoints})
	}
	store, err := client.New(t.Context(), config)
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { store.Close() })
	_, err = store.Put(t.Context(), keyName, []byte(group))
	testsupport.RequireNoError(t, err)
}

type topology struct {
	*testbed.Testbed
	t         *testing.T
	monitor   *testbed.Monitor
	directory string
}

func startTopology(t *testing.T, config testbed.Config) topology {
	config.Directory = t.TempDir()
	bed := testsite.Start(t, config)
	monitor := testsite.StartMonitor(t, bed, nil)
	return topology{bed, t, monitor, config.Directory}
}

// runStep repeats a refused step, because a slow machine may fail a gate. Unless isAwaited, it returns at the first
// count or estimate.
func (p topology) runStep(site string, step core.Step, isAwaited bool) {
	p.t.Helper()
	testsupport.RequireNoError(p.t, testbed.WaitUntil(p.t.Context(), waitTimeout, func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		hasStarted := false
		_, err := p.monitor.Orchestrator.RunStep(ctx, site, step, func(progress core.Progress) {
			hasStarted = !isAwaited && (progress.Total > 0 || progress.Remaining > 0)
			if hasStarted {
				cancel()
			}
		})
		if hasStarted {
			return nil
		}
		return err
	}))
}

func TestDashboardFollowsAMigration(t *testing.T) {
	// At this pace a move lasts until the test raises it.
	const clientCount = 100
	settings := plan.Settings{Pace: plan.Pace{ClientsPerSecond: new(1)}}
	bed := startTopology(t, testbed.Config{SiteCount: 1, Groups: []string{plannedGroup}, Settings: settings})
	monitor := bed.monitor
	bed.Plan.Sites[0].Name = siteName
	connectClient(t, bed.Plan.Sites[0], unlistedGroup)
	for range clientCount {
		connectClient(t, bed.Plan.Sites[0], plannedGroup)
	}

	// The page is opened once, so everything below arrives through its own refresh.
	b := startBrowser(t)
	leaderIndex, _, err := monitor.Orchestrator.FindLeader(t.Context())
	testsupport.RequireNoError(t, err)
	followerIndex := (leaderIndex + 1) % len(bed.Plan.Orchestrators)
	b.openPage("http://" + bed.Plan.Orchestrators[followerIndex])
	b.waitForText("main", "No site yet")
	b.requireTrue(`getComputedStyle(document.querySelector("header")).display === "flex"`)

	bed.runStep(siteName, core.Step{Action: core.ActionSeed}, true)
	b.waitForText("h2", siteName)
	b.waitForText(".writes strong", "source")
	b.waitForText(".tiles", "following", ", verified", "seed: done")
	b.waitForText(".groups", plannedGroup, unlistedGroup+" (not in the plan)")

	move := core.Step{Action: core.ActionMove, Group: plannedGroup}
	bed.runStep(siteName, move, false)
	b.waitForText(".groups", "moving to target")
	b.waitForText(".step", "Running", move.String())
	b.saveScreenshot("moving")
	bed.Plan.Pace.ClientsPerSecond = new(1000)
	monitor.Orchestrator.ReplacePlan = true
	bed.runStep(siteName, move, true)
	b.waitForText(".groups td:nth-child(4)", fmt.Sprint(clientCount))

	bed.runStep(siteName, core.Step{Action: core.ActionPromote}, true)
	b.waitForText(".writes.target", "target", "sync")
	b.waitForText(".rollback.good", "available")
	b.waitForText("svg .mark text", move.String())
	b.waitForText("svg .writer.source ~ .writer.target", "target")

	bed.Select(0, testbed.RoleSource).Terminate()
	b.waitForText(".rollback.bad", "unavailable", "the source is detached")
	b.requireTrue(`!document.querySelector(".step").textContent.includes("rollback is available")`)
	b.waitForText(".tile.bad", "unknown")
	b.waitForText(".notice.bad", "cluster source has 0 of 5 nodes ready", "cutover preflight")
	b.waitForText("svg .mark.bad", "detach")
	b.saveScreenshot("detached")

	bed.Select(0, testbed.RoleOrchestrator)[followerIndex : followerIndex+1].Terminate()
	b.waitForText("#stale", "out of date")
	b.saveScreenshot("stale")
}

// A healthy migration names no key, so these pages are built from the results that do.
func TestKeyNamesStayText(t *testing.T) {
	b := startBrowser(t)
	refused := &core.Progress{
		Step: core.Step{Action: core.ActionVerify}, Outcome: core.OutcomeRefused,
		Message: "the clusters differ: " + keyName,
	}
	server := httptest.NewServer(dashboard.NewHandler(func(time.Time) dashboard.Page {
		site := dashboard.Site{
			Name: siteName, Status: &core.SiteStatus{
				Name: siteName, Orchestration: &core.Orchestration{Finished: refused},
			},
		}
		return dashboard.Page{Sites: []dashboard.Site{site, site}}
	}))
	defer server.Close()
	b.openPage(server.URL)
	b.waitForText(".step.bad", keyName)
	b.waitForText("td a", siteName)

	var report bench.Report
	report.Violations = []history.Violation{{Site: siteName, Key: keyName, Message: "lost a write of " + plannedGroup}}
	path := filepath.Join(t.TempDir(), "report.html")
	testsupport.RequireNoError(t, report.SaveHTML(path))
	b.openPage("file://" + path)
	b.waitForText("main", "failed", siteName, keyName, plannedGroup)
}
