package history

import (
	"slices"
	"testing"
)

func (s *script) addOverload(group string, start, end microseconds) {
	s.manifest.Events = append(s.manifest.Events,
		Event{Action: "burst", Target: group, Start: getTestTime(start), End: getTestTime(end), IsOverload: true})
}

func TestOverloadExcludesOnlyTheLatencyAndFailedReadsOfItsGroup(t *testing.T) {
	getA := Invocation{Type: Get, Scope: Scope{ScopeKey, keyA}}
	cases := []scriptCase{
		{"slow write, slow read and failed read", nil, func(s *script) {
			s.manifest.Limits.P99WriteLatencyMS = new(25.0)
			s.alice.runCall(getA, second, Reply{Outcome: OutcomeOK, Revision: 1})
			s.bob.runCall(getA, 0, Reply{Outcome: OutcomeRejected})
			s.alice.putSlowly(keyA, 2, 20*second)
		}},
		{"write just within 5 s after it", nil, func(s *script) {
			s.now = 2*second + recoveryTime - millisecond
			s.alice.putSlowly(keyA, 2, second)
		}},
		{"write later after it", []Rule{RuleWriteLatency}, func(s *script) {
			s.now = 2*second + recoveryTime
			s.alice.putSlowly(keyA, 2, second)
		}},
		{"write of another group", []Rule{RuleWriteLatency}, func(s *script) { s.carol.putSlowly(keyA, 2, second) }},
		{"failed read of another group", []Rule{RuleFailedRead, RuleReadLatency}, func(s *script) {
			s.carol.runCall(getA, 0, Reply{Outcome: OutcomeRejected})
		}},
		{"write of the group at another site", []Rule{RuleWriteLatency}, func(s *script) {
			putSlowlyOnSecondSite(s, "old_leader")
		}},
		{"late watch event", []Rule{RuleStaleness}, func(s *script) {
			id := s.writers[0].OpenWatch(s.bob.id, dataPrefix, 1, false)
			event := s.alice.putKey(keyA, 2)
			s.now += second
			s.writers[0].RecordEvents(id, []Item{event})
			s.writers[0].EndWatch(id, WatchDrained, 2)
		}},
		{"stale read", []Rule{RuleStaleRead}, func(s *script) {
			s.carol.putKey(keyA, 2)
			s.alice.getKey(keyA, 1)
		}},
	}
	for index, test := range cases {
		cases[index].write = func(s *script) {
			s.addOverload("group_1", 0, 2*second)
			test.write(s)
		}
	}
	runLimitCases(t, cases)
}

func TestCompletionsCountAtTheirResponses(t *testing.T) {
	s := newScript(t)
	s.addOverload("group_1", 0, 4*second)
	s.addOverload("group_2", second, 6*second)
	getA := Invocation{Type: Get, Scope: Scope{ScopeKey, keyA}}
	s.alice.getKey(keyA, 1)
	s.alice.runCall(getA, 0, Reply{Outcome: OutcomeRejected})
	s.alice.putSlowly(keyA, 2, 4*second)
	s.carol.putKey(keyA, 3)
	s.carol.putSlowly(keyA, 4, 3*second)
	result := s.requireRules()
	if expected := []Overload{{DurationS: 6, CompletedPerS: [3]float64{0.5, 0, 1}}}; !slices.Equal(result.Overloads,
		expected) {
		t.Errorf("overloads = %v, expected %v", result.Overloads, expected)
	}
	for offset, expected := range map[int][2]int64{0: {0, 1}, 4: {2, 0}, 7: {1, 0}} {
		if actual := result.Timeline[offset]; [2]int64{actual.CompletedWriteCount,
			actual.CompletedReadCount} != expected {
			t.Errorf("second %d is %+v, expected %v completed writes and reads", offset, actual, expected)
		}
	}
}
