package history

import (
	"testing"

	"github.com/zorvanne/cutover/kv"
)

const jumpEnd kv.Revision = 1_800_000_000_000_000

func TestRulesAroundGaps(t *testing.T) {
	// restartAfterPut writes keyA at revision 2, and then records the fault that permits a jump.
	restartAfterPut := func(s *script) Item {
		item := s.alice.putKey(keyA, 2)
		s.addFaultWindow("old_cluster", s.now, s.now+millisecond)
		return item
	}
	runScriptCases(t, []scriptCase{
		{"adjacent jumps, each seen by a read", nil, func(s *script) {
			before := restartAfterPut(s)
			s.bob.getKey(keyA, jumpEnd, before)
			s.bob.getKey(keyA, jumpEnd+minJumpLength, before)
			s.observeEvents(before, s.carol.putKey(keyA, jumpEnd+minJumpLength+1), s.carol.putKey(keyB, 2*jumpEnd))
		}},
		{"jump without a fault", []Rule{RuleUnexplainedRevision}, func(s *script) {
			s.bob.getKey(keyA, jumpEnd, s.alice.putKey(keyA, 2))
		}},
		{"jump before the first fault", []Rule{RuleUnexplainedRevision}, func(s *script) {
			s.bob.getKey(keyA, jumpEnd, s.alice.putKey(keyA, 2))
			s.addFaultWindow("old_cluster", second, 2*second)
		}},
		{"jump in an existing topology", nil, func(s *script) {
			s.manifest.AllowsUnrecordedFaults = true
			s.observeEvents(s.alice.putKey(keyA, 2), s.alice.putKey(keyA, jumpEnd+1))
		}},
		{"short jump", []Rule{RuleUnexplainedRevision}, func(s *script) {
			s.bob.getKey(keyA, minJumpLength+1, restartAfterPut(s))
		}},
		{"revision without a cause after a jump", []Rule{RuleUnexplainedRevision}, func(s *script) {
			before := restartAfterPut(s)
			s.bob.getKey(keyA, jumpEnd, before)
			s.observeEvents(before, s.bob.putKey(keyB, jumpEnd+2))
		}},
		{"write lost at a jump", []Rule{RuleReadResult, RuleScanResult}, func(s *script) {
			restartAfterPut(s)
			delete(s.expected, keyA)
			s.bob.putKey(keyB, jumpEnd+1)
			s.bob.getKey(keyA, jumpEnd+1)
		}},
		{"event missed before a jump", []Rule{RuleMissedEvent}, func(s *script) {
			restartAfterPut(s)
			s.carol.watchScope(dataPrefix, 1, []Item{s.bob.putKey(keyB, jumpEnd+1)})
		}},
		{"event missed after a jump", []Rule{RuleMissedEvent}, func(s *script) {
			before := restartAfterPut(s)
			s.bob.putKey(keyB, jumpEnd+1)
			s.carol.watchScope(dataPrefix, 1, []Item{before, s.bob.putKey(keyC, jumpEnd+2)})
		}},
		{"read from before a jump", []Rule{RuleStaleRead}, func(s *script) {
			before := restartAfterPut(s)
			s.bob.getKey(keyA, jumpEnd, before)
			s.carol.getKey(keyA, 2, before)
			s.head = jumpEnd
		}},
		{"write from before a jump", []Rule{RuleWriteOrder}, func(s *script) {
			restartAfterPut(s)
			s.bob.putKey(keyB, jumpEnd+1)
			s.carol.putKey(keyC, 3)
		}},
		{"unknown outcome that nobody saw next to a jump", nil, func(s *script) {
			s.bob.invokeCall(Invocation{Type: Delete, Keys: []Key{keyA}})
			restartAfterPut(s)
			delete(s.expected, keyA)
			s.bob.putKey(keyB, jumpEnd+2)
		}},
		{"unknown outcome that only a read saw after a jump", nil, func(s *script) {
			restartAfterPut(s)
			item := s.applyPut(keyC, jumpEnd+1, s.bob.invokeCall(Invocation{Type: Put, Keys: []Key{keyC}}), 0)
			s.bob.putKey(keyB, jumpEnd+2)
			s.carol.getKey(keyC, jumpEnd+2, item)
		}},
		{"unknown outcome that the observer excludes", []Rule{RuleScanResult}, func(s *script) {
			s.bob.invokeCall(Invocation{Type: Delete, Keys: []Key{keyA}})
			before := restartAfterPut(s)
			delete(s.expected, keyA)
			s.observeEvents(before, s.bob.putKey(keyB, jumpEnd+2))
		}},
	})
}
