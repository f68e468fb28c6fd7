# No automatic decision may lose a write

## Problem

v0.2.0 continued from the best copy that answered. Two reproductions showed what that costs:

- An async source was reverted while its standby, which held the later writes, was down. The orchestrator vouched for it, and it served old data. The fork was quarantined only afterwards.
- With the standby up, the standby took over by itself. An async standby may lack the last writes, among them the grant of a lock, and that takeover kept every lease.

In both the orchestrator had polled the primary at a later position moments before, and had thrown that away.

## Where to keep the position

| Option | Verdict |
|---|---|
| The leader's memory | Lost in an election and in a power loss of the site, which is when disks get replaced. |
| A field of the record | Each decision raises the site's version. That makes route updates in flight stale and restarts the probes, so a move would stumble once a second. |
| Only when the primary stops | Misses a power loss that includes the orchestrator. |
| Its own kind of entry, once a second and at 200 ms intervals while the primary is down; the leader also uses its memory | Built. It leaves the version alone. About 150 bytes a second for each site that has writes or leases. |
| Release each write only after the orchestrator has logged it | Closes the last second, but puts the orchestrator on the write path. |

The watermark is a lower bound, so it can prove a loss and never its absence. The absence rests on the assumption that not every holder of a write is reverted undetectably.

A restarted copy is compared by the position before its jump. A standalone primary may have resumed before the orchestrator looks, and its revision is then above everything. It is caught by its branch,
which starts before the watermark. An override or an adopted epoch replaces the watermark by an empty one at the new epoch; otherwise the accepted history could never restart.

## Which takeovers remain automatic

| Takeover | Proof |
|---|---|
| forced rollback | The source has applied the sync epoch and has not restarted. |
| after sync mode, both clusters at the applied epoch | The chosen copy contains the other, and reaches the watermark. |
| after sync mode, one cluster without its state | The chosen one took part in every release, and no pending transition let the other write alone. |
| a restarted primary with a pending seed | It only needs a new epoch, and has the evidence of any restart. |
| the standby of a reverted async primary | None. The operator decides. |

## What went wrong on the way

- The first rule for sync mode demanded that one copy contain the other. `TestTailWithAnUncommittedHandoverIsNeverReleased` then waited for ever: a reverted source ended in a handover that was never committed.
  A primary has applied the real handover, so a differing tail that the other cluster made itself is refuted.
- A rollback was decided on a status from up to 500 ms before the source lost its disks. v0.2.0 gave authority back to the target. But a source that has applied the handover writes alone, and after the wipe nothing shows whether it had.
  The rollback now probes the source first. A window of one tick remains, and a forced rollback, which cannot afford the probe, keeps the whole one. The simulation reached each in 1 of about 2,000 seeds.
  Nothing is lost there, but the operator has to say so.
- The changed schedule exposed a false quarantine. A jump had begun to renew every lease, which changes the digest, while the comparison assumed that it does not.

## No new log format

A replica of v0.2.0 must apply each entry as this build does, or versions diverge and decisions become stale on one replica only. So nothing new may steer `State.Apply`:
an old replica reads the watermark entry as an empty one, steps are compared without the operator's statements, and the pause after a copy is an ordinary field of a decision.
Formats 1 and 2 still need their own replay, about 60 lines: under format 3 a refused step keeps the version, so every later decision of an old log would be dropped. A leader's claim upgrades the log.

## A copied or emptied log

It may lack a pause or a plan that no cluster stored, so the adoption pauses the site. An empty log pauses only a site that is migrating: a first use looks the same as a lost log.
It may also lack the baseline of a bake. The flag for that is in the record, not in the operation, because `run` followed by `run --retire` would otherwise find no bake pending and retire.
