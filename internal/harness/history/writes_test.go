package history

import (
	"strings"
	"testing"
	"time"
)

func TestWriteRules(t *testing.T) {
	putA, deleteA := Invocation{Type: Put, Keys: []Key{keyA}}, Invocation{Type: Delete, Keys: []Key{keyA}}
	runScriptCases(t, []scriptCase{
		{"revision claimed twice", []Rule{RuleRevisionClaimedTwice}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.bob.runCall(Invocation{Type: Put, Keys: []Key{keyB}}, 0, Reply{Outcome: OutcomeOK, Revision: 2})
		}},
		{"revision without a cause", []Rule{RuleUnexplainedRevision}, func(s *script) { s.alice.putKey(keyA, 3) }},
		{"revision far beyond the writes", []Rule{RuleUnexplainedRevision}, func(s *script) {
			s.alice.getKey(keyA, 1<<60)
		}},
		{"unseen revision of an unknown outcome", nil, func(s *script) {
			s.bob.invokeCall(putA)
			item := s.alice.putKey(keyA, 3)
			item.CreateRevision, item.Version = 2, 2
			s.alice.getKey(keyA, 3, item)
		}},
		{"unknown outcome sent after the revision", []Rule{RuleUnexplainedRevision}, func(s *script) {
			s.alice.putKey(keyA, 3)
			s.bob.invokeCall(putA)
		}},
		{"revision that the observer saw no event of", []Rule{RuleUnexplainedRevision}, func(s *script) {
			s.bob.invokeCall(putA)
			s.observeEvents(s.alice.putKey(keyB, 3))
		}},
		{"value that nobody wrote", []Rule{RuleUnexplainedRevision}, func(s *script) {
			s.alice.invokeCall(putA)
			s.applyPut(keyA, 2, 12345, 0)
		}},
		{"write ordered before an earlier one", []Rule{RuleWriteOrder}, func(s *script) {
			s.alice.putKey(keyA, 3)
			s.carol.putKey(keyB, 2)
		}},
		{"write order within the clock error", nil, func(s *script) {
			s.manifest.ClockError = 2 * time.Millisecond
			s.alice.putKey(keyA, 3)
			s.carol.putKey(keyB, 2)
		}},
		{"clock error does not apply within a shard", []Rule{RuleWriteOrder}, func(s *script) {
			s.manifest.ClockError = time.Second
			s.alice.putKey(keyA, 3)
			s.bob.putKey(keyB, 2)
		}},
		{"unknown outcome applied twice", []Rule{RuleDuplicateWrite}, func(s *script) {
			id := s.alice.invokeCall(putA)
			s.observeEvents(s.applyPut(keyA, 2, id, 0), s.applyPut(keyA, 3, id, 0))
		}},
		{"rejected write applied", []Rule{RuleDuplicateWrite}, func(s *script) {
			s.applyPut(keyA, 2, s.alice.runCall(putA, 0, Reply{Outcome: OutcomeRejected}), 0)
		}},
		{"unknown delete applied twice", []Rule{RuleDuplicateWrite}, func(s *script) {
			s.bob.invokeCall(deleteA)
			s.observeEvents(s.alice.putKey(keyA, 2), s.applyDelete(keyA, 3), s.alice.putKey(keyA, 4),
				s.applyDelete(keyA, 5))
		}},
		{"unknown deletes that need reassignment", nil, func(s *script) {
			s.bob.invokeCall(Invocation{Type: Delete, Keys: []Key{keyA, keyB}})
			s.bob.invokeCall(Invocation{Type: Delete, Keys: []Key{keyA, keyC}})
			s.observeEvents(s.alice.putKey(keyA, 2), s.applyDelete(keyA, 3), s.alice.putKey(keyB, 4),
				s.applyDelete(keyB, 5))
		}},
		{"half of an unknown delete", []Rule{RuleUnexplainedRevision}, func(s *script) {
			s.bob.invokeCall(Invocation{Type: Delete, Keys: []Key{keyA, keyB}})
			s.observeEvents(s.alice.putKey(keyA, 2), s.alice.putKey(keyB, 3), s.applyDelete(keyA, 4))
		}},
		{"swap on a changed key", []Rule{RuleWriteResult}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.applyPut(keyA, 3,
				s.bob.runCall(Invocation{Type: Swap, Keys: []Key{keyA}}, 0, Reply{Outcome: OutcomeOK, Revision: 3}), 0)
		}},
		{"conflict on an unchanged key", []Rule{RuleWriteResult}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.bob.runCall(Invocation{Type: Swap, Keys: []Key{keyA}, Revision: 2}, 0,
				Reply{Outcome: OutcomeConflict, Revision: 2})
		}},
		{"stale conflict", []Rule{RuleWriteOrder}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.bob.runCall(Invocation{Type: Swap, Keys: []Key{keyA}, Revision: 2}, 0,
				Reply{Outcome: OutcomeConflict, Revision: 1})
		}},
		{"delete that misses an existing key", []Rule{RuleWriteResult}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.bob.runCall(deleteA, 0, Reply{Outcome: OutcomeOK, Revision: 2})
		}},
		{"anomaly", []Rule{RuleAnomaly}, func(s *script) { s.writers[1].RecordAnomaly(0, "key of no keyspace") }},
		{"sites have their own revisions", nil, func(s *script) {
			s.manifest.Sites = append(s.manifest.Sites, Site{StartRevision: 1})
			item := s.startClient(1, 1, "group_1").putKey(keyB, 2)
			s.recordScan(Scan{Site: 1, Revision: 2, Final: true}, item)
			s.recordScan(Scan{Revision: 2, Final: true}, s.alice.putKey(keyA, 2))
		}},
		{"site that starts at a later revision", nil, func(s *script) {
			s.manifest.Sites[0].StartRevision = 500
			s.alice.putKey(keyA, 501)
		}},
	})
}

func TestViolationNamesBothOperations(t *testing.T) {
	s := newScript(t)
	s.alice.putKey(keyA, 3)
	s.carol.putKey(keyB, 2)
	expected := Violation{
		Rule: RuleWriteOrder, Promise: "P1", Invariant: 1, Site: "site-1", Client: "client 1.1 in group_2",
		Key: "/data/0/10", Revision: 2, OffsetS: 0.004,
		Message: "put 1025 /data/0/10 of client 1.1 in group_2 (sent 0.003000s, returned 0.004000s, ok at revision " +
			"2) is out of real-time order: " +
			"it was sent after operation 1024 of client 0.1 in group_1 had returned revision 3 at 0.002000s",
	}
	result := s.requireRules(RuleWriteOrder)
	if actual := result.Violations[0]; actual != expected {
		t.Errorf("violation is %+v; expected %+v", actual, expected)
	}
	if text := formatResult(result); !strings.Contains(text, expected.Message) ||
		!strings.HasSuffix(text, "invariants: FAILED\nlimits:     passed\n") {
		t.Errorf("the text lacks the violation or the verdict:\n%s", text)
	}
}
