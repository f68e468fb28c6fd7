package history

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// grantLeaseKey gives alice lease 1, with leaseKey at revision 2.
func grantLeaseKey(s *script) Item {
	s.alice.grantLease(1)
	return s.alice.putWithLease(Put, leaseKey, 1, 2)
}

func TestLeaseRules(t *testing.T) {
	expireAfter := func(s *script, put Item, delay microseconds) {
		s.now += delay
		s.bob.getKey(keyA, 2)
		s.observeEvents(put, s.applyDelete(leaseKey, 3))
	}
	runScriptCases(t, []scriptCase{
		{"expiry after a crash", nil, func(s *script) {
			put := grantLeaseKey(s)
			s.writers[0].CrashClient(s.alice.id)
			expireAfter(s, put, scriptTTL)
		}},
		{"early expiry after a crash", []Rule{RuleEarlyLeaseExpiry}, func(s *script) {
			put := grantLeaseKey(s)
			s.now += second
			s.alice.renewLease(1)
			s.writers[0].CrashClient(s.alice.id)
			expireAfter(s, put, scriptTTL-10*millisecond)
		}},
		{"early expiry without an observer", []Rule{RuleUnexplainedRevision, RuleReadResult, RuleScanResult},
			func(s *script) {
				grantLeaseKey(s)
				s.bob.getKey(leaseKey, s.applyDelete(leaseKey, 3).ModRevision)
			}},
		{"renewal acknowledged after the expiry", []Rule{RuleEarlyLeaseExpiry}, func(s *script) {
			put := grantLeaseKey(s)
			s.alice.applyFault(FaultPause, scriptTTL)
			expireAfter(s, put, 0)
			s.alice.renewLease(1)
		}},
		{"renewal that does not find a fresh lease", []Rule{RuleEarlyLeaseExpiry, RuleLostLease}, func(s *script) {
			s.alice.grantLease(1)
			s.alice.renewLease(1, 1)
		}},
		{"lease of a running client", []Rule{RuleLostLease}, func(s *script) {
			expireAfter(s, grantLeaseKey(s), scriptTTL)
		}},
		{"lease of a partitioned client", nil, func(s *script) {
			put := grantLeaseKey(s)
			s.alice.applyFault(FaultPartition, scriptTTL)
			expireAfter(s, put, second)
		}},
		{"lease of a delayed client", []Rule{RuleLostLease}, func(s *script) {
			s.alice.grantLease(1)
			s.alice.applyFault(FaultDelay, scriptTTL)
			s.writers[0].RecordLeaseLost(s.alice.id, 1)
		}},
		{"first renewal that times out without a fault", []Rule{RuleLostLease}, timeOutFirstRenewal()},
		{"first renewal that times out in one fault", []Rule{RuleLostLease}, timeOutFirstRenewal(0)},
		{"first renewal that times out in two faults", nil, timeOutFirstRenewal(0, 0)},
		{"first renewal that times out in a fault during a restart", nil, timeOutFirstRenewal(0, 2*second)},
		{"first renewal that times out in consecutive faults", []Rule{RuleLostLease}, timeOutFirstRenewal(0, 4*second)},
		{"lease renewed since a pause", []Rule{RuleLostLease}, func(s *script) {
			put := grantLeaseKey(s)
			s.alice.applyFault(FaultPause, second)
			s.alice.renewLease(1)
			expireAfter(s, put, scriptTTL)
		}},
		{"revoked lease", nil, func(s *script) {
			put := grantLeaseKey(s)
			s.alice.runCall(Invocation{Type: Revoke, Lease: 1}, 0, Reply{Outcome: OutcomeOK, Revision: 3})
			s.observeEvents(put, s.applyDelete(leaseKey, 3))
		}},
		{"revoke that leaves a key", []Rule{RuleLeaseState}, func(s *script) {
			grantLeaseKey(s)
			s.alice.runCall(Invocation{Type: Revoke, Lease: 1}, 0, Reply{Outcome: OutcomeOK, Revision: 2})
		}},
		{"expired lease that a slow grant replaces", nil, func(s *script) { renewDuringSlowGrant(s, scriptTTL, 2) }},
		{"replaced lease that ends before its TTL", []Rule{RuleLeaseState}, func(s *script) {
			renewDuringSlowGrant(s, scriptTTL*3/5, 2)
		}},
		{"confirmed lease that a slow grant replaces", []Rule{RuleLeaseState}, func(s *script) {
			renewDuringSlowGrant(s, scriptTTL)
		}},
		{"replaced lease that is renewed after the grant", []Rule{RuleLeaseState}, func(s *script) {
			renewDuringSlowGrant(s, scriptTTL, 2)
			s.alice.renewLease(2, 2)
		}},
		{"lease granted twice", []Rule{RuleLeaseState}, func(s *script) {
			s.alice.grantLease(1)
			s.carol.grantLease(1)
		}},
		{"key attached to an expired lease", []Rule{RuleLeaseState}, func(s *script) {
			put := grantLeaseKey(s)
			s.alice.applyFault(FaultPause, scriptTTL)
			s.observeEvents(put, s.applyDelete(leaseKey, 3), s.alice.putWithLease(Lock, testLock, 1, 4))
		}},
		{"expiry that leaves a lock", []Rule{RuleUnexplainedRevision}, func(s *script) {
			put, lock := grantLeaseKey(s), s.alice.putWithLease(Lock, testLock, 1, 3)
			s.alice.applyFault(FaultPause, scriptTTL)
			s.observeEvents(put, lock, s.applyDelete(leaseKey, 4))
		}},
		{"expiry within the delay limit", nil, func(s *script) {
			s.manifest.Limits.MaxLeaseExpiryDelayMS = new(1000.0)
			put := grantLeaseKey(s)
			s.writers[0].CrashClient(s.alice.id)
			expireAfter(s, put, scriptTTL+990*millisecond)
		}},
		{"late expiry", []Rule{RuleLeaseExpiry}, func(s *script) {
			s.manifest.Limits.MaxLeaseExpiryDelayMS = new(1000.0)
			put := grantLeaseKey(s)
			s.writers[0].CrashClient(s.alice.id)
			expireAfter(s, put, scriptTTL+1010*millisecond)
		}},
		{"late expiry of a paused client's lease", []Rule{RuleLeaseExpiry}, func(s *script) {
			s.manifest.Limits.MaxLeaseExpiryDelayMS = new(1000.0)
			put := grantLeaseKey(s)
			s.alice.applyFault(FaultPause, 2*scriptTTL)
			expireAfter(s, put, 0)
			s.alice.renewLease(1, 1)
		}},
		{"dead lease in the final scan", []Rule{RuleLeaseExpiry}, func(s *script) {
			s.manifest.Limits.MaxLeaseExpiryDelayMS = new(1000.0)
			grantLeaseKey(s)
			s.writers[0].CrashClient(s.alice.id)
			s.now = scriptLoadTime
		}},
	})
}

