# All reproduction scripts on the last build

Model testers had left 232 scripts, each of which shows one bug on real processes. They are not in the repository. All ran on `3723a2d4`, twelve at a time on 32 cores, and on `f6ca08a0`, eight at a time on 23.
Eighteen of their files are adapted to steps that fixes now require or refuse, and other models reviewed those changes.

| Build | Held | Showed a bug | Setup failed |
|---|---|---|---|
| `3723a2d4` | 220 | 9 | 3 |
| `f6ca08a0` | 224 | 7 | 1 |

**Running all of them found three regressions** that the tests and the testers of those fixes had missed: [a cancelled Lock call's key](bugs/bug-deleted-waiter-takes-lock.md), a `status` without `BLOCKED` on full disks, and the eviction below.

| Not held on `f6ca08a0` | Verdict |
|---|---|
| `detached-target-loses-writes`, `link-loss-expires-leases`, `paused-gateway-expires-leases`, `deferral-ends-before-late-renewal`, `k5-stock-watch-resumes-early` | Known issues of the README. |
| `http-watches-exceed-memory-budget` (setup) | [A regression](bugs/bug-json-watch-spans-chunks.md), fixed in `50ea59e3`. It then held twice. |
| `settings-flood-breaks-npm-client` | An npm client without spare CPU has writes in flight when the gateway's 11 s end, and repeats them (O16). It held on three idle cores at `3723a2d4`. On two cores it repeated 2,367 puts, and v0.3.0 2,174. |
| `full-target-blocks-rollback` | One put failed just after the rollback, and the script kept no error. **Not traced.** It held in 30 more runs on this code, and in 31 on `3723a2d4`. |

`paused-standby-revokes-live-leases` now stops after an attempt that has cost a seed, so its pass is weak evidence. `false-takeover-loses-writes` passes `--replace-plan`, because `init` registers the plan.
