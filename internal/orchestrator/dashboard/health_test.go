package dashboard

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

var healthy = core.SiteHealth{Level: core.HealthOK}

func newSite(health core.SiteHealth, state core.SiteState) Site {
	return Site{Status: &core.SiteStatus{Health: health, Orchestration: state.DescribeOrchestration(core.Progress{})}}
}

func newHistory(action core.Action, outcome core.Outcome, cause core.Cause) []core.Progress {
	return []core.Progress{{Step: core.Step{Action: action}, Outcome: outcome, Cause: cause}}
}

// expectFragments renders the live page, and reduces each total to "[class count label]".
func expectFragments(t *testing.T, sites []Site, fragments ...string) {
	t.Helper()
	recorder := httptest.NewRecorder()
	NewHandler(func(time.Time) Page { return Page{Sites: sites} })(recorder,
		httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
	_, body, _ := strings.Cut(recorder.Body.String(), "<main>")
	body = regexp.MustCompile(`<div class="tile (\w*)"><strong>(\d+)</strong> <h3>(.*?)</h3></div>`).
		ReplaceAllString(body, "[$1 $2 $3]")
	for _, fragment := range fragments {
		if !strings.Contains(body, fragment) {
			t.Fatalf("the page lacks %q:\n%s", fragment, body)
		}
	}
}

func TestPauseAndResumeKeepTheOutcomeOfARun(t *testing.T) {
	failed := newHistory(core.ActionRun, core.OutcomeInterrupted, "")
	halted := newHistory(core.ActionRun, core.OutcomeRefused, core.CauseHalted)
	for action, expected := range map[core.Action]string{
		core.ActionPause: "[warning 3 paused]", core.ActionResume: "[ 0 paused]",
	} {
		var sites []Site
		for _, history := range [][]core.Progress{failed, halted, nil} {
			sites = append(sites, newSite(healthy, core.SiteState{
				Paused:  action == core.ActionPause,
				History: append(history, newHistory(action, core.OutcomeDone, "")...),
			}))
		}
		expectFragments(t, sites, "[ 0 done]", "[bad 1 failed]", "[ 2 not started]", expected,
			"<strong>run: interrupted</strong>")
	}
}

func TestTotalsAreGreenOnlyForHealthySites(t *testing.T) {
	done := core.SiteState{History: newHistory(core.ActionRetire, core.OutcomeDone, "")}
	for health, expected := range map[core.SiteHealth][]string{
		healthy: {"[good 2 healthy]", "[good 2 done]"},
		{Level: core.HealthOutage, Reason: "writes are blocked"}: {
			"[bad 1 in an outage]", "[ 2 done]", `<td class="health bad"><strong>outage</strong>: writes are blocked`,
		},
		{Level: core.HealthAlert, Reason: "gateway_down"}: {"[bad 1 with alerts]", "[ 2 done]"},
		{Level: core.HealthWarning, Reason: "cluster <b> has 3 of 5 nodes ready"}: {
			"[warning 1 with warnings]", "[good 1 healthy]", "[ 2 done]",
			`<td class="health warning"><strong>warning</strong>: cluster &lt;b&gt; has 3 of 5`,
			`<p class="health warning"><strong>warning</strong>: cluster &lt;b&gt; has 3 of 5`,
		},
	} {
		expectFragments(t, []Site{newSite(healthy, done), newSite(health, done)}, expected...)
	}
}

func TestGroupShowsUnresponsiveAndUncountedClients(t *testing.T) {
	site := newSite(healthy, core.SiteState{})
	site.Status.Groups = []core.GroupStatus{
		{UnresponsiveCount: 3}, {IsSourceCountPartial: true}, {TargetClientCount: 1200, IsTargetCountPartial: true},
	}
	expectFragments(t, []Site{site}, "3 unresponsive", ">none responsive<", `<td class="number">-</td>`, ">unknown<",
		"<td>1,200&#43;</td>")
}

func TestLastRecoveryShowsItsTime(t *testing.T) {
	record := core.Record{LastRecovery: "detach at epoch 4", LastRecoveryUnixSeconds: 1_800_000_000}
	expectFragments(t, []Site{newSite(healthy, core.SiteState{Record: record})},
		"Last automatic recovery: detach at epoch 4 (2027-01-15T08:00:00Z)")
}

func TestPageShowsUnknownKeysAndExpiringCertificates(t *testing.T) {
	site := newSite(healthy, core.SiteState{})
	site.Status.Source.LacksCounts = true
	expectFragments(t, []Site{site}, `<td class="number">0</td><td class="number">-</td>`)
	var page strings.Builder
	err := WriteReport(&page, Page{ExpiringCertificates: []string{"the certificate of <b> expires"}})
	if err != nil || !strings.Contains(page.String(), `role="alert">the certificate of &lt;b&gt; expires`) {
		t.Errorf("the error is %v and the page\n%s", err, &page)
	}
}
