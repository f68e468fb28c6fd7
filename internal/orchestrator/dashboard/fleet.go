package dashboard

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

// maxDetailedSiteCount is the most sites whose details share the live page. A larger fleet has a page for each site.
const maxDetailedSiteCount = 6

// stepStates lists the values of getStepState in the order of the summary, each with its class.
var stepStates = []Figure{
	{Label: "done", Class: "good"}, {Label: "running", Class: "target"}, {Label: "queued"},
	{Label: "failed", Class: "bad"}, {Label: "skipped", Class: "warning"}, {Label: "not started"},
}

// getLatestStep returns the running step, or else the last one, or else the zero value.
func getLatestStep(status *core.SiteStatus) core.Progress {
	orchestration := cmp.Or(status.Orchestration, &core.Orchestration{})
	return *cmp.Or(orchestration.Running, orchestration.Finished, &core.Progress{})
}

// getStepState classifies the site's latest step. One that has stalled or been undone counts as failed.
func getStepState(status *core.SiteStatus) string {
	outcome := getLatestStep(status).DescribeOutcome()
	if status.StepWarning != "" || outcome == string(core.OutcomeRefused) ||
		outcome == string(core.OutcomeInterrupted) {
		return "failed"
	}
	return outcome
}

func getStepClass(status *core.SiteStatus) string {
	state := getStepState(status)
	if index := slices.IndexFunc(stepStates, func(figure Figure) bool { return figure.Label == state }); index >= 0 {
		return stepStates[index].Class
	}
	return ""
}

// summarizeFleet counts the sites by the state of their latest step, and those with an alert.
func summarizeFleet(sites []Site) (figures []Figure) {
	const withAlerts = "with alerts"
	counts := map[string]int{}
	for _, site := range sites {
		counts[getStepState(site.Status)]++
		if len(site.Status.Alerts) > 0 {
			counts[withAlerts]++
		}
	}
	for _, figure := range append(slices.Clip(stepStates), Figure{Label: withAlerts, Class: "bad"}) {
		figure.Value = strconv.Itoa(counts[figure.Label])
		if counts[figure.Label] == 0 {
			figure.Class = ""
		}
		figures = append(figures, figure)
	}
	return figures
}

// sortFleet orders sites by wave, and then by name, with trailing numbers by value: site-2 precedes site-10.
func sortFleet(sites []Site) {
	getStem := func(name string) string { return strings.TrimRight(name, "0123456789") }
	slices.SortStableFunc(sites, func(a, b Site) int {
		return cmp.Or(cmp.Compare(getLatestStep(a.Status).Wave, getLatestStep(b.Status).Wave),
			cmp.Compare(getStem(a.Name), getStem(b.Name)), cmp.Compare(len(a.Name), len(b.Name)),
			cmp.Compare(a.Name, b.Name))
	})
}
