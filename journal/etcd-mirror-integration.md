# How the etcd mirror joins the orchestrator

## Problem

[The protocol](etcd-mirror-protocol.md) had a director with a decision log of its own, and no command used it. The orchestrator's `core` expects nodes that report epochs, links and lag, and execute one command for each epoch.
An etcd member reports none of that, a handover takes several writes and can take seconds, and only a person can restore a member.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where etcd enters | an adapter behind `ClusterOpener`, and five `plan.Capabilities` that `core` reads | Behind `replication.Endpoint`: that carries sequences, digests and seed chunks, of which etcd has none. A second machine for etcd: it would repeat steps, gates, pauses, recovery and status. |
| Steps within an epoch | the low 32 bits of `Epoch.Number`, each a compare-and-swap that is not logged | A log entry for each: `core` would have to know drains and anchors. |
| Readiness | a mirrored flag in the epoch key | In the log: the source could not refuse a takeover by itself. |
| A slow handover | a `Prepare` command before the decision | Inside the promote: its 1 s timeout would force a rollback, which costs a seed, whenever renewing all leases takes longer. |
| The snapshot's revision | `cutover snapshot` reads it from the file, and publishes it once for each link | Any `etcdctl snapshot save`, with the revision taken from the restored cluster: a lease may have expired there, so both histories since the link's start would have to be compared. |
| A broken link | closed, until the operator seeds | An automatic seed, as for v2: it holds the clients' compactions until somebody restores the standby. |
| Stray writes | read from the standby's history, without the ends of leases | Any stray revision: each stall of the bridges would need a `--discard`, of a range that grows while leases expire. |

## Why unlogged steps are safe

Each keeps the primary, and is ordered by the primary's own log. The dangerous pair is leaving sync mode while the other cluster takes over. Only the source takes over, and only from an epoch that the log has decided as sync.
In such an epoch an unlogged step can only start or end a drain. `core`'s sync mode therefore means "ready": a promote and a reattach write their epoch only from a value with that flag.

While a promote is prepared, writes wait for the target although the log says async, and no recovery would end that. So the preparation is kept only by ticks that still want it: the last stage undoes it otherwise.
A failed gate, a pause, a rollback and a new leader all need no case of their own.

The time since one cluster heard from the other is the gateways' measurement where one answers. An orchestrator that alone is cut off then starts no recovery, and gateways that all reach only one cluster do.

## Evidence

`go test ./test/etcdmirror` runs `core.Machine`, the monitor and the director against the model, with deposed leaders, an operator who also takes wrong steps, and recoveries that no failure calls for.
Its 360 seeds have about 3,200 handovers, 330 forced rollbacks, 130 reattaches, 1,100 restores and 30 destroyed clusters. The longest call without a fault took 0.55 s. Each of its mutations is caught.

