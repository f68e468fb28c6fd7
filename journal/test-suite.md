# One verdict for each test, and a short run

## Problem

Nine known issues were shown by 1,400 lines of Python and shell, with four launchers and two copies of a proxy. They needed root, got three
attempts each, and were outside CI. `-short` still waited for real timeouts. Nobody had run the README's test command without root.

## The scripts

| Script | Now | Runs in CI |
|---|---|---|
| `full-disks-prevent-election` | `knownissues` TestFullDisksPreventNoElection | yes |
| `own-log-fills-disk` | TestNodeWhoseLogHasFilledItsDiskCatchesUp | yes |
| `link-loss-strands-one-side` | TestLossOfTheSourceLinkLeavesBothSidesServed | yes |
| `forwarded-put-livelock` | TestLargePutThroughTheStandbyOnSlowLinksTakesAtMostTwoSeconds | yes |
| `session-opens-delay-requests` | TestOverloadOfSessionOpensDelaysNoRequestByTwoSeconds | no |
| `overload-starves-requests` | TestOverloadOfTheCPUKeepsTheLatencyLimits | no |
| `write-burst-collapses` | `degradedlink` TestBurstOfLargePutsIsSentOnce | no |
| `lagging-npm-client-repeats-write`, `silent-cut-stalls-npm-streams` | deleted | |

`compatibility` TestClientLimitsAreTheSameAsWithEtcd already asserts the effects of the last two, also on stock etcd. It drops the reply where the first script blocked the event loop.

The scripts gave each server a user id, so that a routing rule could select its packets. The tests give each bridge a plan of its own, whose
addresses are proxies with a shared token bucket. That needs no privilege. A user namespace suffices for the tmpfs mounts and for `degradedlink`.
The forwarded put is now judged by its wait, as the known issue is stated, and no longer by its bytes.

Two direct ports had both verdicts, which the three attempts had hidden. Their triggers were made stronger:

| Case | Trigger | Result | Limit |
|---|---|---|---|
| Burst | uplinks of 200 Mbit/s | under 1,000, 1,161 and 920 MB sent | 1,000 MB |
| | 100 Mbit/s | 681, 662 and 680 MB, and puts time out | 400 MB |
| Opens | 16,000 clients, nodes on one core | 1.2 s | 2 s |
| | 48,000 clients | never finished; the process may open 20,000 descriptors | |
| | 16,000, and 10 busy loops on that core | 2.0, 2.2 and 4.8 s | |
| | 25 busy loops, and a writer on each node | 8.5, 7.2, 3.2 and 18.7 s | |

The last test first requires that the busy loops alone delay no put by 2 s.

## The short run

| Change | Before | After | Measured on |
|---|---|---|---|
| Skip the in-process clusters of `consensus` | 196 s | under 3 s | 1 core before, 3 after |
| The same for `store` | 54 s | under 3 s | the same |
| A tenth of the etcd mirror's seeds | 122 CPU-s | 16 CPU-s | 2 and 3 cores |
| A garbage collection target of 1,000% in `orchestrator/core` | 41 CPU-s (with a profiler) | 23 CPU-s | side by side, once |

The target is now 500%, which `simulation` had used already. The short run takes about 240 CPU-s in all, of which 60 are the linker and vet.
What remains in `client`, `wire` and `etcdapi` is many waits of 2 to 6 s, which overlap only as far as `-parallel` allows.

## Without root

On two cores and with an empty build cache, `go test ./...` took 21 minutes, and its longest package 4. One test failed for lack of root:
this kernel refuses a user's filter on a TCP socket. The test of a wrong MTU ignored that error, and waited for a fault that it had not injected. It now
skips there, and fails in CI.

With `-p 4` on those two cores, TestEveryFieldEndToEnd failed: the mean write took 200 to 600 ms, so the orchestrator slowed a move to nothing, as it should,
and the step timed out. The README therefore leaves `-p` at its default. The demo took 50 s on two cores.

**That was not the whole cause.** The test passed on two cores at `ec7020b2`, but with the product code of `648ddace` it failed five times of five: once in the whole suite, and four times alone, on four pairs of cores.
In the four failures that were read, the move timed out after 60 s; the three of those that ran alone kept the invariants. It passes on 32 cores. Whether the commits in between or a slower host made the difference is not known.
In the whole suite, 70 other packages had passed when it was stopped after 26 minutes, in `test/backup` and `test/compatibility`. No run on two cores has been both complete and green.

## Mutations

The default run checked only that each pattern matched, so a rename could break a replacement unseen. Building each mutation takes seconds. `go/types` with
the compiler's export data checks all of them in 2.5 s.
