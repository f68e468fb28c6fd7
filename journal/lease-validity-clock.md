# Lease validity follows the boot clock, and `kv lock` kills at its end

**Problem.** A lease's age was the larger of its monotonic and wall clock ages, so that a suspend counted. A forward step of the wall clock therefore ended every live lock
(`TestWallClockStepEndsNoLease`, with constructed readings).

| Option | Suspend | Wall clock step | Note |
|---|---|---|---|
| Monotonic clock | missed | ignored | the first bug |
| Larger of both | counted | ends locks | the second |
| `CLOCK_BOOTTIME` alone | counted | ignored | the deadline, timers and the simulations' fake clock are Go's |
| **Go's clock, plus the growth of `CLOCK_BOOTTIME` minus `CLOCK_MONOTONIC`** | counted | ignored | two system calls for each check |

The three clocks are read in an order in which a pause between the reads can only shorten a validity.
The send clock of a renewal still takes the larger age: too large a value only backdates less.

**Cost.** If a hypervisor stops a guest's clocks and later steps only its wall clock, the pause is no longer counted. Inside the guest that is the same as a wrong step.
Fencing tokens cover it. No machine was suspended for these tests.

**`kv lock`.** It sent SIGTERM when the lease lapsed and SIGKILL 2 s later, but the store can expire the lease 5% of the TTL after the lapse. In
`TestLockCommandIsKilledBeforeItsLeaseCanExpire` the next holder found the first command still running. SIGKILL now comes at the lapse, so SIGTERM must come before it:

| Time between the signals | A renewal may take, with a TTL of 5 s | of 10 s |
|---|---|---|
| none | 3.1 s | 6.2 s |
| 2 s | 1.1 s, less than a failover | 4.2 s |
| **2 s or a fifth of the TTL** | 2.1 s | 4.2 s |

The supervisor polls the boot clock every 20 ms, because a Go timer would sleep through a suspend. A key that another client deletes gives no notice, so that overlap remains.
