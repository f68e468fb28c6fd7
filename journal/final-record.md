# Final check of recorded histories

A model made this check, of commit `f6ca08a0`. Of 18 runs, 7 passed and 11 broke a rule, from eight causes. In
1,028,659 checked requests and 15.6 million watch events, it found no write lost outside a declared loss, no wrong value
or event, and no second lock holder. One run lost eight renewed leases to known issue E8, and one ended in an outage that
needs an override. The other violations come from the harness, or from behaviour that is deliberate.

## Method

The unchanged program ran as separate processes in network namespaces, on 3 cores of a Xeon at 2.8 GHz. Three runs went
in parallel on separate cores of a machine that had other work. Library and clientv3 clients recorded every request and
reply, while a driver ran random migration steps and faults: kills, pauses, partitions, packet loss, stalled disks, and
wiped, reverted or corrupted disks. A checker with its own model of the store, separate from `cutover bench`, then
checked the record. The seeds were new and consecutive. No rule, seed or load was changed, and no run was repeated or
omitted.

Each run has two phases. The first also limits waits, with one fault at a time (`single`) or, on etcd, without faults
(`none`). The second adds bursts of 1,500 requests, and has one of these modes:

| Mode | Faults |
|---|---|
| `overlap` | Several at a time. |
| `transitions` | Whole roles fail during steps. |
| `restore` | A cluster whose writes the other one holds is wiped or reverted. |
| `power` | The same, while both clusters are down. |
| `lossy` | The primary is destroyed, and an override or a restore loses writes. |
| `etcd-single`, `etcd-overlap` | One or two at a time, in a migration from etcd. |

## Runs

`direct` clients use nodes and bridges. With `gateways`, most use two dedicated gateways, some through haproxy. `etcd` has
only clientv3 clients of two gateways, with etcd 3.4.23, 3.5.21, 3.6.17 and 3.7.4. A pair of values is the first phase and
the second. Requests are the answered reads and writes that were compared with the model. Waits omit clients that list
a single node. Idle CPU is the median. V1 to V8 are the violations below.

| Clients | Seed | Modes | Versions | Requests checked | Longest wait, library (s) | Longest wait, clientv3 (s) | Idle CPU (%) | Result |
|---|---|---|---|---|---|---|---|---|
| direct | 11 | single / power | v1 to v2 | 8,492 / 26,392 | 1.2 / 58.8 | 5.3 / 20.0 | 22 / 30 | V8 / V2 |
| direct | 12 | single / overlap | v1 to v2 | 9,891 / 51,475 | 1.5 / 5.0 | 3.2 / 7.3 | 19 / 10 | passed |
| direct | 13 | single / transitions | v1 to v2 | 9,273 / 39,595 | 2.7 / 6.7 | 8.0 / 6.7 | 18 / 12 | passed |
| direct | 14 | single / restore | v1 to v2 | 8,894 / 51,693 | 3.2 / 4.8 | 3.3 / 4.7 | 20 / 6 | passed |
| direct | 15 | single / power | v1 to v2 | 9,433 / 51,086 | 3.1 / 9.9 | 5.5 / 10.0 | 18 / 10 | passed / V7 |
| direct | 16 | single / overlap | v1 to v2 | 8,129 / 44,139 | 0.6 / 18.3 | 2.5 / 10.4 | 17 / 8 | passed |
| gateways | 11 | single / restore | v1 to v2 | 8,616 / 83,667 | 0.9 / 5.0 | 5.1 / 5.4 | 11 / 7 | passed / V3 |
| gateways | 12 | single / transitions | v1 to v2 | 10,088 / 43,335 | 2.5 / 6.4 | 2.9 / 7.1 | 13 / 6 | passed |
| gateways | 13 | single / overlap | v1 to v2 | 9,045 / 49,806 | 3.2 / 5.3 | 1.9 / 5.5 | 11 / 8 | passed |
| gateways | 14 | single / lossy | v1 to v2 | 8,696 / 47,129 | 3.2 / 11.0 | 4.1 / 20.2 | 15 / 5 | passed / V6 |
| gateways | 15 | single / restore | v1 to v2 | 9,634 / 84,717 | 1.2 / 4.5 | 5.4 / 5.3 | 11 / 4 | passed / V3, V4 |
| gateways | 16 | single / transitions | v1 to v2 | 8,084 / 40,649 | 1.0 / 8.1 | 2.5 / 7.8 | 9 / 4 | passed / V4 |
| etcd | 11 | none / etcd-single | 3.5 to v2 | 5,425 / 47,655 | - | 0.3 / 3.7 | 20 / 9 | passed |
| etcd | 12 | none / etcd-overlap | 3.7 to 3.7 | 6,299 / 48,676 | - | 1.1 / 11.7 | 16 / 9 | passed / V1 |
| etcd | 13 | none / etcd-overlap | 3.5 to 3.7 | 4,311 / 40,687 | - | 4.5 / 5.3 | 12 / 9 | V5 / passed |
| etcd | 14 | none / etcd-single | 3.6 to v2 | 5,638 / 44,405 | - | 4.9 / 4.9 | 18 / 9 | V5 / passed |
| etcd | 15 | none / etcd-single | 3.4 to 3.5 | 6,230 / 50,195 | - | 4.4 / 4.9 | 10 / 7 | V5 / passed |
| etcd | 16 | none / etcd-overlap | 3.6 to 3.6 | 6,781 / 40,399 | - | 3.4 / 4.5 | 15 / 7 | V5 / passed |

