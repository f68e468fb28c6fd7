# A migration from unmodified etcd at full size

## Question

Does a migration from etcd survive 2,000,000 keys, 60,000 leases and 8,000 writes/s, if the operator takes five minutes from the snapshot to the target's start?
No write may fail or wait over 2 s, and no lease may be lost. The largest run so far had [one member on three cores](etcd-backlog.md).
And does the [skewed load that once collapsed](etcd-test-bed.md#what-went-wrong) pass where the cores suffice?

One machine cannot answer that. Each of six members grows to several gigabytes while the compaction waits for the standby, and on one disk the target's restore stalls the source's log.
So each member gets a virtual machine. Three more run the gateways, the bridges with the orchestrators, and the load.

## Answer

**No, not on these machines.** etcd alone did not carry that load. With longer TTLs it carried 6,400 writes/s, so the goal became 4,480.
Through gateways that rate made writes wait 13 s during the seed. At 1,680 writes/s, a quarter of what etcd alone carried, one migration into v2 passed.
Of two into 3.7, one finished with a write of 3.9 s, and one collapsed in a promote. One from 3.4 collapsed in its seed.
The runs found three causes in the product, which are fixed: [renewals](bugs/bug-renewals-collapse-etcd.md), [work on the leader](bugs/bug-seed-stalls-large-etcd-leader.md) and [a timeout](bugs/bug-inspection-of-large-etcd-times-out.md).
They and the matrix also found [faults of `bench`](bugs/bug-bench-misjudges-etcd.md). [Two later runs](#after-the-reduction-of-the-work-for-leases) did not pass either.

## Method

`cutover bench --plan` ran `stock-etcd-large.yaml` with TLS, from 3.5.21 to 3.7.4 unless a row differs. A script was the operator, and waited 300 s after the snapshot.
The source's members had 8 cores each, the target's 6, the three gateways together 8, the bridges and orchestrators 4 or 6, and the load 6 or 8. Five such sets of AMD EPYC virtual machines were used.
Their traffic passes through tunnels that use the same cores.

A rate below multiplies all of the scenario's operations; leases of crashed clients add about 70 writes/s. **Planned** TTLs are the scenario's: 40,000 leases of 10 s and 20,000 of 30 s, or 14,000 renewals/s.
**Longer** TTLs are 10,000 of 10 s and 50,000 of 60 s, or 5,500 renewals/s. A run that had collapsed was stopped, so the checker has not judged it. Stolen time is that of the three source machines, as means over the run.

## etcd alone

A build whose clients dial the three members ran 45 s of load, without gateways. These are the generator's figures.

| TTLs | Writes/s | Longest write | Stolen, % |
|---|---|---|---|
| planned | 8,000 | **46 s**, and leases expired | 2 to 6 |
| planned | 4,800 | **22 s** | 2 to 10 |
| planned | 3,600 | 1.3 s for 30 s, then **8.7 s**, and leases expired | 3 to 10 |
| planned | 2,400 | Leases expired before the load began. | 2 to 3 |
| longer | 3,600 | 0.94 s | 1 to 17 |
| longer | 4,800 | 0.61 s | 2 to 13 |
| longer | 6,400 | 0.72 s. No higher rate was tried. | 1 to 13 |

## Migrations

Each row has the changes of the rows above it. Those marked * had a restore delay of 30 or 60 s. None of them got that far without a collapse.

| Change before the run | TTLs, writes/s | Result | Stolen, % |
|---|---|---|---|
| | planned, 8,000 | Collapsed within 10 s, before any step. | 0 to 9 |
| * | planned, 3,360 | Collapsed when the inspection counted all keys on the leader. | 0 to 7 |
| * Renewals stay with the leader. | planned, 3,360 | Collapsed before any step. That change alone was not enough. | 0 to 6 |
| * The follower finds the pages. | planned, 1,680 | Collapsed while the leases were granted. | 6 to 12 |
| * One worker, no duplicates, fewer inspections. | planned, 2,400 | Collapsed while the leases were granted. A large batch had only 64 streams. | 0 to 4 |
| * | planned, 3,360 | 0.9 s until the snapshot of the leader, then collapsed. | 2 to 13 |
| * More streams for a large batch. | longer, 2,800 | The leader was 85% busy, and fell 62 s behind in the inspection. | 1 to 6 |
| * The snapshot comes from a follower. | longer, 3,360 | Fell 18 s behind, while 30 to 47% of the leader's time was stolen. | 3 to 27 |
| Idle streams close. | longer, 2,520 | Recovered from 15 s, with up to 48% stolen. Collapsed after the snapshot. | 2 to 18 |
| | longer, 1,680 | Under 0.5 s in the samples. Caught up with 600,000 revisions in 105 s. The watch of `bench` then blocked the verification. | 0 to 13 |
| Into v2 | longer, 1,680 | Collapsed after the snapshot: renewals read their anchors in sequence. | 7 to 15 |
| Chunks are concurrent. Into v2 | longer, 1,680 | 4.9 s, and later a collapse, each while over 40% of the leader's time was stolen. | 1 to 15 |
| | longer, 4,480 | 0.3 s before the seed, 2.4 s in the inspection, **13 s** while the leases got anchors. Stopped there. | 3 to 11 |
| The watch of `bench` skips. | longer, 2,800 | The seed took 933 s, with writes of **3.9 s**. **Collapsed in the promote**: 12,718 writes failed and 106,038 leases were lost, replacements included. The checker found no other broken invariant. | 3 to 5 |
| | longer, 1,680 | The seed took 1,033 s, with **3.1 s**. The promote and the rollback completed, with **2.1 s**. **Collapsed in the second promote**. 60,754 writes failed and 74,012 leases were lost, with no other broken invariant. | 4 to 13 |
| Into v2; the leader was first moved off the machine with the most stolen time. | longer, 1,680 | **Passed.** Longest write 456 ms, longest read 543 ms, no failed write, no lost lease. Seed 685 s, promotes 2.6 and 2.4 s, rollback 0.6 s, retire 2.9 s. | 4 to 33; 4 on the leader |
| From 3.4.23 | longer, 1,680 | 1.8 s, and then **collapsed** while the leases got anchors. Stolen time does not explain it. | 0 to 9; 1 on the leader |
| | longer, 1,680 | Finished, with no failed write or lost lease. Writes took under 1 s, except for **3.9 s** after the promote, when both clusters compacted 600,000 revisions. Seed 565 s, promotes 5.4 and 5.5 s, rollback 1.6 s, retire 16 s. | 1 to 12 |

In the last five runs the orchestrators were restarted in turn during the seed, to get the longer timeout of the inspection. The first two of those seeds include interrupted attempts.

## What stands in the way

- **Gateways send everything to the leader.** At 1,750 writes/s it sent 7,300 watch responses, 3,700 renewals and 2,400 other answers a second, on 2.7 cores, with a flat profile. Direct clients spread over three members.
  Sending writes to followers was not built: the inspection, the counts and the backlogs stall followers for seconds on purpose, which would fail those writes.
- **An etcd standby's leader has several jobs.** Each bridge renews every lease there and lists all anchors, at 0.1 to 0.3 s a listing. In sync mode the gateways' renewals and reads come on top, and a promote renews all leases again.
  In the second promote at 1,680 writes/s, that leader had 11 to 30% idle time, and its followers mostly over 75%. That this caused both collapses is a guess. [That work was later reduced](etcd-lease-load.md), and two more runs are [below](#after-the-reduction-of-the-work-for-leases).
- **The verification inspects the source again,** and a mirror lag above the gate for a few seconds [interrupted it](bugs/bug-verification-restarts-after-lag.md).
- **A mass expiry is final.** etcd 3.5 then spends its time on revocations, and the clients' replacements expire too.

## The skewed load and the kills

Each cell is one run: the longest write, the longest staleness, and the stolen time. No run broke an invariant or lost a lease.

| Scenario and machines | Before the fixes | After |
|---|---|---|
| `stock-etcd-skewed.yaml`, one machine of 8 cores | 1,083 ms, **2,012 ms**, 8%; 709, 1,907, 10%; 623, 1,305, 5% | **6 failed writes**, 4,694 ms, 14%; **3,398**, 4,532, 13%; **14 failed**, 4,702, 16% |
| The same on four machines: source, target with bridges, gateways, load | | 662 ms, 606 ms, 2 to 32%; 137, 354, 1 to 23%; 146, 388, 0 to 9% |
| `stock-etcd-kills.yaml`, one machine of 8 cores | 1,525 ms, 9%; 1,347, 2%; 1,379, 2%, all in fault windows | **A write failed outside a fault window**, 28% |

The load needs 5.6 of those 8 cores. The two columns were not alternated, and [alternated runs](etcd-lease-load.md#the-suspected-regression) later showed no regression. `stock-etcd-kills.yaml` already had its limit of 2 s again.

## The fault matrix

`cutover matrix --etcd --scale 0.03 --parallel 2`, from 3.5 to 3.7 on four cores of a busy machine.

| Run | Result |
|---|---|
| Beside two other topologies; stopped | 2 passed, and `etcd-003` lost a lease while those cores were saturated. |
| Before the fixes | 20 of 24 passed. `etcd-007` and `etcd-013` were misjudged. `etcd-load-004` and `-006` lost leases in a delete of 100,000 keys, while tests shared the cores. |
| Those four after the first fixes, one at a time | All passed. That does not separate the fixes from the lower load. |
| After the fixes, except the inspection's | 22 of 24 passed, beside a full CI run. `etcd-load-003` and `-004` **lost leases** after a delete of 100,000 keys had timed out. The first had passed before. Renewals had [waited for its replay](bugs/bug-slow-replay-expires-leases.md). |
| After that fix, on six cores, with the restored checks | 24 of 24 passed. The longest read in a delete of 100,000 keys took 3.3 s. Earlier that hour, on busier cores and without the fix, `etcd-load-004` had lost a lease again. |
| After two further small fixes, with `--parallel 3` | 23 of 24 passed, and none lost a lease. In `etcd-013` a rollback was forced after a partition of the source's leader, and the false quarantine of E10 **refused the next seed**. Why it made no progress for 1.9 s was not traced. |

While a bridge kept its reader after every failed call, seed 342 of the simulation made no progress: the orchestrator's log had lost a detach, and the source then stopped answering for good.
That resembles the [documented manual case](../docs/migrate-etcd.md#losing-a-cluster), and was not traced further. The bridge now does so only with a long backlog, which the simulation never has.

## Review of the changes to the bench

A model that had not written them read the three changes to the bench's judgement. Not counting a stopped cursor as a replay is as strict. The other two were looser, and are undone:

- `recover --discard` followed any fault. A lost acknowledged write still failed the run, but the false quarantine of E10 did not.
- The direct comparison skipped a standby's backlog of over 16,000 revisions, so `history_fork` did not cover a long catch-up.

The runs above that followed those changes, among them the matrix, had the looser checks. Without them, E10 can fail a case, and the bench's own watch can stall a standby at full size.

## After the reduction of the work for leases

**Question.** Now that many leases [take less work](etcd-lease-load.md), does a migration from 3.5 to 3.7 with TLS, 2,000,000 keys and the longer TTLs get from the seed to the retire, with a rollback?
The target starts five minutes after the snapshot. No write may fail or wait over 2 s, and no lease may be lost. Earlier it collapsed in a promote at 2,800 writes/s, and in one of two runs at 1,680.
One machine cannot answer that, for the reasons above, so the same nine are used. The first rate is 2,800 writes/s, followed by 4,480 after a pass or 1,680 after a failure.

**Answer: no.** Writes waited 2.7 s at 2,800 writes/s and 2.8 s at 1,680. At 1,680 both promotes and the rollback stayed under 1.3 s, in one run. At 2,800 no promote was reached, so that collapse is untested.
The direct watch of `bench` disturbed both runs, and neither has a final scan of the target.

Both ran commit `c3084dbf` on one set of machines, of 64 cores in all, for 42 core-hours. The copy and the restore took about 60 s of the five minutes.
The source's leader was on the machine with the least stolen time: moved there during the first preload, and elected there in the second run.

| Writes/s | Result | Stolen, %: source (its leader); target; gateways |
|---|---|---|
| 2,800 | **The seed exceeded its timeout of 1,200 s**, in the verification. No write failed, no lease was lost, and no invariant was broken. Writes took under 0.8 s, except for **2,252** and **2,668 ms** when the source began each of its two compactions, of 1,800,000 and 870,000 revisions. | 0.5 to 12 (0.5); 4 to 13; 12 |
| 1,680 | Seed 601 s, promotes 6.3 and 5.1 s, rollback 3.9 s, retire 19 s, with no failed write. The longest write was 884 ms in the seed, 1,283 ms around the handovers, **2,211 ms** while `bench` scanned the source, and **2,760 ms** in the retire. **It collapsed after the retire**, when the watch of `bench` returned: 2,094 writes failed and 33,386 leases were lost. | 5 to 9 (5); 4 to 13; 15 |

### The watch of `bench`

At 2,800 writes/s the target started 1,000,000 revisions behind. After ten minutes it was still 320,000 behind and losing ground, and its members stalled for up to 2.5 s.
The only watcher there was [that of `bench`](bugs/bug-bench-misjudges-etcd.md), which no longer skips a backlog. So the load's machine was partitioned from the target's members; the clients use only the gateways.
The replay rose at once from under 3,000 to about 10,000 revisions/s, and caught up in 50 s, while the target's compaction still ran. The verification then took two minutes, and succeeded 40 s after the timeout had ended the load.

The second run had that partition from its start, and caught up with 620,000 revisions in about 60 s. Healing it after the retire, for the final scan, was a mistake: the load had 10 s left.
The watch began 800,000 revisions behind on what was now the only cluster, and writes stopped within 2 s. No earlier write had failed. The report dates ten of the lost leases, all later, and not the others.
By that timing, one direct watch with such a backlog collapses etcd 3.7 under this load. That was not repeated without gateways.

That run's invariants therefore **failed**: the lost leases, no final scan, and 276 unexplained revisions. The ten reported ones are from the first second of the retire.
They are probably the removal of reserved keys, which the checker learns of only from that watch. That was not confirmed.

### What stands in the way now

- **A compaction that the seed has postponed** delays writes on the source, at 2,800 writes/s beyond 2 s. Its leader had 0.3% of stolen time then. etcd alone was not measured with such a compaction.
- **The waits at 1,680 writes/s have several possible causes.** In those 15 s the gateways' machine had 31% of stolen and 6% of idle time, and the target's followers 35% stolen.
  The first wait came 60 s after the second promote, when about 1,500 leases ended within 10 s; presumably those of crashed clients, whose TTLs each handover had restarted. The second came with the retire's election.
- **`bench` cannot judge this size** while its watch follows a long backlog on a cluster under load. Until that changes, keep it from the target until the load has ended, and allow the seed more than 1,200 s.
