# A review of the tests that were loosened before v0.3.0

A model reviewer listed 24 changes between `537afa7` and `b7bb8a53` that loosened or removed a test, a limit or a workload. Another model, which had written none of them, compared each with `3723a2d4`.
Runs are on three cores of a busy machine.

| | Commit and change | Verdict |
|---|---|---|
| 1 | `ba743a35`: `stock-etcd.yaml` got a lighter skew after a collapse. | Restored earlier, as `stock-etcd-skewed.yaml`. It [passes on four machines, and not on 8 cores](etcd-at-full-size.md#the-skewed-load-and-the-kills), which is known issue E3. |
| 2 | `c5b08ca1`: `stock-etcd-kills.yaml` lost its limit on writes. | Restored earlier, with a limit on failed writes. |
| 3 | `07430d84`: CI ran no script of a known issue. | **Restored.** CI runs two of the three scripts, and a Go test of each. |
| 4 | `4b51cd60`: CI ran no case of `test/degradedlink`, and later two. | **Restored** for [19 cases](degraded-links-in-ci.md). |
| 5 | `73490e02`: twelve tests of older rules were deleted. | The fence of a first instance had returned, but not the two cases in which it must spare a cluster. **Restored** as `TestClusterThatNoSeedHasReachedIsNotFencedInItsNextUse`, which fails if the fence ignores the keyspace. The other eleven tested deleted rules. |
| 6 | The etcd matrix and two scenarios had no latency limit. | **Tightened** to 2 s, with a limit on failed writes. In a fault window the matrix and `stock-etcd-faults.yaml` allow the fault's duration more: with 2 s that scenario failed at 3.4 s, which is E7. Both scenarios and four of the other 23 cases ran, and passed. **Unchanged:** a dead lease may last 60 to 90 s, because each handover restarts every TTL. |
| 7 | `a9938580`: `wide.yaml` moves 14,000 clients a second. | **Unchanged.** At the default of 4,000 its rollback cannot end within the step's 30 s, and the faster pace is the heavier load. The default has not run at that size. |
| 8 | `de919b7e`: the npm test got a constant backoff. | The default client cannot pass. It is **an expected failure**, `TestKnownIssueStoppedHostsFailADefaultNpmClient` (W12). |
| 9 | `82c72c54`, `be7e1fed`: the minimum TTL rose to 5 s, and the checker restarts a dead lease's delay at a revision bump. | **Unchanged.** The servers raise a shorter TTL, so no scenario can have one. The two tests at 2 s are expected failures with a row in the README. The checker still counts what was overdue before a bump. |
| 10 | `d4615394`: the etcd simulation excuses a lease that a client's own late grant revives. | **Unchanged.** `TestDelayedGrantRevivesLeaseOnPlainEtcd` shows the same without this product (E8), and the README now names it. |
| 11 | `b5b72c46`, `d781ca58`: an override replaced an automatic recovery. | That recovery [was unsafe](observed-watermark.md). The demand for it is **an expected failure**, `TestKnownIssueRollbackToAnEmptiedSourceNeedsAnOverride` (W1). The scenario still has no locks, because the bench cannot judge leases across an override; the audit does. |
| 12 | `3f71341c`: an expected failure was inverted. | **Restored** as `TestRevokeByIDSparesTheSameClientsLaterLease`, with a row in the README. It keeps the later assertion too. |
| 13 | `189f5c2f`: the Kubernetes test stops a member only between periodic writes. | **Unchanged.** [30 stops of a stock member without any gateway](flaky-tests.md) failed 45 calls, so the original check tested etcd. `TestEtcdGatewayStopFailsNoCall` stops gateways at any time. |
| 14 | `89177783`: the bench stops a retired source with SIGTERM under stock clients. | **Replaced** by `retired-source-killed.yaml`, which kills it. At scale 0.1 it passed, with 38 failed writes and a longest wait of 1.3 s. It has not run at scale 1 (W18), and CI omits it. |
| 15 | `2b04108c`: the time of a write at the scan limit became a count. | **Restored** as `BenchmarkWriteAtTheScanLimit`, which has the original data and fails above 2 s. It took 1.7 s. CI runs no benchmark. |
| 16 | `091525dc`: the suites of real processes share the cores in thirds. | **Unchanged.** They take 31 minutes one after another. Each has its own cores, but they share the disk, whose stalls the tests subtract. |
| 17 | `34f8f022`: the simulated retire got 200 s. | **Restored** to 70 s. The longest of 720 retires took under 9 s. |
| 18 | `00e452aa`: the gzip test sent one call at a time. | **Restored** as `TestConcurrentGzipRequestsHoldAtMostThePool`. It accepts the client's eviction, and also counts the held calls. |
| 19 | `d318192a`: the rates of a credit test changed. | **Restored.** Both pairs run and pass. |
| 20 | `28d556fd`: most tests of the gateway have a long idle timeout. | **Replaced** by `TestDefaultIdleTimeoutEndsNoSessionOfAHealthyNode`, which fails if pongs are ignored. It repeats an attempt only after a stall of the machine. |
| 21 | About 65 tests of the drain and the retire gate were deleted. | **Unchanged:** so was their code. `forwarding_test.go` in `internal/gateway` covers what replaced it. They were not compared one by one. |
| 22 | `a920733d` and others: the Raft model, and four deleted tests. | Restored earlier, by `648c8392` and `c2a545d5`. The model's exception needs two members, and a term that no disk stores. |
| 23 | `c50ea5d3` and others: sparser faults, and three weaker tests. | Restored earlier, by `9e736357` and `7dc62c86`. |
| 24 | `c202bbad`, `952118b6`: a second symptom for mutations, and an expected failure. | Restored earlier by `5b387df6`, and fixed by `12402bd7`. |

## Three expected failures that had been changed after a failure

| Test | Review | Runs in which the issue showed |
|---|---|---|
| `TestKnownIssueGoReverseProxyHidesTheEndOfAStream` | As strict: a fix must now hold in 20 attempts. It had no control, so it now first requires the stream's end without the proxy. | 10 of 10 |
| `TestFullDisksWithoutAReservePreventNoElection` | As strict. It stops an arbitrary node only if none has led for the whole election timeout, which is the issue itself. | 12 of 12 |
| `TestNodeWhoseLogHasFilledItsDiskCatchesUp` | As strict: a fix must hold in 12 attempts. The node caught up in 3 of 15, so at that rate the test fails once in 200 million runs. | 12 of 12 |

## Skips

- The parent of a power-loss test skipped whenever its child had, and passed if the child ran nothing. It now fails in CI for the first, and always for the second.
- The upgrades skipped in a shallow clone, which `go test` reports as `ok`. They now skip only if the commit is missing, and fail in CI. In a shallow clone `.ci/run` omits them, and prints a warning.
- Every test with a build tag matches a command of `.ci/run`, except those that its comments name, the rest of `test/degradedlink`, and the benchmarks.

## The scripts

The three scripts in `test/knownissues/scripts` had never run there. Each showed its issue without a repair, before and after the deletion of 3,000 unused lines of helpers, and none did with `CONTROL=1`.
