package history

import (
	"testing"
	"time"
)

func TestDrainTimeout(t *testing.T) {
	const timeout = microseconds(DrainTimeout / time.Microsecond)
	// finishWithoutSlowPut records a final scan and a watch that both end before a put of the load.
	finishWithoutSlowPut := func(s *script, latency microseconds) {
		watch := s.bob.writer.OpenWatch(s.bob.id, dataPrefix, 1, false)
		s.now = scriptLoadTime - 2*millisecond
		s.carol.putSlowly(keyA, 2, latency)
		s.bob.writer.EndWatch(watch, WatchDrained, 1)
		s.recordScan(Scan{Revision: 1, Final: true})
	}
	runScriptCases(t, []scriptCase{
		{"write acknowledged within the timeout", []Rule{RuleScanResult, RuleMissedEvent}, func(s *script) {
			finishWithoutSlowPut(s, timeout)
		}},
		{"write acknowledged after the timeout", []Rule{RuleDrainTimeout}, func(s *script) {
			finishWithoutSlowPut(s, timeout+second)
		}},
		{"write acknowledged within the clock error of the timeout", []Rule{RuleDrainTimeout}, func(s *script) {
			s.manifest.ClockError = time.Second
			finishWithoutSlowPut(s, timeout)
		}},
		{"late write of a client that an event targets", []Rule{RuleDrainTimeout}, func(s *script) {
			s.carol.writer.BeginFault(s.carol.id, FaultDelay)
			finishWithoutSlowPut(s, timeout+second)
		}},
		{"late write beside a lost one", []Rule{RuleDrainTimeout, RuleScanResult}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.carol.putSlowly(keyB, 3, scriptLoadTime+timeout)
			s.recordScan(Scan{Revision: 1, Final: true})
		}},
		{"watch that is behind", []Rule{RuleDrainTimeout}, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.bob.writer.EndWatch(s.bob.writer.OpenWatch(s.bob.id, dataPrefix, 1, false), WatchBehind, 2)
		}},
		{"watch that is behind and lacks no event", nil, func(s *script) {
			s.alice.putKey(keyA, 2)
			s.bob.writer.EndWatch(s.bob.writer.OpenWatch(s.bob.id, Scope{ScopeKey, keyB}, 1, false), WatchBehind, 2)
		}},
		{"write without a reply", []Rule{RuleDrainTimeout}, func(s *script) {
			s.alice.invokeCall(Invocation{Type: Put, Keys: []Key{keyA}})
			s.now += scriptLoadTime + timeout
		}},
		{"write of a crashed client", nil, func(s *script) {
			s.alice.invokeCall(Invocation{Type: Put, Keys: []Key{keyA}})
			s.alice.writer.CrashClient(s.alice.id)
			s.now += scriptLoadTime + timeout
		}},
	})
}