In the first phase, every library wait over 2 s was that of a client which lists only the bridges, while both bridges were
stopped or cut off. The checker exempts those clients. It limits clientv3's waits only without faults, and no wait in the
second phase.

## Violations

Each was traced in the record, the logs and the code. None was reproduced by a separate script.

| | Run and rule | Cause | Attribution |
|---|---|---|---|
| V1 | etcd 12: 8 `early_expiry`, 1 `holder_without_key` | The primary's etcd leader was paused for 6.7 s. After it resumed as a follower, its first 16 revocations timed out after 7 s, and it proposed the rest up to 12.5 s after resuming. Eight renewed leases ended, one with a held lock. The next holder came after that hold had ended. | **Known issue E8.** The checker allows for it only for 5 s. The README's "when it resumes" does not suggest such a delay. |
| V2 | direct 11: `no_recovery`, of the site and of 3 final requests | The source had been wiped and seeded again. Later, in sync mode, all servers were killed, and the source and the orchestrator were reverted to before that wipe. The intact target stayed `unproven` for the rest of the run, because it "is linked to another cluster named source". `status` named an override, which the driver does not run. | **The product's deliberate refusal** (`checkPlanIsCurrent`): the reverted log cannot prove that the linked instance is gone. It is the outage "A restarted primary cannot be verified" of `docs/guarantees.md`, and has no row in the README. "Restarts" in `docs/recover.md` says without exception that the cluster which holds more continues. |
| V3 | gateways 11 and 15: `no_recovery` | The standby target was wiped, and later reverted to before that wipe. The driver's revert keeps the inodes of files but not of directories, which v2 also checks. All nodes reported a copy and waited with `restore_needed`, as documented. The source kept serving. | **Harness.** But that alert warns of missing writes and advises a restore, although an empty start is enough for a standby. |
| V4 | gateways 15 and 16: 1 `early_error` each | The source restarted during a transaction with a leased put. Its revision was uncertain, so it returned an unknown outcome before its deadline. | **Deliberate** (`checkReplyIsCertain`). `docs/recover.md` says this of "a lock's transaction"; it applies to every transaction with a leased put in any branch. |
| V5 | etcd 13 to 16: 9 `long_wait` | Compactions waited 3.3 to 4.9 s during the seed, until the standby was restored. One ended as `request timed out`. No other kind of request exceeded the limit. | **Documented** in `docs/migrate-etcd.md`, and like known issue E13. The rule does not exempt compactions. |
| V6 | gateways 14: 11 `compacted_read` | The source acknowledged a compaction while the bridges were cut off from the target, and was then destroyed. After `recover --primary target`, reads below that compaction succeeded, with correct results. | **Harness.** The compaction was part of the declared loss. |
| V7 | direct 15: 2 `compacted_read` | Two compactions named revisions 66 and 159 below the end of a revision gap, which keeps that many before the gap. One read, 7 revisions before the gap, succeeded with a correct result. | **Harness.** `docs/upgrades.md` states this rule. |
| V8 | direct 11: 1 `early_expiry` | The client revoked the lease successfully, and again 4 s later. The checker keeps the time of the last revocation instead of the first. | **Harness.** |

The checker also has notes, which fail no run. In gateways 16, clientv3 repeated 17 writes behind haproxy, which is the known
issue "clientv3 behind a proxy can repeat a write". Leases were lost in most second phases, where faults can outlast
a TTL, and one each in the first phases of direct 13 and 15, by a client that `lost_lease` exempts. Except in V1 and the
declared losses, none ended within the TTL of its last answered renewal.

## Not covered

Each of P1 to P7 has rules. These parts of the promises have none, or only a weaker one:

| Promise | Gap |
|---|---|
| A dead lease ends about 0.6 s after its TTL | `late_expiry` allows 27 or 45 s, and twice that on etcd. |
| Leases do not age in an outage | No rule. `early_expiry` checks only the TTL since the last answered renewal, and `lost_lease` fails only the first phase. |
| Each outage ends within its stated time | `no_recovery` allows about a minute. |
| Fair shares in an overload, and renewals go first | No rule. |
| P1: the same revision on both clusters | Only etcd members are scanned directly. On v1 and v2 this rests on clients' reads from each cluster. |
| P3 at a limit, and P6 after replies are evicted | No load aims at those limits. |
| P5 | Clients that list only bridges or one node, paged ranges, renewals, lock acquisitions and watch creation have no limit. |
| P1 to P4 under clock steps, and with disks that honour `fsync` | No fault steps a clock or drops unsynced writes; `power` uses SIGKILL. |

The runs did not include TLS, npm `etcd3`, the planned scale, member changes, upgrades, a second migration or full disks.
The runs with V2 and V3 ended without a retire, and the one with V2 without a final read. The planted violations that
test the checker were last run on commit `3723a2d4`. With so little idle CPU, the waits are not performance figures.