func TestLockRules(t *testing.T) {
	acquireLock := func(s *script) Item {
		s.alice.grantLease(1)
		s.carol.grantLease(2)
		item := s.alice.putWithLease(Lock, testLock, 1, 2)
		s.writers[0].RecordToken(s.alice.id, testLock, 2)
		return item
	}
	// transferLock makes carol acquire the lock after its key is deleted, and then alice present token 2.
	transferLock := func(s *script, first Item) {
		s.carol.renewLease(2)
		s.observeEvents(first, s.applyDelete(testLock, 3), s.carol.putWithLease(Lock, testLock, 2, 4))
		s.writers[1].RecordToken(s.carol.id, testLock, 4)
		s.now += millisecond
		s.writers[0].RecordToken(s.alice.id, testLock, 2)
	}
	runScriptCases(t, []scriptCase{
		{"two holders", []Rule{RuleLockHolder}, func(s *script) {
			acquireLock(s)
			s.carol.putWithLease(Lock, testLock, 2, 3)
		}},
		{"stale token of a holder paused past its TTL", nil, func(s *script) {
			first := acquireLock(s)
			s.alice.applyFault(FaultPause, scriptTTL)
			transferLock(s, first)
		}},
		{"takeover from a holder with an unexpired lease",
			[]Rule{RuleLockHolder, RuleFencingToken, RuleEarlyLeaseExpiry}, func(s *script) {
				first := acquireLock(s)
				s.alice.applyFault(FaultPause, second)
				transferLock(s, first)
			}},
		{"token that decreases", []Rule{RuleFencingToken, RuleWriteOrder, RuleLockHolder}, func(s *script) {
			s.alice.grantLease(1)
			s.alice.putWithLease(Lock, testLock, 1, 4)
			s.alice.runCall(Invocation{Type: Lock, Keys: []Key{testLock}, Lease: 1}, 0,
				Reply{Outcome: OutcomeOK, Revision: 2})
			s.alice.runCall(Invocation{Type: Unlock, Keys: []Key{testLock}, Revision: 2}, 0,
				Reply{Outcome: OutcomeOK, Revision: 3})
		}},
		{"token of another client", []Rule{RuleFencingToken}, func(s *script) {
			acquireLock(s)
			s.writers[0].RecordToken(s.bob.id, testLock, 2)
		}},
		{"conflict on a free lock", []Rule{RuleLockHolder}, func(s *script) {
			s.alice.grantLease(1)
			s.alice.runCall(Invocation{Type: Lock, Keys: []Key{testLock}, Lease: 1}, 0,
				Reply{Outcome: OutcomeConflict, Revision: 1})
		}},
		{"release with another token", []Rule{RuleLockHolder}, func(s *script) {
			acquireLock(s)
			s.carol.runCall(Invocation{Type: Unlock, Keys: []Key{testLock}, Revision: 9}, 0,
				Reply{Outcome: OutcomeOK, Revision: 3})
			s.applyDelete(testLock, 3)
		}},
		{"lock and release of unknown outcome", nil, func(s *script) {
			s.alice.grantLease(1)
			s.alice.invokeCall(Invocation{Type: Lock, Keys: []Key{testLock}, Lease: 1})
			s.alice.invokeCall(Invocation{Type: Unlock, Keys: []Key{testLock}, Revision: 2})
			s.observeEvents(s.applyPut(testLock, 2, 0, 1), s.applyDelete(testLock, 3))
		}},
	})
}

// timeOutFirstRenewal adds a fault of 1 s at each of faultOffsets.
func timeOutFirstRenewal(faultOffsets ...microseconds) func(*script) {
	return func(s *script) {
		s.alice.grantLease(1)
		for _, offset := range faultOffsets {
			s.addFaultWindow("old_leader", s.now+offset, s.now+offset+second)
		}
		s.now += 5 * second
		s.writers[0].RecordFirstRenewalTimeout(s.alice.id, 1)
		s.alice.renewLease(1)
	}
}

// renewDuringSlowGrant records a renewal of lease 2 within a grant that returns lease 1.
func renewDuringSlowGrant(s *script, delay microseconds, missing ...kv.LeaseID) {
	id := s.alice.invokeCall(Invocation{Type: Grant, TTL: time.Duration(scriptTTL) * time.Microsecond})
	s.now += delay
	s.alice.renewLease(2, missing...)
	s.alice.writer.Return(id, &Reply{Outcome: OutcomeOK, Lease: 1})
}
