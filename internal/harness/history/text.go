package history

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// WriteText writes r for an operator, with the verdict last.
func (r *Result) WriteText(output io.Writer) error {
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	const columns = "WRITES\tP99 WRITE\tMAX WRITE\tMAX READ\tMAX STALENESS\tMAX IN FAULT"
	fmt.Fprintf(table, "STEP\tDURATION\t%s\n", columns)
	for _, step := range r.Steps {
		fmt.Fprintf(table, "%s\t%.2f s\t%s\n", formatStep(step.Action, step.Target), step.DurationS,
			step.formatColumns())
	}
	fmt.Fprintf(table, "\nGROUP\tSITE\t%s\n", columns)
	for _, g := range r.Groups {
		fmt.Fprintf(table, "%s\t%s\t%s\n", g.Group, g.Site, g.formatColumns())
	}
	fmt.Fprintf(table, "\nlongest write wait\t%s (%s in fault windows)\n", formatMilliseconds(r.MaxWriteLatencyMS),
		formatMilliseconds(r.MaxFaultWriteLatencyMS))
	fmt.Fprintf(table, "promote write gap\t%s\n", formatMilliseconds(r.PromoteWriteGapMS))
	fmt.Fprintf(table, "rollback write gap\t%s\n", formatMilliseconds(r.RollbackWriteGapMS))
	fmt.Fprintf(table, "lease expiry delay\t%s\n", formatMilliseconds(r.MaxLeaseExpiryDelayMS))
	fmt.Fprintf(table, "throughput\t%.0f writes/s\n", r.AchievedWritesPerS)
	for _, overload := range r.Overloads {
		rates := overload.CompletedPerS
		fmt.Fprintf(table, "overload at %.1f s\t%.0f, %.0f and %.0f requests/s completed in the thirds of %.1f s\n",
			overload.OffsetS, rates[0], rates[1], rates[2], overload.DurationS)
	}
	fmt.Fprintf(table, "failures\t%d failed writes, %d failed reads, %d lost leases, %d compacted watches\n",
		r.FailedWriteCount, r.FailedReadCount, r.LostLeaseCount, r.CompactedWatchCount)
	fmt.Fprintf(table,
		"checked\t%d records, %d revisions (%d unresolved, %d gaps), %d unknown outcomes, %d expired leases\n",
		r.RecordCount, r.RevisionCount, r.UnresolvedRevisionCount, r.RevisionGapCount, r.UnknownOutcomeCount,
		r.ExpiredLeaseCount)
	if err := table.Flush(); err != nil {
		return err
	}
	r.writeViolations(&text)
	fmt.Fprintf(&text, "\ninvariants: %s\nlimits:     %s\n", formatVerdict(r.InvariantsPassed),
		formatVerdict(r.LimitsPassed))
	_, err := text.WriteTo(output)
	return err
}

func (r *Result) writeViolations(text *bytes.Buffer) {
	const shownPerRule = 3
	for _, rule := range slices.Sorted(maps.Keys(r.ViolationCounts)) {
		fmt.Fprintf(text, "\n%s: %d violations\n", strings.TrimSpace(ruleClasses[rule].promise+" "+string(rule)),
			r.ViolationCounts[rule])
		shownCount := 0
		for _, violation := range r.Violations {
			if violation.Rule == rule && shownCount < shownPerRule {
				shownCount++
				fmt.Fprintf(text, "  %s: %s\n",
					strings.TrimSpace(fmt.Sprintf("%s at %.3fs", violation.Site, violation.OffsetS)), violation.Message)
			}
		}
	}
}

func (f *Figures) formatColumns() string {
	columns := []string{fmt.Sprint(f.WriteCount)}
	for _, value := range []float64{
		f.P99WriteLatencyMS, f.MaxWriteLatencyMS, f.MaxReadLatencyMS, f.MaxStalenessMS, f.MaxFaultLatencyMS,
	} {
		columns = append(columns, formatMilliseconds(value))
	}
	return strings.Join(columns, "\t")
}

func formatMilliseconds(value float64) string {
	if value == InfiniteMS {
		return "infinite"
	}
	return fmt.Sprintf("%.1f ms", value)
}

func formatStep(action, target string) string { return strings.TrimSpace(action + " " + target) }

func formatVerdict(hasPassed bool) string {
	if hasPassed {
		return "passed"
	}
	return "FAILED"
}
