package history

import (
	"encoding/json"
	"math"
	"testing"
	"time"
)

func setLimits(s *script) {
	s.manifest.Limits = Limits{
		MaxWriteLatencyMS: new(100.0), MaxReadLatencyMS: new(100.0), MaxStalenessMS: new(500.0),
		MaxFaultLatencyMS: new(1000.0), MaxCompactedWatchCount: new(0),
	}
}

func runLimitCases(t *testing.T, cases []scriptCase) {
	for i, test := range cases {
		cases[i].write = func(s *script) {
			setLimits(s)
			test.write(s)
		}
	}
	runScriptCases(t, cases)
}

func TestLatencyLimits(t *testing.T) {
	getA, putA := Invocation{Type: Get, Scope: Scope{ScopeKey, keyA}}, Invocation{Type: Put, Keys: []Key{keyA}}
	putMany := func(s *script, slowCount int) {
		s.manifest.Limits.P99WriteLatencyMS = new(25.0)
		for i := range 200 {
			if i < slowCount {
				s.alice.putSlowly(keyA, s.head+1, 25*millisecond+1)
			} else {
				s.alice.putSlowly(keyA, s.head+1, 25*millisecond)
			}
			s.carol.putKey(keyB, s.head+1)
		}
	}
	runLimitCases(t, []scriptCase{
		{"write at the limit", nil, func(s *script) { s.alice.putSlowly(keyA, 2, 100*millisecond) }},
		{"write over the limit", []Rule{RuleWriteLatency}, func(s *script) {
			s.alice.putSlowly(keyA, 2, 100*millisecond+1)
		}},
		{"write sent late", []Rule{RuleWriteLatency}, func(s *script) {
			s.now = second
			s.alice.runCall(Invocation{Type: Delete, Keys: []Key{keyA}, Scheduled: getTestTime(0)}, 0,
				Reply{Outcome: OutcomeOK, Revision: 1})
		}},
		{"write that never returns", []Rule{RuleWriteLatency}, func(s *script) { s.alice.invokeCall(putA) }},
		{"write outstanding at a stop", []Rule{RuleWriteLatency}, func(s *script) {
			s.alice.invokeCall(putA)
			s.writers[0].StopClient(s.alice.id)
		}},
		{"requests outstanding at a crash", nil, func(s *script) {
			s.alice.invokeCall(putA)
			s.alice.invokeCall(getA)
			s.writers[0].CrashClient(s.alice.id)
		}},
		{"write before the load", nil, func(s *script) {
			s.manifest.LoadStart = getTestTime(second / 2)
			s.alice.putSlowly(keyA, 2, second)
		}},
		{"client without a group", nil, func(s *script) { s.startClient(0, 0, "").putSlowly(keyA, 2, second) }},
		{"write within 5 s of a client event", nil, func(s *script) {
			s.alice.applyFault(FaultDelay, second)
			s.now += recoveryTime - 2*millisecond
			s.alice.putSlowly(keyA, 2, 10*second)
		}},
		{"write later after a client event", []Rule{RuleWriteLatency}, func(s *script) {
			s.alice.applyFault(FaultDelay, second)
			s.now += recoveryTime
			s.alice.putSlowly(keyA, 2, second)
		}},
		{"write that reaches into a fault window", nil, func(s *script) {
			s.addFaultWindow("old_leader", second, 2*second)
			s.alice.putSlowly(keyA, 2, second)
		}},
		{"write over the fault limit", []Rule{RuleFaultLatency}, func(s *script) {
			s.addFaultWindow("old_leader", 0, 0)
			s.now += recoveryTime - 2*millisecond
			s.alice.putSlowly(keyA, 2, second+1)
		}},
		{"write after a fault window", []Rule{RuleWriteLatency}, func(s *script) {
			s.addFaultWindow("old_leader", 0, 0)
			s.now += recoveryTime
			s.alice.putSlowly(keyA, 2, second)
		}},
		{"fault on another site", []Rule{RuleWriteLatency}, func(s *script) { putSlowlyOnSecondSite(s, "old_leader") }},
		{"orchestrator fault on all sites", nil, func(s *script) { putSlowlyOnSecondSite(s, "orchestrator") }},
		{"P5 without a limit", []Rule{RuleWriteLatency}, func(s *script) {
			s.manifest.Limits = Limits{}
			s.addStep("promote", second, 2*second)
			s.alice.putSlowly(keyA, 2, 2*second+1)
		}},
		{"1% of a group's writes over the p99 limit", nil, func(s *script) { putMany(s, 2) }},
		{"1.5% of a group's writes over the p99 limit", []Rule{RuleP99WriteLatency}, func(s *script) { putMany(s, 3) }},
		{"p99 leaves out fault windows", nil, func(s *script) {
			s.addFaultWindow("mirror", 0, 0)
			putMany(s, 100)
		}},
		{"slow read", []Rule{RuleReadLatency}, func(s *script) {
			s.alice.runCall(getA, second, Reply{Outcome: OutcomeOK, Revision: 1})
		}},
		{"slow initial read", nil, func(s *script) {
			s.alice.runCall(Invocation{Type: Page, Scope: dataPrefix}, second, Reply{Outcome: OutcomeOK, Revision: 1})
		}},
		{"failed read in a fault window", []Rule{RuleFailedRead, RuleFaultLatency}, func(s *script) {
			s.addFaultWindow("mirror", 0, second)
			s.alice.runCall(getA, 0, Reply{Outcome: OutcomeRejected})
		}},
		{"failed write in a fault window within the count", nil, func(s *script) { failWrite(s, 1, true, 0) }},
		{"failed write over the count", []Rule{RuleFailedWrite}, func(s *script) { failWrite(s, 0, true, 0) }},
		{"slowly failed write within the count", []Rule{RuleFaultLatency},
			func(s *script) { failWrite(s, 1, true, 60*second) }},
		{"failed write without a fault within the count", []Rule{RuleWriteLatency},
			func(s *script) { failWrite(s, 1, false, 0) }},
		{"step over its timeout", []Rule{RuleStepTimeout}, func(s *script) {
			s.addStep("seed", 0, 2*second).Timeout = time.Second
		}},
		{"violation from the harness", []Rule{"leader_changes"}, func(s *script) {
			s.manifest.Violations = []Violation{{Rule: "leader_changes"}}
		}},
		{"step that failed", []Rule{RuleStepTimeout}, func(s *script) {
			s.addStep("seed", 0, second).Error = "refused"
		}},
	})
}

