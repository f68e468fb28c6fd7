package matrix

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"github.com/zorvanne/cutover/internal/harness/bench"
	"github.com/zorvanne/cutover/internal/harness/history"
)

func newResult(c Case, report *bench.Report) Result {
	result := Result{Name: c.Name}
	result.includeFigures(report.Figures)
	if !report.HasPassed() {
		result.Failure = "the report has no verdict"
		if len(report.Violations) > 0 {
			result.Failure = fmt.Sprintf("%s: %s", report.Violations[0].Rule, report.Violations[0].Message)
		}
	}
	for _, fault := range c.Faults {
		if fault.StepIndex >= len(report.Steps) {
			break // An earlier step failed.
		}
		measured := FaultResult{ScheduledFault: fault}
		for _, step := range report.Steps[fault.StepIndex:min(fault.StepIndex+2, len(report.Steps))] {
			measured.includeFigures(step.Figures)
		}
		result.Faults = append(result.Faults, measured)
	}
	return result
}

func (w *Waits) includeFigures(figures history.Figures) {
	w.WriteMS = max(w.WriteMS, figures.MaxWriteLatencyMS, figures.MaxFaultWriteLatencyMS)
	w.ReadMS = max(w.ReadMS, figures.MaxReadLatencyMS, figures.MaxFaultReadLatencyMS)
	w.StalenessMS = max(w.StalenessMS, figures.MaxStalenessMS, figures.MaxFaultStalenessMS)
}

func (r Result) formatLine() string {
	verdict := "passed"
	if r.Failure != "" {
		verdict = "FAILED: " + r.Failure
	}
	return fmt.Sprintf("%-22s write %5s ms, read %5s ms, staleness %5s ms: %s", r.Name, formatWait(r.WriteMS),
		formatWait(r.ReadMS), formatWait(r.StalenessMS), verdict)
}

func formatWait(milliseconds float64) string {
	if milliseconds == history.InfiniteMS {
		return "infinite"
	}
	return fmt.Sprintf("%.5g", milliseconds)
}

// WriteSummary writes the waits for each action and role, and returns an error if a case failed.
func WriteSummary(output io.Writer, results []Result) error {
	type row struct{ action, target string }
	waitsByRow := map[row][]Waits{}
	var failedNames []string
	for _, result := range results {
		if result.Failure != "" {
			failedNames = append(failedNames, result.Name)
		}
		for _, fault := range result.Faults {
			key := row{string(fault.Action), fault.Target}
			waitsByRow[key] = append(waitsByRow[key], fault.Waits)
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table,
		"\nACTION\tTARGET\tFAULTS\tLONGEST WRITE, MEDIAN MS\tLONGEST WRITE MS\tLONGEST READ MS\tSTALENESS MS")
	for _, key := range slices.SortedFunc(maps.Keys(waitsByRow), func(a, b row) int {
		return cmp.Or(cmp.Compare(a.action, b.action), cmp.Compare(a.target, b.target))
	}) {
		waits := waitsByRow[key]
		slices.SortFunc(waits, func(a, b Waits) int { return cmp.Compare(a.WriteMS, b.WriteMS) })
		var longest Waits
		for _, w := range waits {
			longest = Waits{w.WriteMS, max(longest.ReadMS, w.ReadMS), max(longest.StalenessMS, w.StalenessMS)}
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\t%s\n", key.action, key.target, len(waits),
			formatWait(waits[len(waits)/2].WriteMS), formatWait(longest.WriteMS), formatWait(longest.ReadMS),
			formatWait(longest.StalenessMS))
	}
	fmt.Fprintf(table, "\n%d of %d cases passed\n", len(results)-len(failedNames), len(results))
	if err := table.Flush(); err != nil || len(failedNames) == 0 {
		return err
	}
	return fmt.Errorf("these cases failed: %v", failedNames)
}
