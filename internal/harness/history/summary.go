package history

import "slices"

// buildResult runs the checks that need all three passes, and gathers the figures.
func (r *run) buildResult() *Result {
	result := &Result{Groups: []GroupResult{}, Steps: []StepResult{}}
	total := newMeter(r.newViolationLog())
	for _, s := range r.shards {
		total.addMeter(s.meter)
		result.RecordCount += s.recordCount
	}
	r.updateSites(func(s *site) {
		s.verifyLocks()
		s.verifyScans()
	})
	for _, s := range r.sites {
		s.verifyLeases(total, result)
		result.RevisionCount += int64(len(s.revisions) - len(s.spans) - 1)
		result.RevisionGapCount += int64(len(s.spans) - 1)
		result.UnknownOutcomeCount += s.unknownOutcomeCount
		unresolvedCount, _ := slices.BinarySearch(s.unresolved, s.finalRevision+1)
		result.UnresolvedRevisionCount += int64(unresolvedCount)
	}
	total.summarizeGroups(result)
	total.summarizeSteps(result)
	for offset := range r.timeline {
		result.Timeline = append(result.Timeline, r.timeline[offset].getSecond(offset))
	}
	result.Overloads = total.summarizeOverloads()
	result.SlowestWrites = append([]SlowWrite{}, total.slowestWrites...)
	if r.load.start < r.load.end {
		result.AchievedWritesPerS = float64(total.acknowledgedCount) / r.getOffset(r.load.end)
	}
	r.setVerdict(result)
	return result
}

func (m *meter) summarizeGroups(result *Result) {
	var all tally
	var worstP99 float64
	for i, g := range m.groups {
		t := &m.byGroup[i]
		all.addTally(t)
		figures := t.getFigures()
		result.Groups = append(result.Groups, GroupResult{Site: g.site.name, Group: g.name, Figures: figures})
		worstP99 = max(worstP99, figures.P99WriteLatencyMS)
		// The verdict counts exactly, so it does not depend on the histogram's rounding.
		if writes := &t.latencies[metricWrite]; t.overP99LimitCount > writes.count-writes.getRank(990) {
			m.addViolation(RuleP99WriteLatency, subject{site: g.site, time: m.load.end},
				"p99 write latency of %s is %s: %d of %d writes exceed the limit of %g ms",
				g.name, formatMilliseconds(figures.P99WriteLatencyMS), t.overP99LimitCount, writes.count,
				*m.Limits.P99WriteLatencyMS)
		}
	}
	result.Figures = all.getFigures()
	result.P99WriteLatencyMS = worstP99
	if limit := m.Limits.MaxFailedWriteCount; limit != nil && all.failedCounts[metricWrite] > int64(*limit) {
		m.addViolation(RuleFailedWrite, subject{site: m.sites[0], time: m.load.end},
			"%d writes failed, and the limit is %d", all.failedCounts[metricWrite], *limit)
	}
	if limit, first := m.Limits.MaxCompactedWatchCount, m.firstCompaction; limit != nil && first != nil &&
		all.compactedWatchCount > int64(*limit) {
		m.addViolation(RuleCompactedWatch,
			subject{client: first.client, revision: first.cursor, time: m.firstCompactionTime},
			"%d watches ended with a compacted error, and the limit is %d; the first was %v", all.compactedWatchCount,
			*limit, m.describeWatch(first))
	}
}

func (m *meter) summarizeSteps(result *Result) {
	for _, times := range m.handoverAcknowledgements {
		slices.Sort(times)
	}
	for i, step := range m.Steps {
		during, duration := m.steps[i], step.End.Sub(step.Start)
		result.Steps = append(result.Steps, StepResult{
			Action: step.Action, Target: step.Target, OffsetS: m.getOffset(during.start), DurationS: duration.Seconds(),
			Figures: m.byStep[i].getFigures(),
		})
		if step.Action != "wait" {
			result.MigrationDurationS += duration.Seconds()
		}
		if gap := map[string]*float64{"promote": &result.PromoteWriteGapMS,
			"rollback": &result.RollbackWriteGapMS}[step.Action]; gap != nil {
			for _, times := range m.handoverAcknowledgements {
				*gap = max(*gap, findLongestGap(times, during).getMilliseconds())
			}
		}
		if step.Error != "" {
			m.addViolation(RuleStepTimeout, subject{time: during.end}, "step %d (%s) did not complete: %s", i+1,
				formatStep(step.Action, step.Target), step.Error)
		} else if step.Timeout > 0 && duration > step.Timeout {
			m.addViolation(RuleStepTimeout, subject{time: during.end}, "step %d (%s) took %v, and its timeout is %v",
				i+1, formatStep(step.Action, step.Target), duration, step.Timeout)
		}
	}
}

// findLongestGap returns the longest part of during that holds none of the sorted times.
func findLongestGap(times []microseconds, during period) microseconds {
	var longest microseconds
	previous := during.start
	first, _ := slices.BinarySearch(times, during.start)
	for _, next := range times[first:] {
		if next > during.end {
			break
		}
		longest, previous = max(longest, next-previous), next
	}
	return max(longest, during.end-previous)
}