func failWrite(s *script, maxFailedCount int, hasFault bool, latency microseconds) {
	s.manifest.Limits.MaxFailedWriteCount = &maxFailedCount
	if hasFault {
		s.addFaultWindow("mirror", 0, second)
	}
	s.alice.runCall(Invocation{Type: Delete, Keys: []Key{keyA}}, latency, Reply{Outcome: OutcomeRejected})
}

func putSlowlyOnSecondSite(s *script, faultTarget string) {
	s.manifest.Sites = append(s.manifest.Sites, Site{})
	s.addFaultWindow(faultTarget, 0, second)
	s.recordScan(Scan{Revision: 1, Final: true})
	s.recordScan(Scan{Site: 1, Revision: 2, Final: true}, s.startClient(1, 1, "group_1").putSlowly(keyA, 2, second))
}

func TestWatchLimits(t *testing.T) {
	deliverAfter := func(s *script, delay microseconds, isSlowConsumer bool) {
		id := s.writers[0].OpenWatch(s.bob.id, dataPrefix, 1, isSlowConsumer)
		event := s.alice.putKey(keyA, 2)
		s.now += delay
		s.writers[0].RecordEvents(id, []Item{event})
		s.writers[0].EndWatch(id, WatchDrained, 2)
	}
	compactWatch := func(s *script, isSlowConsumer bool) {
		s.writers[0].EndWatch(s.writers[0].OpenWatch(s.bob.id, dataPrefix, 1, isSlowConsumer), WatchCompacted, 0)
	}
	runLimitCases(t, []scriptCase{
		{"event at the limit", nil, func(s *script) { deliverAfter(s, 500*millisecond, false) }},
		{"late event", []Rule{RuleStaleness}, func(s *script) { deliverAfter(s, 501*millisecond, false) }},
		{"late event of a slow consumer", nil, func(s *script) { deliverAfter(s, 10*second, true) }},
		{"late event of a paused client", nil, func(s *script) {
			s.bob.applyFault(FaultPause, second)
			deliverAfter(s, 10*second, false)
		}},
		{"late event in a fault window", nil, func(s *script) {
			s.addFaultWindow("cluster_link", 0, second)
			deliverAfter(s, second, false)
		}},
		{"write during the initial read", nil, func(s *script) {
			event := s.alice.putKey(keyA, 2)
			s.now += second
			s.bob.watchScope(dataPrefix, 1, []Item{event})
		}},
		{"watch that stalls until its client crashes", []Rule{RuleStaleness}, func(s *script) {
			s.writers[0].OpenWatch(s.bob.id, dataPrefix, 1, false)
			s.alice.putKey(keyA, 2)
			s.now += second
			s.writers[0].CrashClient(s.bob.id)
		}},
		{"stale monotonic read", []Rule{RuleStaleness}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.now += second
			s.carol.runCall(Invocation{Type: Get, Scope: Scope{ScopeKey, keyA}, Monotonic: true}, 0,
				Reply{Outcome: OutcomeOK, Revision: 1})
		}},
		{"compacted watch", []Rule{RuleCompactedWatch}, func(s *script) { compactWatch(s, false) }},
		{"compacted watch within the limit", nil, func(s *script) {
			s.manifest.Limits.MaxCompactedWatchCount = new(1)
			compactWatch(s, false)
		}},
		{"compacted slow consumer", nil, func(s *script) { compactWatch(s, true) }},
		{"compacted watch of a client that was paused", nil, func(s *script) {
			s.bob.applyFault(FaultPause, second)
			s.now += 60 * second
			compactWatch(s, false)
		}},
	})
}

