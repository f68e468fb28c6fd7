# Weakened tests, and tests that could not fail

**Found by** a model reviewer, who read every commit that changed a test after a failure.

**Cause.** Most of these tests had failed on a starved machine, and got a higher limit or a retry. That also accepts a slow product.

**Fix.** `testsupport.StallMeter` records when a goroutine or an `fsync` of the test process is over 50 ms late. A test now subtracts that
time, or repeats an attempt only after such a stall. On a machine that stalls throughout, these tests therefore assert little. The meter does not see a child process that alone is short of CPU.

| Test | It accepted | It now requires |
|---|---|---|
| Kubernetes | 60 s for kube-apiserver's checks of etcd, and any wait | the default of 2 s for the checks, and 2 s for each request |
| Differential | a large delete that failed on both servers | its success |
| Gateway | a detach, and a rollback after the last wait | no automatic recovery until the test ends; a detach only after 350 ms of stalls |
| The checker's `lost_lease` | a first keepalive of 5 s near any two faults | two simultaneous faults |
| `consensus` and `wire` | two failed attempts of three | a stall in each failed attempt |
| Simulation, override | a second end of all promises at every override | that the former primary released a revision after the decision |
| Simulation, `run` | a second `move all` after a restore | that `run` moves every group; see below |
| Audit, waits | any wait | 2 s for a library request that meets at most one covered fault |
| Audit, lossy restores | overlapping holds with lost tokens, and 60 s for a lost lock to end | one holder within the lost history, and 2 s from the reconnection |
| Audit, lock keys | any value, once the library's keys had a random one | an empty value for a stock lock, and for the library's a hexadecimal one that no other key has |
| Restore of a sole primary | any low resume point of a stock watch | one at or above its last event |
| Scenarios and the matrix | a dead lease for 32 s | 3 s without faults, and 6 s with a fault or paused holders; 32 s only in overload |
| `flow-large-move` | twice the CPU, after a collapse | the same, and `flow-large-move-starved` has the original limit |
| Power loss, saturated network | a skip | a failure, if `CUTOVER_TEST_REQUIRE_SUPPORT` is set |

## A step was done although a restore had undone its move

The simulation's second `move all` hid a product bug. Both clusters were restored from before a group's move while the orchestrator continued
a `run` or `move all`. The step ended as done, said that the group was on the target, and promoted with its clients on the source.

An operation trusted its finished tasks. It now compares each finished move with the primary's route, waits as for a failing gate, and ends as
interrupted. A wait is needed because a new leader's status can be behind. The cost is a lookup for each moved group in each tick.
`TestStepIsNotDoneAfterARestoreUndidOneOfItsMoves` and the audit's case `clusters forget the moves of a run` fail without it.

That case also showed a false violation of the audit. A write in flight during a backup has an [uncertain revision](../uncertain-revisions.md) after the restore, so a watch from
just after it is compacted. The audit allowed that only for revisions that no client had seen before the *jump*, but the lost history had shown them. For those writes alone it now
compares with the time of the backup.

## Unchanged

- `discardIfQuarantined` has two callers. One already requires a quarantine of exactly the unmirrored revisions, and the other permits no loss at all.
- The fault matrix in CI allows a request 4 s. `cutover matrix` enforces the 2 s.
- The audit's restart cases record no faults, so their waits are only printed.

## Runs

All ran on 4 cores of a machine with load averages of 100 to 500.

| Test | Runs | Result |
|---|---|---|
| Kubernetes, differential | 4 each | passed |
| Gateway package; restore of a sole primary | 3; 5 | passed |
| The two `consensus` tests; `wire` package, both with the race detector | 150 each; 5 | passed without a repeated attempt |
| CI's part of the matrix | 1 | passed; the longest expiry delay under a changed limit was 1.7 s of 6, and 0.7 s of 3 |
| Audit, seeds 1 and 2 | 6 each | One failed, and showed that [refused steps delayed a recovery](bug-refused-steps-delay-recovery.md). That outage followed overlapping faults, which P5 does not cover, so a fault now counts until writes resume. |
| Audit, default lossy cases | 3 each | passed |

The new expiry limits have not been run at full size, nor at all in the scenarios outside CI. `flow-large-move-starved` has no valid run: at scale 0.2
those cores could not carry its load even before the CPU limit. [A later run](bug-overload-starves-reads.md) on 10 cores kept the invariants and missed the limits.

## Two more, restored later

| Test | It had lost | It now requires |
|---|---|---|
| `grpcserver` TestServerRunsUpToItsSlots… | the check of an equal share, and most of the range of backlogs | For up to 50 backlogs of up to 20,000, each lane completes 90% of its backlog or of an equal share in a round. It fails without the rotation of lanes. |
| `simulation` TestSeedNumberDoesNotReturn… | the seeds in which a bridge keeps a status of the erased target | Those too. The bridge rightly fences the source, so the test runs the override that the status names. It fails without its fix. |

The former test of credits counted calls in progress, and expected 75% of a share, or all of a smaller backlog. That count does not carry over: a full server parks each new call until the next slot is free,
so a lane with 6 calls ran 5 at the end of a round.
