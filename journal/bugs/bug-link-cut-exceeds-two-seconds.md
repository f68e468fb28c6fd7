# A cut link in sync mode delayed requests by over 2 s

**Found by** [the fault matrix](../fault-matrix.md): `split-ownership.yaml --scale 0.1` on 8 cores missed its limit in four runs of ten, at step 13.

**First guess.** It was assumed, without a trace, that [late statuses prolonged the recovery](bug-late-status-delays-link-recovery.md), which is fixed.

**Test.** The unchanged scenario, on 8 cores of a shared machine. Every run passed. The previous release was not run beside them.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Longest wait in step 13, ms | 1,738 | 1,418 | 1,729 | 1,478 | 1,767 | 1,613 | 1,809 | 1,717 | 1,707 | 1,707 |
| Stolen CPU time, s of about 900 | 4.8 | 2.3 | 2.0 | 2.2 | 1.4 | 1.6 | 3.0 | 1.3 | 3.7 | 5.4 |

**What remains.** The margin is only 0.2 s. The full size, at which requests waited 2.9 s, is not covered by these runs.
The expected-failure script ran at scale 0.04, never showed the bug, and is deleted.

## It occurred again

Ten more runs, of `0ac5cbe` on 8 cores of a busy machine. **Two missed the limit**, each with two requests. All kept the invariants.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Longest wait in a fault, ms | 1,707 | 1,807 | 1,479 | 1,829 | 1,839 | **2,195** | 1,782 | 1,827 | **2,125** | 1,728 |
| Stolen CPU time, s of about 3,500 | 2 | 6 | 12 | 36 | 38 | 27 | 16 | 18 | 43 | 50 |

All four were from clients on the target. With seed 6 they were sent just after the cut of step 13, and the forced rollback came after 0.75 s, so the clients took another 1.4 s to use the source.

## Cause

In the histories, three of the four clients had later requests answered by the source while the slow one still waited. A run with a log of each attempt showed why.

1. The forced rollback comes 0.75 s after the cut, but a target node says that it is serving until 1.2 s.
2. A client that hears its new assignment in between moves to the source. Its requests in progress stay on the target, as in any move, and that session becomes idle.
3. A node that stopped serving told only its active sessions at once. The client found out by its next probe, a heartbeat interval plus a margin after the last message. Both grow with load.

## Fix

A node that stops serving also sends the notice at once to each idle session that has had a request within 5 s. Other idle sessions still wait for their timer. No timeout changed.

**Test.** `TestIdleSessionWithRecentRequestIsWokenWhenNodeStopsServing` fails without the fix.

**Cost.** One more message to each such session when its node stops serving.

**Runs with the fix**, on 8 cores of a busy machine. No read or write missed the limit. Seed 9 failed with [a stale watch in another step](bug-paused-leader-delays-watch.md).

| Seed | 1 | 2 | 3 | 4 | 6 | 9 |
|---|---|---|---|---|---|---|
| Longest write in step 13, ms | 1,387 | 1,373 | 1,686 | 1,351 | 1,411 | 1,396 |
| Longest wait in any fault, ms | 1,854 | 1,803 | 1,855 | 1,703 | 1,452 | **2,066** |
