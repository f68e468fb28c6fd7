# Leases expired more slowly than they were granted

**Found by** a model tester.

**Symptom.** After 40 s of 8,000 grants a second, a dead holder's lock with a TTL of 5 s was free after 29 s.

**Cause.** A tick revoked at most 500 leases.

**Fix.** From feature version 5 a tick goes on until it has removed 100,000 leases and keys for each second that it
covers. It also stops at 100,000 keys, where 500 large leases had no bound. The lock was then free after 5.6 s.

Further ticks without elapsed time would need no new rule. I did not build them, because they give only 500 expiries for
each Raft round, which on a slow disk is again fewer than the grants.

**Cost.** A mass expiry is spread over a tenth of the time, so its events come in larger bursts.

**Test.** `state` TestTickLimitsItsExpiriesByTheirWork.
