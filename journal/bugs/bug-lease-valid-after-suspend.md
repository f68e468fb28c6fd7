# A lease stayed valid across a suspend of its holder's machine

**Found by** a model tester of the client library, from reading.

**Symptom.** After a suspend that outlasts the TTL, `Lease.Err` and `Lock.Err` were nil although the store had expired the lease. It
was shown with constructed clock readings, not on a suspended machine.

**Cause.** The deadline was compared by Go's monotonic clock, which stops during a suspend.

**Fix.** The age of the last confirmed renewal is the larger of its monotonic and wall clock ages, as it already was for the send
clock. `CLOCK_BOOTTIME` was rejected: it exists only on Linux, and can miss the pause of a virtual machine.

**Cost.** A forward step of the wall clock by most of a TTL lapses a lease until its next renewal, which loses its locks.

**Test.** `TestLeaseLapsesDuringASuspend` in `client`.

**Superseded** by [the boot clock](../lease-validity-clock.md).
