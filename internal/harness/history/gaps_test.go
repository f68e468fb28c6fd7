package history

import (
	"testing"

	"github.com/zorvanne/cutover/kv"
)

func TestRulesAroundGaps(t *testing.T) {
	jumpEnd := kv.Revision(testOrigin.UnixMicro())
	cases := []scriptCase{
		{"adjacent jumps, each seen by a read", nil, func(s *script) {
			before := s.alice.putKey(keyA, 2)
			s.bob.getKey(keyA, jumpEnd, before)
			s.bob.getKey(keyA, jumpEnd+minJumpLength, before)
			s.observeEvents(before, s.carol.putKey(keyA, jumpEnd+minJumpLength+1), s.carol.putKey(keyB, jumpEnd+10*minJumpLength))
		}},
		{"jump to a revision after the time of the run", []Rule{RuleUnexplainedRevision}, func(s *script) {
			s.bob.getKey(keyA, 2*jumpEnd, s.alice.putKey(keyA, 2))
		}},
		{"jump to a revision before the time of the run", []Rule{RuleUnexplainedRevision}, func(s *script) {
			s.bob.getKey(keyA, jumpEnd/2, s.alice.putKey(keyA, 2))
		}},
		{"short jump", []Rule{RuleUnexplainedRevision}, func(s *script) {
			s.bob.getKey(keyA, jumpEnd+minJumpLength-1, s.alice.putKey(keyA, jumpEnd))
		}},
		{"revision without a cause after a jump", []Rule{RuleUnexplainedRevision}, func(s *script) {
			before := s.alice.putKey(keyA, 2)
			s.bob.getKey(keyA, jumpEnd, before)
			s.observeEvents(before, s.bob.putKey(keyB, jumpEnd+2))
		}},
		{"write lost at a jump", []Rule{RuleReadResult, RuleScanResult}, func(s *script) {
			s.alice.putKey(keyA, 2)
			delete(s.expected, keyA)
			s.bob.putKey(keyB, jumpEnd+1)
			s.bob.getKey(keyA, jumpEnd+1)
		}},
		{"event missed before a jump", []Rule{RuleMissedEvent}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.carol.watchScope(dataPrefix, 1, []Item{s.bob.putKey(keyB, jumpEnd+1)})
		}},
		{"event missed after a jump", []Rule{RuleMissedEvent}, func(s *script) {
			before := s.alice.putKey(keyA, 2)
			s.bob.putKey(keyB, jumpEnd+1)
			s.carol.watchScope(dataPrefix, 1, []Item{before, s.bob.putKey(keyC, jumpEnd+2)})
		}},
		{"read from before a jump", []Rule{RuleStaleRead}, func(s *script) {
			before := s.alice.putKey(keyA, 2)
			s.bob.getKey(keyA, jumpEnd, before)
			s.carol.getKey(keyA, 2, before)
			s.head = jumpEnd
		}},
		{"write from before a jump", []Rule{RuleWriteOrder}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.bob.putKey(keyB, jumpEnd+1)
			s.carol.putKey(keyC, 3)
		}},
		{"unknown outcome that nobody saw next to a jump", nil, func(s *script) {
			s.bob.invokeCall(Invocation{Type: Delete, Keys: []Key{keyA}})
			s.alice.putKey(keyA, 2)
			delete(s.expected, keyA)
			s.bob.putKey(keyB, jumpEnd+2)
		}},
		{"unknown outcome that only a read saw after a jump", nil, func(s *script) {
			s.alice.putKey(keyA, 2)
			item := s.applyPut(keyC, jumpEnd+1, s.bob.invokeCall(Invocation{Type: Put, Keys: []Key{keyC}}), 0)
			s.bob.putKey(keyB, jumpEnd+2)
			s.carol.getKey(keyC, jumpEnd+2, item)
		}},
		{"unknown outcome that the observer excludes", []Rule{RuleScanResult}, func(s *script) {
			s.bob.invokeCall(Invocation{Type: Delete, Keys: []Key{keyA}})
			before := s.alice.putKey(keyA, 2)
			delete(s.expected, keyA)
			s.observeEvents(before, s.bob.putKey(keyB, jumpEnd+2))
		}},
	}
	for index, c := range cases {
		cases[index].write = func(s *script) {
			s.addFaultWindow("source", 0, 0)
			c.write(s)
		}
	}
	runScriptCases(t, cases)
}

func TestJumpNeedsACause(t *testing.T) {
	const jumpTime = 80 * second
	jumpAfter := func(addCause func(*script)) func(*script) {
		return func(s *script) {
			addCause(s)
			s.observeEvents(s.alice.putKey(keyA, 2), s.bob.putKey(keyB, kv.Revision(getTestTime(jumpTime).UnixMicro())))
		}
	}
	unexplained := []Rule{RuleUnexplainedRevision}
	runScriptCases(t, []scriptCase{
		{"no fault", unexplained, jumpAfter(func(*script) {})},
		{"a later fault", unexplained, jumpAfter(func(s *script) { s.addFaultWindow("target", jumpTime+second, jumpTime+second) })},
		{"a fault long before", unexplained, jumpAfter(func(s *script) { s.addFaultWindow("target", 0, second) })},
		{"an overload", unexplained, jumpAfter(func(s *script) {
			s.addFaultWindow("target", jumpTime-second, jumpTime)
			s.manifest.Events[0].IsOverload = true
		})},
		{"a rollback without a fault", unexplained, jumpAfter(func(s *script) { s.addStep("rollback", jumpTime-second, jumpTime) })},
		{"a recent fault", nil, jumpAfter(func(s *script) { s.addFaultWindow("target", jumpTime-second, jumpTime-second) })},
		{"a rollback long after a fault", nil, jumpAfter(func(s *script) {
			s.addFaultWindow("target", 0, 0)
			s.addStep("rollback", jumpTime-second, jumpTime)
		})},
		{"servers that the harness did not start", nil, jumpAfter(func(s *script) { s.manifest.HasUnknownFaults = true })},
	})
}

func TestJumpRestartsTheTTLOfADeadLease(t *testing.T) {
	jumpEnd := kv.Revision(testOrigin.UnixMicro())
	expireAfter := func(beforeJump, afterJump microseconds) func(*script) {
		return func(s *script) {
			s.manifest.Limits.MaxLeaseExpiryDelayMS = new(1000.0)
			s.addFaultWindow("source", 0, 0)
			put := grantLeaseKey(s)
			s.writers[0].CrashClient(s.alice.id)
			s.now += beforeJump
			s.bob.getKey(keyA, 2)
			s.bob.getKey(keyA, jumpEnd)
			s.now += afterJump
			s.bob.getKey(keyA, jumpEnd)
			s.observeEvents(put, s.applyDelete(leaseKey, jumpEnd+1))
		}
	}
	const onTime, late = scriptTTL + 990*millisecond, scriptTTL + 1010*millisecond
	runScriptCases(t, []scriptCase{
		{"within the limit on both sides", nil, expireAfter(onTime, onTime)},
		{"late before the jump", []Rule{RuleLeaseExpiry}, expireAfter(late, 0)},
		{"late after the jump", []Rule{RuleLeaseExpiry}, expireAfter(0, late)},
	})
}
