# Which cases of `test/degradedlink` CI runs

CI ran two cases, because some had [missed their 2 s](raft-progress-record.md#results), and one failure refuses a whole submission. The package then ran three times, and the first three rows four times more.
Three clusters shared three cores, and the disk with other work. The first run was at `3723a2d4`.

| Cases | Passed | Longest wait, s | In CI |
|---|---|---|---|
| 5% and 20% loss, 8 cases | 56 of 56 | 0.86 | yes |
| Wrong MTU, 4 cases | 28 of 28 | 1.43 | yes |
| 1 Mbit/s, 4 cases | 28 of 28 | 1.36 | yes |
| A cut-off node returns, 2 cases | 6 of 6 | 0.88 | yes |
| A queue of 800 ms, 4 cases | 11 of 12 | **3.37**, and three above 1.68 | no |
| Lack of CPU | 3 of 3 without busy loops, **1 of 3** with them | over 10 | no |
| Saturated links | 3 of 3 | 5.4 | no: it loads the cores for 20 s more |
| A burst of large puts | failed as expected, 3 of 3 | | no: 45 s more |

The first 16 cases run eight at a time on 32 cores, which adds about 20 s. The cut-off nodes take a minute, so they run on four cores of their own beside the short run, which hardly uses the disk.
So do two scripts of known issues, and the new expected failure of a wrong MTU on every node. In 10 runs of that, a small put waited 3.9 s or more.

## The misses

- **A follower behind the queue (W11).** It stopped serving 1.0 s after the fault, and the library's clients waited 0.9 s. But it then served again twice within 2 s, each time after it had lost a peer's connection.
  A put of clientv3 waited 3.4 s; that it returned to the node then is a guess. No fix was tried.
- **Five nodes and ten busy loops on one core (W5).** The leader handed over once because its log write took 1.2 s while a compiler ran, and once because it was 270 ms late. The second run also lost 7 leases.
  That is the known handover of a slow leader. The test is unchanged, and fails in such runs.
