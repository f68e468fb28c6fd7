# A cut link in sync mode delayed requests by over 2 s

**Found by** [the fault matrix](fault-matrix.md): `split-ownership.yaml --scale 0.1` on 8 cores missed its limit in four runs of ten, at step 13.

**Cause.** Not traced, because it no longer reproduces. The likeliest is that [late statuses prolonged the recovery](bug-late-status-delays-link-recovery.md), which is fixed.

**Test.** The unchanged scenario, on 8 cores of a shared machine. Every run passed. The previous release was not run beside them.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Longest wait in step 13, ms | 1,738 | 1,418 | 1,729 | 1,478 | 1,767 | 1,613 | 1,809 | 1,717 | 1,707 | 1,707 |
| Stolen CPU time, s of about 900 | 4.8 | 2.3 | 2.0 | 2.2 | 1.4 | 1.6 | 3.0 | 1.3 | 3.7 | 5.4 |

**What remains.** The margin is only 0.2 s. The full size, at which requests waited 2.9 s, is not covered by these runs.
The expected-failure script ran at scale 0.04, never showed the bug, and is deleted.