func TestReportFigures(t *testing.T) {
	s := newScript(t)
	s.addStep("wait", 0, 10*second)
	s.addStep("promote", 10*second, 11*second)
	s.addStep("retire", 20*second, 22*second)
	s.addFaultWindow("old_leader", 20*second, 21*second)
	for i := range microseconds(100) {
		s.alice.putSlowly(keyA, s.head+1, (i+1)*10)
	}
	s.now = 10*second - millisecond
	s.carol.putSlowly(keyB, s.head+1, 300*millisecond)
	s.carol.putSlowly(keyB, s.head+1, 449*millisecond)
	s.now = 20 * second
	s.carol.putSlowly(keyB, s.head+1, 700*millisecond)
	s.carol.invokeCall(Invocation{Type: Get, Scope: Scope{ScopeKey, keyA}})
	result := s.requireRules(RuleFailedRead)

	for name, values := range map[string][2]float64{
		"write count":            {float64(result.WriteCount), 103},
		"max write latency":      {result.MaxWriteLatencyMS, 449},
		"p99 of the worst group": {result.P99WriteLatencyMS, 449},
		"p50 of group_1":         {result.Groups[0].P50WriteLatencyMS, 0.5},
		"p99 of group_1":         {result.Groups[0].P99WriteLatencyMS, 0.99},
		"max fault write":        {result.MaxFaultWriteLatencyMS, 700},
		"max fault latency":      {result.MaxFaultLatencyMS, InfiniteMS},
		"failed reads":           {float64(result.FailedReadCount), 1},
		"promote gap":            {result.PromoteWriteGapMS, 450},
		"writes per second":      {result.AchievedWritesPerS, 1.03},
		"migration duration":     {result.MigrationDurationS, 3},
		"promote writes":         {float64(result.Steps[1].WriteCount), 2},
		"retire max in fault":    {result.Steps[2].MaxFaultWriteLatencyMS, 700},
		"timeline count":         {float64(result.Timeline[0].WriteCount), 100},
		"timeline max":           {result.Timeline[20].MaxWriteLatencyMS, 700},
		"slow write count":       {float64(len(result.SlowestWrites)), 10},
		"slowest write's step":   {float64(result.SlowestWrites[0].Step), 2},
		"second slowest offset":  {result.SlowestWrites[1].OffsetS, 10.301},
		"tenth slowest latency":  {result.SlowestWrites[9].LatencyMS, 0.94},
		"revision count":         {float64(result.RevisionCount), 103},
	} {
		if math.Abs(values[0]-values[1]) > 1e-9 {
			t.Errorf("%s is %v; expected %v", name, values[0], values[1])
		}
	}

	data, err := json.Marshal(result)
	var report map[string]any
	if err != nil || json.Unmarshal(data, &report) != nil {
		t.Fatalf("the result does not survive JSON: %v", err)
	}
	for _, name := range []string{
		"invariants_passed", "limits_passed", "violations", "max_write_latency_ms", "p99_write_latency_ms",
		"max_fault_latency_ms",
		"max_read_latency_ms", "failed_read_count", "lost_lease_count", "compacted_watch_count", "promote_write_gap_ms",
		"achieved_writes_per_s", "migration_duration_s", "steps",
	} {
		if report[name] == nil {
			t.Errorf("the JSON report lacks %s", name)
		}
	}
}

func TestRollbackWriteGap(t *testing.T) {
	s := newScript(t)
	s.addStep("rollback", 10*second, 11*second)
	s.now = 10*second - millisecond
	s.carol.putSlowly(keyB, s.head+1, 300*millisecond)
	s.carol.putSlowly(keyB, s.head+1, 449*millisecond)
	if result := s.requireRules(); result.RollbackWriteGapMS != 450 || result.PromoteWriteGapMS != 0 {
		t.Errorf("the rollback gap is %v ms and the promote gap %v ms; expected 450 and 0", result.RollbackWriteGapMS,
			result.PromoteWriteGapMS)
	}
}
