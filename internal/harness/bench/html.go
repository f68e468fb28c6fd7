package bench

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/orchestrator/dashboard"
)

// timelineInterval separates two readings of a site's status for the HTML report.
const timelineInterval = 200 * time.Millisecond

// recordTimeline fills s.timeline until ctx ends.
func (r *run) recordTimeline(ctx context.Context, s *site) {
	for now := r.manifest.LoadStart; ctx.Err() == nil; now = time.Now() {
		var observation core.Observation
		for role, member := range s.listClusters() {
			for _, node := range member.getView().Nodes {
				observation[role] = append(observation[role], core.NodeView(node))
			}
		}
		s.timeline.AddStatus(now, core.DescribeSite(s.Site, r.plan.Settings, observation, core.OrchestratorView{}))
		wakeup.Sleep(ctx, timelineInterval)
	}
}

// keepTimelines copies the sites' timelines to the report, with the steps and events. The write
// latencies that the nodes reported are replaced with those that the clients saw.
func (r *run) keepTimelines() {
	r.report.loadStart = r.manifest.LoadStart
	for _, s := range r.sites {
		for index, sample := range s.timeline.Samples {
			if second := int(sample.Time.Sub(r.manifest.LoadStart) / time.Second); second < len(r.report.Timeline) {
				s.timeline.Samples[index].WriteLatency = convertMilliseconds(
					r.report.Timeline[second].MaxWriteLatencyMS)
			}
		}
		for _, step := range r.manifest.Steps {
			if step.Action != string(scenario.StepWait) {
				s.timeline.AddMark(dashboard.Mark{
					Label: joinWords(step.Action, step.Target), Start: step.Start, End: step.End,
					IsFailure: step.Error != "",
				})
			}
		}
		for _, event := range r.manifest.Events {
			s.timeline.AddMark(dashboard.Mark{
				Label: joinWords(event.Action, event.Target), Start: event.Start, End: event.End,
				IsFailure: event.OpensFaultWindow,
			})
		}
		r.report.sites = append(r.report.sites, dashboard.Site{Name: s.Name, Timeline: s.timeline})
	}
}

func joinWords(action, target string) string { return strings.TrimSpace(action + " " + target) }

func convertMilliseconds(milliseconds float64) time.Duration {
	if milliseconds == history.InfiniteMS {
		return dashboard.Unbounded
	}
	return time.Duration(milliseconds * float64(time.Millisecond))
}

func formatMilliseconds(milliseconds float64) string {
	return dashboard.FormatDuration(convertMilliseconds(milliseconds))
}

// SaveHTML writes the verdict, the timelines and the main figures as one self-contained page.
func (r *Report) SaveHTML(path string) error {
	page := dashboard.Page{
		Title:    "cutover bench",
		Subtitle: fmt.Sprintf("seed %d, scale %g; write latency as the clients of all sites saw it", r.Seed, r.Scale),
		Start:    r.loadStart, End: r.loadStart.Add(convertMilliseconds(1000 * r.LoadDurationS)), Sites: r.sites,
		Figures: []dashboard.Figure{
			r.describeVerdict(),
			{Label: "Longest write", Value: formatMilliseconds(r.MaxWriteLatencyMS), Note: "outside fault windows"},
			{Label: "p99 write", Value: formatMilliseconds(r.P99WriteLatencyMS), Note: "of the worst group"},
			{Label: "Writes per second", Value: fmt.Sprintf("%.0f", r.AchievedWritesPerS),
				Note: fmt.Sprintf("%d failed", r.FailedWriteCount)},
			{Label: "Migration steps", Value: formatMilliseconds(1000 * r.MigrationDurationS),
				Note: "without the waits between them"},
			{Label: "Stolen CPU", Value: fmt.Sprintf("%.1f%%", 100*r.StolenCPUShare),
				Note: "of the host that ran bench"},
		},
	}
	if len(r.Violations) > 0 {
		violations := dashboard.Table{Title: "Violations", Columns: []string{"Time", "Rule", "Site", "Key", "Message"}}
		for _, violation := range r.Violations {
			violations.Rows = append(violations.Rows, []string{
				fmt.Sprintf("%.1f s", violation.OffsetS), string(violation.Rule), violation.Site, violation.Key,
				violation.Message,
			})
		}
		page.Tables = append(page.Tables, violations)
	}
	steps := dashboard.Table{
		Title: "Steps", Columns: []string{
			"Step", "Start", "Duration", "Longest write", "p99 write", "Longest read", "Staleness",
			"Longest in a fault",
		},
	}
	for _, step := range r.Steps {
		row := []string{joinWords(step.Action, step.Target), fmt.Sprintf("%.1f s", step.OffsetS)}
		for _, milliseconds := range []float64{
			1000 * step.DurationS, step.MaxWriteLatencyMS, step.P99WriteLatencyMS, step.MaxReadLatencyMS,
			step.MaxStalenessMS, step.MaxFaultLatencyMS,
		} {
			row = append(row, formatMilliseconds(milliseconds))
		}
		steps.Rows = append(steps.Rows, row)
	}
	page.Tables = append(page.Tables, steps)

	var text bytes.Buffer
	if err := dashboard.WriteReport(&text, page); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

func (r *Report) describeVerdict() dashboard.Figure {
	verdict := dashboard.Figure{Label: "Verdict", Value: "failed", Class: "bad", Note: "see the violations below"}
	switch {
	case r.HasPassed():
		verdict.Value, verdict.Class, verdict.Note = "passed", "good", "every invariant and limit holds"
	case r.InvariantsPassed:
		verdict.Note = "every invariant holds, but a limit does not"
	}
	return verdict
}
