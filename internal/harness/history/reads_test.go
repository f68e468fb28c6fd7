package history

import "testing"

func TestReadRules(t *testing.T) {
	putAll := func(s *script) (a, b, c Item) {
		return s.alice.putKey(keyA, 2), s.alice.putKey(keyB, 3), s.alice.putKey(keyC, 4)
	}
	monotonicGet := Invocation{Type: Get, Scope: Scope{ScopeKey, keyA}, Monotonic: true}
	runScriptCases(t, []scriptCase{
		{"read older than the client's write", []Rule{RuleRevisionRegression}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.alice.runCall(monotonicGet, 0, Reply{Outcome: OutcomeOK, Revision: 1})
		}},
		{"read older than the client's event", []Rule{RuleRevisionRegression}, func(s *script) {
			s.bob.watchScope(dataPrefix, 1, []Item{s.alice.putKey(keyA, 2)})
			s.bob.runCall(monotonicGet, 0, Reply{Outcome: OutcomeOK, Revision: 1})
		}},
		{"overlapping reads may return in any order", nil, func(s *script) {
			id := s.alice.invokeCall(Invocation{Type: Get, Scope: Scope{ScopeKey, keyA}})
			s.alice.putKey(keyA, 2)
			s.writers[0].Return(id, &Reply{Outcome: OutcomeOK, Revision: 1})
		}},
		{"monotonic read behind another client", nil, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.bob.runCall(monotonicGet, 0, Reply{Outcome: OutcomeOK, Revision: 1})
		}},
		{"linearizable read behind another client", []Rule{RuleStaleRead}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.carol.getKey(keyA, 1)
		}},
		{"page at an earlier revision", nil, func(s *script) {
			a, b, _ := putAll(s)
			s.alice.runCall(Invocation{
				Type: Page, Scope: Scope{ScopeKeyspace, keyA}, Revision: 3, From: a.Key, HasFrom: true,
				ExcludeFrom: true,
			},
				0, Reply{Outcome: OutcomeOK, Revision: 4, Items: []Item{b}})
		}},
		{"missing key", []Rule{RuleReadResult}, func(s *script) {
			s.bob.getKey(keyA, s.alice.putKey(keyA, 2).ModRevision)
		}},
		{"overwritten value", []Rule{RuleReadResult}, func(s *script) {
			old := s.alice.putKey(keyA, 2)
			s.bob.getKey(keyA, s.alice.putKey(keyA, 3).ModRevision, old)
		}},
		{"corrupt value", []Rule{RuleReadResult}, func(s *script) {
			item := s.alice.putKey(keyA, 2)
			item.Value = CorruptValue
			s.bob.getKey(keyA, 2, item)
		}},
		{"other key", []Rule{RuleReadResult}, func(s *script) { s.bob.getKey(keyB, 2, s.alice.putKey(keyA, 2)) }},
		{"complete and limited ranges", nil, func(s *script) {
			a, b, c := putAll(s)
			s.bob.readPrefix(3, false, a, b, c)
			s.bob.readPrefix(2, true, a, b)
		}},
		{"range with a gap", []Rule{RuleReadResult}, func(s *script) {
			a, _, c := putAll(s)
			s.bob.readPrefix(0, false, a, c)
		}},
		{"range in numeric order", []Rule{RuleReadResult}, func(s *script) {
			a, b, c := putAll(s)
			s.bob.readPrefix(0, false, a, c, b)
		}},
		{"range short of its limit", []Rule{RuleReadResult}, func(s *script) {
			a, _, _ := putAll(s)
			s.bob.readPrefix(2, true, a)
		}},
		{"range past its limit", []Rule{RuleReadResult}, func(s *script) {
			a, b, c := putAll(s)
			s.bob.readPrefix(2, false, a, b, c)
		}},
		{"range that omits More", []Rule{RuleReadResult}, func(s *script) {
			a, b, _ := putAll(s)
			s.bob.readPrefix(2, false, a, b)
		}},
		{"range with a false More", []Rule{RuleReadResult}, func(s *script) {
			s.bob.readPrefix(1, true, s.alice.putKey(keyA, 2))
		}},
		{"unseen revision leaves other keys strict", []Rule{RuleReadResult}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.bob.invokeCall(Invocation{Type: Delete, Keys: []Key{keyB}})
			s.carol.getKey(keyA, 3)
		}},
	})
}

