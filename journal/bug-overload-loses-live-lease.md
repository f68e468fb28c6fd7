# An overload loses a live lease and starves reads (open)

**Found by** [the flow control scenarios](flow-control-results.md). These runs had 8 cores of a shared machine, and most ran beside builds and tests of a lower priority.

| Scenario | Seed | Lost leases | Longest read outside fault windows | Stolen CPU time |
|---|---|---|---|---|
| `flow-saturated-network`, scale 0.04 | 1, 2, 3 | 1, 0, 0 | no limit | 5.2, 2.6, 1.9 s |
| `flow-half-cpu`, scale 0.16 | 20270108, 1 | 0, 0 | 11.5, 14.0 s | 66.5, 7.3 s |

**Cause.** The lost lease had a TTL of 10 s, and ended 12.2 s after its last acknowledged renewal was sent. So the 25 s bound of [the deferral](lease-deferral.md) did not end it, and raising that would not help:
its group was not deferred at that tick. Why its next renewal did not arrive was not traced.

From reading, reads starve because a group's classes get equal turns, although reads are five times as many.

**No fix has been tried.** The candidates are to keep deferring a lease whose deadline passed during a deferral, which changes the replicated tick, and to start a group's oldest request first, which delays writes.

**Test.** `internal/knownissues/testdata/load/overload-starves-requests.sh` shows the waits. No short script shows the loss reliably.
