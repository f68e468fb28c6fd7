# Flaky tests

## Problem

CI failed twice in a row on tests that passed elsewhere. It ran 32 packages at once, each with 32 threads, on a host that sometimes
pauses or has a slow fsync.

## Method

The test binaries ran in loops on 8-core virtual machines, up to 12 at a time, with `GOMAXPROCS` from 2 to 32. Some machines paused every
process for about 0.5 s each 10 to 14 s, and some shared 1,500 disk operations a second. Load averages reached 350.

| Round | Runs of a package | Failed | Load |
|---|---|---|---|
| 1, after the product fix below | 978 | 22 | 7 to 12 packages a machine |
| 2 | 2,151 | 12 | 4 to 10; 893 of the runs were of property and mutation tests |
| 3 | 940 | 1 | 3 to 9, weighted to the packages that had failed |
| 4 | 278 | 1 | 3 to 5, mostly packages that start processes |

Each round had the fixes of the previous one and a lighter load, so the rates are not comparable. In round 3, `consensus`, `store`, `client`,
`wire` and `gateway` each passed 74 to 91 runs of 74 to 91, about half under the race detector. `bench` passed 46 of 46 in round 4. The fix for
round 4's failure has had only 6 runs, without pauses.

## The product fault

`TestLaggingFollowerFetchesOneCheckpointUnderLoad` saw two restores. The first guess was that the leader trimmed its log past the checkpoint, but the
transfer's pin prevents that. The leader repeats its offer every 300 ms and named its *newest* checkpoint. An offer that arrived between a follower's
fetch and the leader's receipt of the acknowledgement was ahead of the follower, which fetched again. With the follower's save held for 900 ms, it fetched
4 checkpoints in each of 5 runs.

Ignoring offers until the acknowledgement is sent would miss those in flight. An offer now names the entry before the leader's first, the oldest state
that its log continues. The pin keeps that at or below the fetched checkpoint. The test then passed 142 runs of 142.

## The lost Close frame

`TestViolationClosesOnlyItsConnection` lost the Close frame once, at a load average near 300. A server closed 250 ms after it *queued* the frame.
With each write delayed by 400 ms, the client got EOF instead of its error on all three transports. The server also stopped reading, so a
client that was still writing got a reset.

| Option | Verdict |
|---|---|
| A longer fixed delay | Not built: every refused client would hold a descriptor that long. |
| Start the delay when the write returns | Not built: grpc-go's `SendMsg` returns before it writes, and the kernel may still hold the frame. |
| Discard input until the client closes, for at most 5 s | Kept. Our client closes when it reads the frame, so a descriptor is held for one round trip. |
| Also half-close the socket | Not built: it would have to pass through TLS, the poller and the fault injection, and only helps peers that ignore the frame. |

A peer that never closes now holds its descriptor for 5 s, and a stall of over 5 s can still lose the frame. The test's raw client is such a peer, so its cases
now all run at once; its frames and assertions are unchanged. It passed 288 runs of 288 under the race detector, with 12 processes on two cores.

The new test of a client that is still writing failed 1 of 96 such runs: it had not written its 16 MiB within the 5 s. It now writes 1 MiB through a small send buffer,
which fails 10 of 10 runs on the old server and passed 192 of 192 on the new one.

## Faults of the tests

| Test | Cause | Change |
|---|---|---|
| `consensus` StallOfEveryDisk… | All stalls ended at once. If a follower's write finished first, the leader resigned, as designed. | The leader's stall ends first. The term is checked during and after. |
| `consensus`, every load | A write counted only if applied within 200 ms, so slow fsyncs stopped all progress. | Late writes count, and are verified. |
| `consensus` ProposalWaitsForLeader, FollowerProposals… | Proposals may be lost at an election, a broken connection or after 2 s. | A cluster that logs one of these is replaced, at most twice. |
| `consensus` LargeCommand | Under the race detector, copies of 24 MiB stalled the process for seconds. Accepting late writes was not enough. | 4 MiB there; 24 MiB otherwise. |
| `consensus` MinorityCommitsNothing… | It waited for the loss of a connection that had not been made yet. | It waits for the connections first. |
| `store`, most tests | About 20 sites in one process starved each other: 6 of 6 race runs with 32 threads failed. | 4 sites at a time. |
| `client` MoveAttachesOnce…, FencedWrite… | After a slow first dial a client starts on the target, which the tests then made lag. Inferred from the code. | They wait for the source. A pause of `SilenceTimeout` permits one more attach. |
| `client`, by reading | A wait of up to 16 s had a timeout of 20 s. Another test could take a killed node's port. | 60 s; the port stays reserved. |
| `wire` HeldForwards… and others | The endpoint client's own timeouts of 1 s and 2 s fired. | Only those two errors are retried, at most twice. |
| `gateway` Drain… | The source was primary again after a promote, which only an automatic rollback explains. | The steps were repeated after one, which hid [a product fault](shared-disk-stall.md). |
| `gcpace` UseHugePages… | The test's own `make` cleared 1,200 MiB if it began on used addresses. | It allocates without clearing. |
| `bench` MigrationAndItsControlRun | A pause hit the only timeline sample before the promote. | Three samples. |
| `matrix` LeaseAndLockAreRefused… | Most likely a cancelled grant that committed after the revocation. | The last attempts finish. |

