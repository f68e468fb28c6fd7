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

var healthFigures = map[core.HealthLevel]Figure{
	core.HealthOK: {Label: "healthy", Class: "good"}, core.HealthWarning: {Label: "with warnings", Class: "warning"},
	core.HealthAlert: {Label: "with alerts", Class: "bad"}, core.HealthOutage: {Label: "in an outage", Class: "bad"},
}

// getLatestStep returns the running step, or else the last one, or else the zero value.
func getLatestStep(status *core.SiteStatus) core.Progress {
	orchestration := cmp.Or(status.Orchestration, &core.Orchestration{})
	return *cmp.Or(orchestration.Running, orchestration.GetLastStep(), &core.Progress{})
}

// getStepState classifies the site's latest step. One that has stalled or been undone counts as failed.
func getStepState(status *core.SiteStatus) string {
	outcome := getLatestStep(status).DescribeOutcome()
	if status.StepWarning != "" || outcome == string(core.OutcomeRefused) ||
		outcome == string(core.OutcomeInterrupted) {
		return "failed"
	}
	return cmp.Or(outcome, "not started")
}

// getHealthClass treats a missing level as a problem.
func getHealthClass(status *core.SiteStatus) string {
	return cmp.Or(healthFigures[status.Health.Level].Class, "bad")
}

// getStepClass is green only for a healthy site.
func getStepClass(status *core.SiteStatus) string {
	state := getStepState(status)
	if state == "done" && status.Health.Level != core.HealthOK {
		return ""
	}
	if index := slices.IndexFunc(stepStates, func(figure Figure) bool { return figure.Label == state }); index >= 0 {
		return stepStates[index].Class
	}
	return ""
}

// summarizeHealth counts the sites by their health, worst first.
func summarizeHealth(sites []Site) (figures []Figure) {
	for _, level := range []core.HealthLevel{core.HealthOutage, core.HealthAlert, core.HealthWarning, core.HealthOK} {
		figures = append(figures, countSites(sites, healthFigures[level],
			func(status *core.SiteStatus) bool { return status.Health.Level == level }))
	}
	return figures
}

// summarizeSteps counts the sites by the state of their latest step, and those that are paused.
func summarizeSteps(sites []Site) (figures []Figure) {
	for _, figure := range stepStates {
		hasState := func(status *core.SiteStatus) bool { return getStepState(status) == figure.Label }
		if slices.ContainsFunc(sites, func(site Site) bool {
			return hasState(site.Status) && getStepClass(site.Status) != figure.Class
		}) {
			figure.Class = ""
		}
		figures = append(figures, countSites(sites, figure, hasState))
	}
	return append(figures, countSites(sites, Figure{Label: "paused", Class: "warning"},
		func(status *core.SiteStatus) bool { return status.Orchestration != nil && status.Orchestration.Paused }))
}

// countSites returns figure with the number of sites that match, and without a class if that is 0.
func countSites(sites []Site, figure Figure, matches func(*core.SiteStatus) bool) Figure {
	count := 0
	for _, site := range sites {
		if matches(site.Status) {
			count++
		}
	}
	figure.Value = strconv.Itoa(count)
	if count == 0 {
		figure.Class = ""
	}
	return figure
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
