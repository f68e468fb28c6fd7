# A paused etcd member held an inspection for 20 minutes

**Found by** a model tester: a follower was paused during its `HashKV`, and `verify` still ran after 150 s. [The longer timeout](bug-inspection-of-large-etcd-times-out.md) had raised that wait from 2 minutes.

**Cause.** The hash had only the inspection's deadline, and a paused process still acknowledges TCP.

**Fix.** During a hash or a comparison, the member gets a health check each second. After 30 s without an answer the call ends, and the step is refused with that reason; the next one skips the member.
Ending the call with the member's probes was rejected by reading: a large hash makes those fail on purpose.

**Cost.** One health check a second.

**Test.** `TestInspectionWaitsForASlowHashButNotForAPausedMember`, which waited the hash's 10 virtual minutes without the fix.