CI also runs 4 packages at a time, and 8 tests of each under the race detector.

`testing/synctest` would make the `wire` and `client` tests independent of the machine. It was not tried, because `mux` pools channels across
connections, and a channel cannot leave its bubble.

## Not fixed

- On 2 cores `TestEveryFieldEndToEnd` exceeds its 60 s for a move. The start of the targets raises the 99th percentile of writes from 26 ms to about 500 ms, 10 s before the move, which then waits for the baseline of a minute to follow.
  A node cannot tell that from the saturated site for which the pause exists. A minimum of one client a second would finish this move, but was not built: `TestMovePausesOnASaturatedSiteAndARollbackDoesNot` allows 10 of 10,000 clients in a minute,
  and a minimum only for small groups would remove the protection where each client is heaviest.
- Two limits of the fault matrix depend on the machine. They are unchanged.

| Matrix on 8 cores | Longest request in any case | Lease expiry delay in `split-ownership` (limit 6,000 ms) | Result |
|---|---|---|---|
| 2 cases at a time | 1,117 ms | not kept | passed |
| 3 and the audit, with pauses | 1,722 ms | not kept | passed |
| 3 and the audit, with the slow disk | 2,182 ms | 6,358 ms, and 5,418 ms in a second run | failed on that limit |
| 4 cases at a time | 4,501 ms | 3,793 ms | failed: one election in `herd-unpaced`, which allows none |

CI gives a case 5 cores. The test's limit of 4,000 ms for a request during a fault was never reached. The audit passed 16 runs of 16.

## The backlog test

`TestBacklogWaitsUnsentAndAdmitsRenewals` failed in about 5% of runs under the race detector: the first put became overdue and closed the write window before all 4,096 had started. The test now widens that window first.
An independent check found it as strict as before. Neither version detects a limit of 4,097.

## Killing a mock node

`TestNewClientNeverUsesAnOutdatedSource` failed once in CI, and 29 times in 10 s of 16 concurrent repetitions. The source got no request: `clienttest.Node.Kill` only cancelled
a context, so the killed target could still acknowledge the next write. `Kill` now waits until the node has stopped serving, and the test passed 192 runs of 192, 32 at a time.
A request handler that kills its own node must do so in another goroutine, or it deadlocks.

## The mutation "jump at a takeover"

The simulation stops after a few failing seeds, and which ones it reported depended on scheduling. Without the jump, most report a revision below one that a client saw
after an earlier jump, and few report discarded state, so the mutation test failed although the mutation was caught. Accepting both reports left the cause, and was reverted.
The simulation now reports the five lowest failing seeds, and `TestTakeoverReusesNoUnmirroredRevision` gives the report of a reused revision.

The mutation "comparison before a seed" removes two comparisons, because the simulation passes without either one. `TestLossIsExactlyWhatThePrimaryLacks` fails
without that of lineages, and `TestSeedErasesUncertainRevisionsOnlyAfterAMatchingDigest` without that of contents.

## Three failures in `test/compatibility`

**kube-apiserver logged "compact failed: connection reset by peer"** for an address that leads in turn to a member, a gateway and a member. The first guess was a gateway that closes with unread input.
A client that wrote and compacted in a loop refuted it:

| Stops | Calls | Failed |
|---|---|---|
| 60 of a gateway | 31,316 | 0 |
| 30 of a stock member, without any gateway | 34,241 | 45: dropped proposals, and EOF after a GOAWAY |
| the same, with a watch on the member's other listener | 8,508 | 23, of which 15 with the logged text |

The logged error had no "received prior goaway". etcd stops its listeners one after another, and waits 7 s for each one's streams, so the test's kill after 200 ms met a listener that had sent no GOAWAY.
The test held back its own calls for that time, but not the server's compactions and lease renewals. It now stops a member only when neither is due for 2.5 s. Gateways still stop at any time,
and `TestEtcdGatewayStopFailsNoCall` stops them under continuous compactions.

