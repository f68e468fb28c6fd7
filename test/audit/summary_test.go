//go:build faults

package audit_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// summarizeRecord returns the size of r and the longest wait of each kind of client and request.
func summarizeRecord(r *record) string {
	longest, outcomeCounts := map[string]operation{}, map[outcome]int{}
	outages := listOutages(r)
	for _, o := range r.Operations {
		outcomeCounts[o.Outcome]++
		if !o.isSingleRequest() {
			continue
		}
		name, _, _ := strings.Cut(o.Client, "-")
		if o.isRead() {
			name += " read"
		} else {
			name += " write"
		}
		names := []string{name}
		if isCoveredByP5(outages, &o) {
			names = append(names, "with at most one fault, library")
		}
		for _, name := range names {
			if previous := longest[name]; o.End-o.Start > previous.End-previous.Start {
				longest[name] = o
			}
		}
	}
	summary := fmt.Sprintf(
		"requests %v, acknowledged %v, final revision %d, %d watches, %d lock holds, %d leases, "+
			"%d renewals on streams, %d faults; longest waits:",
		outcomeCounts, countAcknowledgedKinds(r), r.FinalRevision, len(r.Watches), len(r.Holds), len(r.Leases),
		len(r.Renewals), len(r.Faults))
	for _, name := range slices.Sorted(maps.Keys(longest)) {
		o := longest[name]
		summary += fmt.Sprintf(" %s %.2fs (at %.1fs);", name, (o.End - o.Start).Seconds(), o.Start.Seconds())
	}
	return summary
}

// countAcknowledgedKinds returns the number of acknowledged operations of each kind.
func countAcknowledgedKinds(r *record) map[operationKind]int {
	counts := map[operationKind]int{}
	for _, o := range r.Operations {
		if o.Outcome == outcomeAcknowledged {
			counts[o.Kind]++
		}
	}
	return counts
}
