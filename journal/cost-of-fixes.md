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