**npm did not repeat a write after its deadline.** The test let replies pass again once another client saw the write, which can be before the reply reaches the proxy. With the proxy delayed by 150 ms it fails as in CI.
Dropping replies for good fails too, on etcd as well: the repetition needs a new connection. The proxy now drops them only on the connections that are open.

**Patroni demoted its PostgreSQL when the source stopped**, in one of two runs of four tests at a time on three busy cores. This was the product. A stopping server ends each keepalive stream with an error after its last answer.
Over HTTP that made a body of two JSON values, which Patroni takes for a failed renewal. An HTTP keepalive has all its input, so it now ends as a unary call does. `TestStopAppendsNoErrorToAnHTTPKeepalive` failed before.

Those two runs had two more failures, whose limits are unchanged. `TestSourceOnlyNpmThroughMigration` twice finished four of five rounds in its minute, because each round starts Node.js, which took up to 19 s.
One call of kube-apiserver took 3 s, with 0.9 s of stalls, while a gateway was removed. That time includes the test's hold on its calls, which no longer covers the search for the leader.

## A call of 2.4 s through kube-apiserver

`TestKubernetesThroughEtcdMigration` failed in CI just after its first gateway had started. The test's hold on its calls was not the cause, because the timer starts after it.
Its controllers had finished about one round a second, against about 20 in a run alone. The package ran 11 tests at once on 11 cores, and a site of v1 and v2 takes over a core even when idle:
86 nodes took 9 cores, with no single cause in the profile. About 200 threads were runnable. The stall meter subtracts only the delays of one goroutine that exceed 50 ms, and a call passes through many.

| On 10 cores, one run each | Longest call (limit 2,000 ms) | Paused leader's longest call (same limit) | The package |
|---|---|---|---|
| 10 tests at a time | 1,381 ms | 1,589 ms | about 165 s |
| That test alone | 320 ms | | |
| 4 at a time, with the gateway's fix | 277 ms | 1,231 ms | about 125 s |

CI now runs 4 at a time. A starting gateway also [held calls](bugs/bug-etcd-gateway-accepts-before-it-serves.md) for at least 300 ms.

## The imitated bulk write

`TestBulkWriteCountsAsProgressOnBothClusters` stopped each source node's applier at whichever entry it had reached. A node that stopped one entry before the other two was lagging a second later, and rightly stopped serving.
A real bulk write holds every node at the same entry, and the test now does too. With 24 processes on 10 cores under the race detector, failures fell from 26 of 144 runs to none; 36 of the former runs delayed the stops by up to 60 ms.
It still fails if `Health.Check` ignores `BulkAge`.

## The duration of CI

A run took 22 to 23 minutes on 32 cores. Running more packages at once is what made tests fail above, so no timing-sensitive test got fewer cores.

| Change | Gain |
|---|---|
| The linters, the tools and all test binaries build at once, before any test. `-p 4` and `-p 1` had limited the compilers too. | not measured |
| A mutation's run ends at its first report, and the slowest sequences start last. | Three sampled mutations took 15 s of CPU instead of 75 s, partly through a warmer build cache. |
| The mutations, which took 230 s alone, follow the audit on its third of the cores. | That third was idle for 160 s. |

The suites then grew to about 1,650 s. The gains below are computed from the packages' durations in earlier runs.

| Change | Gain |
|---|---|
| The mutations and the CPU-bound simulations run beside the build, on all cores. | The tests with real timeouts no longer share the CPU with them. |
| `flow/route` and `store/checkpoint` under the race detector, which took 287 s and 154 s on few cores, start first. | About 150 s of the race stage. |
| The thirds are balanced, and the simulation of the etcd mirror no longer runs again with the tag `external`. | About 880 s became 650 s. |
| Running the mutations at idle priority throughout | Not built. It would save 2 minutes, but nodes read the machine's CPU use, and would see it saturated. |

## The mutation "release of a write"

The mutation makes a gateway acknowledge a write before the standby has it. Only random seeds reported that as a lost write. After a change to the orchestrator's steps, the first ten failing seeds all reported other violations,
so the mutation test failed although the mutation was caught. The accepted reports are unchanged. `TestReplyToAWriteWaitsForTheStandby` now pauses the bridges under one put, and gives that report in every run.

## A revoked v2 target of etcd

`TestLimitsHoldInFrontOfStockEtcd` revoked the target's key at the gateway in sync mode, and waited for a put to fail. It timed out in a CI run, and in 3 of 12 concurrent repetitions.
Their logs show that the gateway did stop using the target. A forced rollback followed about 1 s later, so a put that had not been in flight succeeded on the source, as it should.
The test now retires first, so that no other cluster can answer, and requires a put to succeed before the revocation. Its assertion and its timeout are unchanged.
