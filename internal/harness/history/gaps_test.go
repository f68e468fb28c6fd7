package history

import (
	"testing"

	"github.com/zorvanne/cutover/kv"
)

func TestRulesAroundGaps(t *testing.T) {
	bumpEnd := kv.Revision(testOrigin.UnixMicro())
	cases := []scriptCase{
		{"adjacent bumps, each seen by a read", nil, func(s *script) {
			before := s.alice.putKey(keyA, 2)
			s.bob.getKey(keyA, bumpEnd, before)
			s.bob.getKey(keyA, bumpEnd+minBumpLength, before)
			s.observeEvents(before, s.carol.putKey(keyA, bumpEnd+minBumpLength+1),
				s.carol.putKey(keyB, bumpEnd+10*minBumpLength))
		}},
		{"bump to a revision after the time of the run", []Rule{RuleUnexplainedRevision}, func(s *script) {
			s.bob.getKey(keyA, 2*bumpEnd, s.alice.putKey(keyA, 2))
		}},
		{"bump to a revision before the time of the run", []Rule{RuleUnexplainedRevision}, func(s *script) {
			s.bob.getKey(keyA, bumpEnd/2, s.alice.putKey(keyA, 2))
		}},
		{"short bump", []Rule{RuleUnexplainedRevision}, func(s *script) {
			s.bob.getKey(keyA, bumpEnd+minBumpLength-1, s.alice.putKey(keyA, bumpEnd))
		}},
		{"revision without a cause after a revision bump", []Rule{RuleUnexplainedRevision}, func(s *script) {
			before := s.alice.putKey(keyA, 2)
			s.bob.getKey(keyA, bumpEnd, before)
			s.observeEvents(before, s.bob.putKey(keyB, bumpEnd+2))
		}},
		{"write lost at a revision bump", []Rule{RuleReadResult, RuleScanResult}, func(s *script) {
			s.alice.putKey(keyA, 2)
			delete(s.expected, keyA)
			s.bob.putKey(keyB, bumpEnd+1)
			s.bob.getKey(keyA, bumpEnd+1)
		}},
		{"event missed before a revision bump", []Rule{RuleMissedEvent}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.carol.watchScope(dataPrefix, 1, []Item{s.bob.putKey(keyB, bumpEnd+1)})
		}},
		{"event missed after a revision bump", []Rule{RuleMissedEvent}, func(s *script) {
			before := s.alice.putKey(keyA, 2)
			s.bob.putKey(keyB, bumpEnd+1)
			s.carol.watchScope(dataPrefix, 1, []Item{before, s.bob.putKey(keyC, bumpEnd+2)})
		}},
		{"read from before a revision bump", []Rule{RuleStaleRead}, func(s *script) {
			before := s.alice.putKey(keyA, 2)
			s.bob.getKey(keyA, bumpEnd, before)
			s.carol.getKey(keyA, 2, before)
			s.head = bumpEnd
		}},
		{"write from before a revision bump", []Rule{RuleWriteOrder}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.bob.putKey(keyB, bumpEnd+1)
			s.carol.putKey(keyC, 3)
		}},
		{"unknown outcome that nobody saw next to a revision bump", nil, func(s *script) {
			s.bob.invokeCall(Invocation{Type: Delete, Keys: []Key{keyA}})
			s.alice.putKey(keyA, 2)
			delete(s.expected, keyA)
			s.bob.putKey(keyB, bumpEnd+2)
		}},
		{"unknown outcome that only a read saw after a revision bump", nil, func(s *script) {
			s.alice.putKey(keyA, 2)
			item := s.applyPut(keyC, bumpEnd+1, s.bob.invokeCall(Invocation{Type: Put, Keys: []Key{keyC}}), 0)
			s.bob.putKey(keyB, bumpEnd+2)
			s.carol.getKey(keyC, bumpEnd+2, item)
		}},
		{"unknown outcome that the observer excludes", []Rule{RuleScanResult}, func(s *script) {
			s.bob.invokeCall(Invocation{Type: Delete, Keys: []Key{keyA}})
			before := s.alice.putKey(keyA, 2)
			delete(s.expected, keyA)
			s.observeEvents(before, s.bob.putKey(keyB, bumpEnd+2))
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

func TestBumpNeedsACause(t *testing.T) {
	const bumpTime = 80 * second
	bumpAfter := func(addCause func(*script)) func(*script) {
		return func(s *script) {
			addCause(s)
			s.observeEvents(s.alice.putKey(keyA, 2), s.bob.putKey(keyB, kv.Revision(getTestTime(bumpTime).UnixMicro())))
		}
	}
	unexplained := []Rule{RuleUnexplainedRevision}
	runScriptCases(t, []scriptCase{
		{"no fault", unexplained, bumpAfter(func(*script) {})},
		{"a later fault", unexplained, bumpAfter(func(s *script) {
			s.addFaultWindow("target", bumpTime+second, bumpTime+second)
		})},
		{"a fault long before", unexplained, bumpAfter(func(s *script) { s.addFaultWindow("target", 0, second) })},
		{"an overload", unexplained, bumpAfter(func(s *script) {
			s.addFaultWindow("target", bumpTime-second, bumpTime)
			s.manifest.Events[0].IsOverload = true
		})},
		{"a rollback without a fault", unexplained, bumpAfter(func(s *script) {
			s.addStep("rollback", bumpTime-second, bumpTime)
		})},
		{"a recent fault", nil, bumpAfter(func(s *script) {
			s.addFaultWindow("target", bumpTime-second, bumpTime-second)
		})},
		{"a rollback long after a fault", nil, bumpAfter(func(s *script) {
			s.addFaultWindow("target", 0, 0)
			s.addStep("rollback", bumpTime-second, bumpTime)
		})},
		{"servers that the harness did not start", nil, bumpAfter(func(s *script) {
			s.manifest.HasUnknownFaults = true
		})},
	})
}

func TestBumpRestartsTheTTLOfADeadLease(t *testing.T) {
	bumpEnd := kv.Revision(testOrigin.UnixMicro())
	expireAfter := func(beforeBump, afterBump microseconds) func(*script) {
		return func(s *script) {
			s.manifest.Limits.MaxLeaseExpiryDelayMS = new(1000.0)
			s.addFaultWindow("source", 0, 0)
			put := grantLeaseKey(s)
			s.writers[0].CrashClient(s.alice.id)
			s.now += beforeBump
			s.bob.getKey(keyA, 2)
			s.bob.getKey(keyA, bumpEnd)
			s.now += afterBump
			s.bob.getKey(keyA, bumpEnd)
			s.observeEvents(put, s.applyDelete(leaseKey, bumpEnd+1))
		}
	}
	const onTime, late = scriptTTL + 990*millisecond, scriptTTL + 1010*millisecond
	runScriptCases(t, []scriptCase{
		{"within the limit on both sides", nil, expireAfter(onTime, onTime)},
		{"late before the revision bump", []Rule{RuleLeaseExpiry}, expireAfter(late, 0)},
		{"late after the revision bump", []Rule{RuleLeaseExpiry}, expireAfter(0, late)},
	})
}
