//go:build faults

package audit_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// maxWait is the bound of P5.
const maxWait = 2 * time.Second

// isSingleRequest reports whether the duration of o is that of one request.
func (o *operation) isSingleRequest() bool {
	return !o.isAcquisition() && o.Kind != kindPagedRead && !o.IsUnauthorized
}

// listOutages extends each fault until writes have resumed, which P5 does not bound after
// every fault, and then until its process has had time to recover.
func listOutages(r *record) []faultRecord {
	const recoveryTime = 2 * time.Second
	outages := slices.Clone(r.Faults)
	for index, fault := range r.Faults {
		// r.Operations is in the order of completion.
		if next := slices.IndexFunc(r.Operations, func(o operation) bool {
			return o.Start >= fault.End && o.Kind == kindPut && o.HadEffect
		}); next >= 0 {
			outages[index].End = r.Operations[next].End
		}
		outages[index].End += recoveryTime
	}
	return outages
}

// isCoveredByP5 reports whether o is a request of a library client that is never stalled, and met no outage or one
// covered one.
func isCoveredByP5(outages []faultRecord, o *operation) bool {
	if !o.isSingleRequest() || !strings.HasPrefix(o.Client, "library") {
		return false
	}
	faults := slices.DeleteFunc(slices.Clone(outages), func(f faultRecord) bool {
		return f.Start > o.End || f.End < o.Start
	})
	return len(faults) == 0 || len(faults) == 1 && faults[0].IsCovered
}

// checkWaits requires P5 of a record that lists all its faults. sumStalls returns for how long the machine stalled in
// an interval.
func checkWaits(r *record, sumStalls func(start, end time.Duration) time.Duration) (violations []violation) {
	outages := listOutages(r)
	for _, o := range r.Operations {
		if o.End-o.Start <= maxWait || !isCoveredByP5(outages, &o) {
			continue
		}
		if stalled := sumStalls(o.Start, o.End); o.End-o.Start-stalled > maxWait {
			violations = append(violations,
				violation{"P5 wait",
					fmt.Sprintf("a %s of %s waited from %v to %v with %v of stalls, expected at most %v",
						o.Kind, o.Client, o.Start, o.End, stalled, maxWait)})
		}
	}
	return violations
}

func (r *auditRun) sumStalls(start, end time.Duration) time.Duration {
	return r.stalls.SumStalls(r.recorder.startedAt.Add(start), r.recorder.startedAt.Add(end))
}

func TestOnlyStallsAndUncoveredFaultsExcuseAWait(t *testing.T) {
	covered := faultRecord{End: time.Second, IsCovered: true}
	for _, planted := range []struct {
		name    string
		faults  []faultRecord
		stalled time.Duration
		isValid bool
	}{
		{"no fault", nil, 0, false},
		{"one fault", []faultRecord{covered}, 0, false},
		{"short stall", nil, time.Second / 2, false},
		{"long stall", nil, time.Second, true},
		{"two faults", []faultRecord{covered, covered}, 0, true},
		{"uncovered fault", []faultRecord{{End: time.Second}}, 0, true},
		{"outage that outlasts an uncovered fault", []faultRecord{{Start: -time.Minute, End: -5 * time.Second}}, 0,
			true},
		{"outage that outlasts a covered fault",
			[]faultRecord{{Start: -time.Minute, End: -5 * time.Second, IsCovered: true}}, 0, false},
		{"uncovered fault with a later write", []faultRecord{{Start: -time.Minute, End: -20 * time.Second}}, 0, false},
	} {
		r := &record{Faults: planted.faults, Operations: []operation{
			{Client: "library-0", Kind: kindPut, Start: -10 * time.Second, End: -9 * time.Second, HadEffect: true},
			{Client: "library-0", Kind: kindPut, End: maxWait + time.Second, HadEffect: true},
		}}
		if violations := checkWaits(r, func(_, _ time.Duration) time.Duration {
			return planted.stalled
		}); (len(violations) == 0) != planted.isValid {
			t.Errorf("%s: violations are %v, expected none: %t", planted.name, violations, planted.isValid)
		}
	}
}