That version had lengthened the limit of the gap between faults from 0.4-2.4 s to 1-4 s, and the deadline for progress
from 60 s to 90 s. Neither was needed: 360 seeds pass with the earlier values. But dense faults alone let fewer
recoveries finish (241 forced rollbacks against 337), and with aimed destructions they missed the mutation "closed
cursor". So both rates now run, on 360 seeds each, with the deadline of 60 s, and half of the aimed recoveries destroy
the abandoned cluster. The 720 seeds have 637 forced rollbacks and 276 destroyed clusters, and take 57 s on two cores
(26 s before).
That was still 0.9 forced rollbacks and 0.38 destroyed clusters a seed, against the prototype's 2.1 and 0.6, because a real promote takes seconds.
The first 20 s are unchanged. Faults now go on until the fourth forced rollback or 70 s, which gives 2.8 and 0.84 over 2,880 seeds, and the test fails below the prototype's rates.
A fifth of its time had gone into formatting equal plans. The longer runs found [a silent erasure](bugs/bug-bypassing-write-erased-by-restore.md#a-delayed-discard).
The prototype's takeover by the target has no counterpart: no command sends it, and the protocol refuses it.
Three mutations had been allowed a second kind of violation, because an earlier seed showed that one first. `-violation` then skipped such seeds, which let any one of 720 satisfy a mutation. Requiring the first failing seed to show the named kind failed four of 51 mutations, and after an unrelated change three. It must now be among the first ten failing seeds.
The adapter's polls of single members, its scan and its inspection are not simulated. Tests with real members cover the last two.

## Failures and wrong guesses

1. **A stray write in place of the seal was erased silently** (simulation, first seed). A takeover records the revision that both clusters share, as the source knows it. If the target took a direct write just before the seal's replay,
   that revision is the stray one. A misplaced cursor now overrides the record, unless the operator has named the revision.
2. **Two readers disagreed about stray revisions.** The orchestrator had read some as ends of leases. After a compaction `cutover snapshot` could not, and asked for a discard that the orchestrator refused. It now accepts any range that includes its own.
3. **Members that differ were compared at the revision of one of them,** and passed if that was the one behind. They are compared at the highest.
4. **A single `status` advised a seed for a quarantined standby,** because it printed before the history was read. It now waits for that.
5. **Every write of the epoch makes the gateways repeat their calls in progress.** A promote had four, and now has three. The gain was not measured by itself.
6. **Reading every member's metrics each second** from four observers was a visible load. Only a leader's are needed that often.
7. On three shared cores, 1,000 writes/s with TLS saturated the sixteen processes. Gateways then took slow members for failed ones, writes waited 2 to 6 s, and clients gave up leases. Those runs say nothing about an idle machine.

## Figures

`cutover bench --scenario scenarios/stock-etcd-writes.yaml --tls --source-etcd PATH --seed N`: about 1,020 writes/s into 3.7.4, with a promote, a rollback, a second promote and the retire.
All processes share five cores, and one disk with other heavy work. The versions ran alternately.

| Source | Seed | Longest write | Equal revisions | Stolen CPU | Verdict |
|---|---|---|---|---|---|
| 3.5 | 1 | 941 ms | 31,961 | 0.6 s | passed |
| 3.5 | 2 | 438 ms | 30,934 | 2.1 s | passed |
| 3.5 | 3 | 1,023 ms | 32,117 | 2.7 s | passed |
| 3.4 | 1 | 382 ms | 31,609 | 0.4 s | passed |
| 3.4 | 2 | 1,725 ms | 33,572 | 1.5 s | No invariant broke. During the seed a read took 2.4 s, and a watch was 3.4 s stale. |
| 3.4 | 3 | **20 s** | not checked | not recorded | **Failed, and was stopped.** Writes took 1.2 s before the first step, with an idle generator, so the shared disk is the suspect. A stall of 3 s later forced the rollback. |

## On eleven cores

`stock-etcd-writes.yaml --tls` at `01329c2a`, to etcd 3.7.4, with seeds 1 to 3 and the sources alternating. The cores were its own; the disk was shared with other tests. Every run kept the invariants, and lost no lease.

| Source | Longest write, ms | Stolen CPU |
|---|---|---|
| 3.5 | 146, 146, 139 | 1.0, 0.3, 0.1% |
| 3.4 | 596, 331, **4,916** | 0.5, 0.6, 2.8% |

The failure was in the seed. The source's members logged reads of one key that took 1.1 s, so etcd itself stalled. In the other two runs 3.4 was also slowest from the start until just after the seed,
and then as fast as 3.5. [The cause](etcd-gateway-overload.md#the-stall-of-etcd-34) was the gateways' requests for previous values.

## On three cores, without previous values

The same scenario takes about 2.8 of these cores in sync mode, so the runs mostly show how fast the shared machine was. Stolen time stayed under 1%, and the sources alternated.

| Build | Source | Longest write before the seed, ms | Longest write, ms |
|---|---|---|---|
| with the adaptive limit | 3.4 | 135, 99, 107 | 1,545, **5,155**, 1,652 |
| | 3.5 | 93, 120, 61 | 1,783, 1,156, 1,103 |
| and its round trip, at a load average of about 160 | 3.4 | 1,853, 304, 469 | **59, 6 and 4 writes failed** |
| | 3.5 | 234, 134, 70 | **4 writes failed**, 1,875, 455 |

The run with 59 failures also lost 4 leases. No history differed. The logs of those runs were not kept, so the cause of the failed writes is unknown.
To rule out the round trip, both limits then ran alternately from 3.4 with seed 2: 844 and 970 ms with it, and 2,380 and 1,673 ms without. No write failed.
The runs on eleven cores have not been repeated.

`cutover matrix --etcd --scale 0.03 --parallel 2` from 3.5 passed its 17 cases once. In another run of `etcd-007`, the source got a stray revision when its paused leader resumed after the promote.
The Kubernetes test passed once each from 3.4, 3.5 and 3.7, with longest rounds of 0.9, 0.6 and 1.6 s.

## On ten cores, without previous values

The full `stock-etcd.yaml --tls`, about 1,025 writes/s into 3.7.4, with seeds 1 to 3 and the sources alternating. Other tests ran on the other cores, and the stolen time was not kept.
Every run passed its invariants and limits, failed no request and lost no lease. So the failures on three cores did not repeat with enough CPU.

| Source | Longest write, ms |
|---|---|
| 3.4.23 | 202, 202, 231 |
| 3.5.36 | 186, 220, 304 |

## On three cores, with the freeze and the lease records

`stock-etcd-writes.yaml --tls` takes 2.8 of these cores, at a load average of about 85 on the machine. Stolen time stayed
under 0.6%. Every run kept the invariants, failed no write and lost no lease.

| Source and target | Longest write, ms |
|---|---|
| 3.5 to 3.7 | 661, 640 |
| 3.4 to 3.7 | 1,370, **5,354**; 377 at scale 0.5 |
| 3.5 to v2 | **8,986**; then **4,989** and 1,294, alternating with the earlier build's 877 and 1,645 |

In the alternating runs each role took the same CPU within 0.03 cores. Two pairs do not exclude a regression.
`stock-etcd-kills.yaml` met its limits into v2 (388 failed writes), and into 3.7 once (1,180) and at scale 0.5 (372,
with 3.1% stolen). Another run into 3.7 fell behind in its seed, waited **35 s** and failed **7,164** writes.
