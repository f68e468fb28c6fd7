# What the fixes of v0.2.0 cost together

`zorvanne-short.yaml --tls` ran alternately with `f45320d` and `66412d4`, on an otherwise idle 32-core AMD EPYC VM. These are all the runs, in order.
Each kept every invariant, failed no request and lost no lease.

| Build | Longest write, ms | Write p99 of the worst group, ms | Write p99 in sync mode, ms | Seed, s | Stolen CPU | Limits |
|---|---|---|---|---|---|---|
| `f45320d` | 326 | 50.2 | 19.6 | 52.6 | 2.6% | **failed** |
| `66412d4` | 56 | 18.0 | 18.5 | 28.6 | 0.3% | passed |
| `f45320d` | 43 | 15.5 | 14.2 | 22.9 | 0.3% | passed |
| `66412d4` | 265 | 23.0 | 16.6 | 46.3 | 0.1% | **failed** |
| `f45320d` | 41 | 14.2 | 14.5 | 23.1 | 0.1% | passed |
| `66412d4` | 112 | 23.7 | 18.9 | 52.0 | 0.1% | **failed** |

The load generators, which run the library, took about 5% more CPU, and the median p99 in sync mode rose by 4 ms.

Every write over 100 ms fell in a seed that took twice its usual time, while reads stayed below 100 ms. That suggests the shared disk, and one run of `f45320d` shows it too.
It was not traced, and three runs cannot show whether the fixes make it more likely. The fastest seed of `66412d4` was still a quarter slower than that of `f45320d`.

## The fault matrix

[The run of `66412d4`](feature-measurements.md#one-faulty-process) missed a time limit in these cases: `all-processes-killed`, `fault-points`, `herd-unpaced`, `matrix-001`, `matrix-003`, `matrix-009`, `matrix-012`, `matrix-013`, `matrix-016`, `matrix-019`, `matrix-022`, `matrix-024`, `matrix-027`, `matrix-028`, `matrix-029`, `matrix-030`, `matrix-031`, `matrix-032`, `matrix-033`, `matrix-034`, `matrix-042`, `matrix-043`, `matrix-044`, `matrix-045`, `matrix-046`, `matrix-047`, `matrix-048`, `matrix-050`, `matrix-054`, `matrix-072`, `matrix-086`, `matrix-096`, `matrix-103`, `matrix-113`, `mirror-lag`, `retention-limit`, `split-ownership`.
An earlier start was stopped after five cases, two of them failed, because another test suite still used its cores.

Two of the failed cases then ran with [too little CPU, on three builds](bugs/bug-cpu-shortage-prolongs-waits.md).