func TestScanRules(t *testing.T) {
	runScriptCases(t, []scriptCase{
		{"no final scan", []Rule{RuleScanResult}, func(s *script) { s.recordScan(Scan{Revision: 1}) }},
		{"lost key", []Rule{RuleScanResult}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.recordScan(Scan{Revision: 2, Final: true})
		}},
		{"final scan before an acknowledged write", []Rule{RuleScanResult}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.recordScan(Scan{Revision: 1, Final: true})
		}},
		{"renumbered revision", []Rule{RuleScanResult}, func(s *script) {
			a, b := s.alice.putKey(keyA, 2), s.alice.putKey(keyB, 3)
			a.ModRevision = 3
			s.recordScan(Scan{Revision: 3, Final: true}, a, b)
		}},
		{"repeated key", []Rule{RuleScanResult}, func(s *script) {
			a := s.alice.putKey(keyA, 2)
			s.recordScan(Scan{Revision: 2, Final: true}, a, a)
		}},
		{"source scanned before retire", nil, func(s *script) {
			a := s.alice.putKey(keyA, 2)
			s.recordScan(Scan{Cluster: "source", Revision: 2}, a)
			s.recordScan(Scan{Cluster: "target", Revision: 3, Final: true}, a, s.alice.putKey(keyB, 3))
		}},
		{"clusters differ in an uncertain key", []Rule{RuleScanResult}, func(s *script) {
			a := s.alice.putKey(keyA, 2)
			s.bob.invokeCall(Invocation{Type: Delete, Keys: []Key{keyA}})
			s.recordScan(Scan{Cluster: "source", Revision: 3, Final: true}, a)
			s.recordScan(Scan{Cluster: "target", Revision: 3, Final: true})
		}},
	})
}

func TestWatchRules(t *testing.T) {
	putBatch := func(s *script) (a, b Item) {
		id := s.alice.runCall(Invocation{Type: Put, Keys: []Key{keyA, keyB}}, 0, Reply{Outcome: OutcomeOK, Revision: 2})
		return s.applyPut(keyA, 2, id, 0), s.applyPut(keyB, 2, id, 0)
	}
	runScriptCases(t, []scriptCase{
		{"any order within a revision", nil, func(s *script) {
			a, b := putBatch(s)
			s.bob.watchScope(dataPrefix, 1, []Item{b, a})
		}},
		{"split revision", []Rule{RuleMissedEvent, RuleEventOrder}, func(s *script) {
			a, b := putBatch(s)
			s.bob.watchScope(dataPrefix, 1, []Item{a}, []Item{b})
		}},
		{"event twice in a revision", []Rule{RuleEventOrder}, func(s *script) {
			a, b := putBatch(s)
			s.bob.watchScope(dataPrefix, 1, []Item{a, a, b})
		}},
		{"skipped revision", []Rule{RuleMissedEvent}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.bob.watchScope(Scope{ScopeKey, keyA}, 1, []Item{s.alice.putKey(keyA, 3)})
		}},
		{"last event missing", []Rule{RuleMissedEvent}, func(s *script) {
			first := s.alice.putKey(keyA, 2)
			s.alice.putKey(keyB, 3)
			s.bob.watchScope(dataPrefix, 1, []Item{first})
		}},
		{"drained to less than the load", []Rule{RuleMissedEvent}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.writers[0].EndWatch(s.writers[0].OpenWatch(s.bob.id, dataPrefix, 1, false), WatchDrained, 1)
		}},
		{"event from the initial read", []Rule{RuleEventOrder}, func(s *script) {
			s.bob.watchScope(dataPrefix, 2, []Item{s.alice.putKey(keyA, 2)})
		}},
		{"event outside the scope", []Rule{RuleEventContent}, func(s *script) {
			s.bob.watchScope(Scope{ScopeKey, keyB}, 1, []Item{s.alice.putKey(keyA, 2)})
		}},
		{"event with another version", []Rule{RuleEventContent}, func(s *script) {
			event := s.alice.putKey(keyA, 2)
			event.Version++
			s.bob.watchScope(dataPrefix, 1, []Item{event})
		}},
		{"error other than compacted", []Rule{RuleWatchEnd}, func(s *script) {
			s.writers[0].EndWatch(s.writers[0].OpenWatch(s.bob.id, dataPrefix, 1, false), WatchFailed, 0)
		}},
		{"never drained", []Rule{RuleWatchEnd}, func(s *script) {
			s.writers[0].OpenWatch(s.bob.id, dataPrefix, 1, false)
		}},
		{"client crashed", nil, func(s *script) {
			s.writers[0].OpenWatch(s.bob.id, dataPrefix, 1, false)
			s.writers[0].CrashClient(s.bob.id)
			s.alice.putKey(keyA, 2)
		}},
	})
}
