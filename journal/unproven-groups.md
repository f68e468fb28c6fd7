# Unproven groups, jumps and quarantine

Replaces [restored-primary.md](restored-primary.md).

## Problem

Every group believed its own disks. Five failures had that one cause: a wiped source became a second primary, a source restored in sync mode was
rolled back to and then seeded over the only complete copy, a restored orchestrator decided epoch 4 twice, a source from an earlier epoch was stuck,
and a restored primary reused revisions under a running watch. The earlier detection compared positions after the fact, and lost every race that mattered.

## Method

The rules were written into `state` and `orchestrator/core`, which the simulation runs, before any driver used them. The simulation gained backups of any
age, wipes and power losses for all three groups, and clients that start throughout. Its checker keeps all released revisions as a tree. In 60% of the seeds
only covered faults occur, and no override is allowed. In the others anything may be lost; then no revision may be reused, no seed may erase a released
change, every promise must hold again after the next jump, and the operator may run only what `status` names.

## Decisions

**Who vouches.** Three options were considered for a restarted cluster.

| Option | Result |
|---|---|
| The nodes compare positions with the other cluster | Unsafe on paper. A bridge can still hold the lost promote. The source resumes as primary, the target applies the promote, the source becomes unreachable and is detached: two primaries. A restored sync standby would also confirm for a target that a forgotten rollback had deposed. |
| Only the orchestrator | Safe, but a source's power loss before the promote would block writes for as long as the orchestrator is down. |
| The orchestrator, or a standby that applies the primary's jump | Chosen. The jump starts a new branch, so a standby that has applied it can apply nothing from the lost one. It needs no comparison code: the acknowledgement is the proof. |

The standby's part was [later withdrawn](bugs/bug-standby-verifies-reverted-primary.md), because it can lag.

The design said that an async primary "has nobody to wait for". That is wrong once a link exists: its disks may predate a promote. It now waits for
either party. The cost is an outage if the source restarts while both the orchestrator and the target are gone; `recover --without-orchestrator` ends it.
A standalone primary really knows nobody. It waits 1 s, in which the orchestrator or a bridge can fence it. That is the only timer here, and the only hole left.

**Sync mode after a restart of the source.** The first draft resumed the source in place with a "must reach sequence N" condition on forced rollbacks. A detach
followed by the ordinary reattach proves the same thing with no new state: the source is current once it has applied the new sync epoch. It costs about 2 s without rollback.

**The size of a jump.** A fixed distance collides when one backup is restored twice. Distance times elapsed time needs a stored clock, and margins add up
over the restarts of a lost branch. The Unix time in microseconds needs no state, works for data of v0.1.0, and stays below 2^53 until the year 2255.

**Erasure.** Positions cannot tell a prefix from a fork once the primary has passed the standby. Each jump starts a branch, a cluster keeps its last 32, and every
change names its branch (9 bytes, and none before the first jump). One function, `Copy.FindLoss`, serves the state machine's guard, the gate and the alert.

**The orchestrator's log.** Reading both clusters is not enough, because a forgotten command may still be in flight. Adoption goes through each cluster's log with a
new ballot. That also removed the rule that adoption needs the leader's own status.

## What the simulation found

Those without a seed number appeared within the first 8,000, after the rules looked right on paper.

| Failure | Fix |
|---|---|
| A source was resumed before the detach was applied, still took itself for a sync standby, and answered a stale read. | A standby is resumed only after the decided epoch is applied. |
| A detach was decided on a status 68 ms older than the target's wipe. Writes stopped for good, although the source held all of them. | A pending detach compares the copies if the target is unusable. |
| A forced rollback reused the numbers of the target's unreleased tail, which was harmless until an override released that tail. | Every forced rollback jumps. This replaced two flags that had tried to jump only when needed. |
| "The standby is ahead of a restored primary" fired after an ordinary restart, because the standby had applied the primary's own jump. It lost an acknowledged change. | Completeness compares one side's whole history with the other's released part. |
| A seed's number was used again after restores, and nodes installed the image that they had staged under it long before. | An erased cluster keeps the number, and a pending seed is not repeated after a restart. |
| A seed was completed from a count of staged nodes that predated their wipe. | Only a node that holds the image proposes the completion. |
| Clients that had used a stale standalone source refused the real primary, whose revision was lower. | The primary jumps past a quarantined fork. |
| A restored log continued a `cancel` after a later promote, made the source standalone, and fenced the real primary (seed 31,543). | The task checks who is primary, and the log rejects a change of primary by any transition but a handover or a takeover. |
| The orchestrator forgot a forced rollback and the source was wiped. The target, still running, was detached and continued below revisions that clients had seen (seed 39,303). | A detach from a restarted source jumps. That first looked only at the source's present status, and seed 216,869 stopped the source between the adoption and the detach. The adoption now records it. |
| A retire was decided on a status from before the target's restore (seed 46,161). | It compares the copies, as a pending detach does. |
| A jump raised group epochs by a fixed 4,096. After two restores a client held the same epoch with another cluster, and a move waited for it for good (seed 97,169). | They rise to the clock's seconds. |
| A restored log continued a `run` whose moves had been undone. | The step is interrupted if the clusters are at a later epoch. A forgotten `pause` or group rollback is not detected; the gates still apply. |

The scenario `source-restored-after-rollback` then showed a cost of following the design literally: 580 acknowledged revisions were quarantined although a healthy
standby held all of them. A standby that answers and is strictly ahead now takes over. A *wiped* async primary still waits for the operator, since its disks may
only be unmounted, and the standby may lack the last writes.

On a slow machine `source-restored` failed. Copying the disks took 0.7 s, which moved the source's restore past the target's kill and a forced rollback. The source was
then the decided async primary, back at a sync epoch, and took over while the target was down: 5 s of writes acknowledged in sync mode went into quarantine. A primary whose own
disks give it no authority now waits for the standby. The event now counts the copy in its duration, as the scenario's description assumes.

## What remains

The default 2,000 seeds pass. Of seeds 300,000 to 351,890, five failed, none by a lost write or a wrong answer:

| Seeds | Cause |
|---|---|
| 314,302; 319,708 | The checker. It lets only one jump follow an override, and objects to an epoch that only since-destroyed disks had entered. |
| 345,251 | The simulation. Its backup joined one node's older log with other nodes' staged seed, which no real disks hold. Corrected. |
| 305,876 | The simulated operator. A restore undid a group's move during a `run`; `retire` rightly refuses and names `move all`, which that operator does not repeat. |
| 351,890 | **The product, a stall.** The source is restored to before its first seed, the target wiped and the orchestrator's log lost, so seed 1 returns, and the link stays `seeding`. Probably the nodes still remember an acknowledgement of the lost target with a higher seed, which is forgotten only when their own seed changes from another nonzero one. Writes continue. The fix for the kind is a seed id that is unique, not counted. |

The other four were fixed later, and each passes on the code in which it failed. The checker forgets an epoch that only destroyed disks had entered, and allows the
rewind again when an override takes effect. The operator repeats `move all` after any loss. The guess about the stall was right: a node now drops an acknowledgement of any seed but its own
(`TestAcknowledgementOfALostSeedDoesNotBlockTheFirst`). Seed numbers are still counted, so a delayed acknowledgement of a lost life of the *same* number could still stall a seed until the primary passes it.

## Each rule by itself

`internal/mutation` removes one at a time. The first report is:

| Removed | Report |
|---|---|
| the restart record | released state discarded |
| the jump after a restart; at a takeover | a revision reused |
| the comparison before a seed | a seed erases a revision that only that cluster holds |
| the lossless mark of a forced rollback | no progress: an ordinary rollback is quarantined |
| the branch check in the mirror | the standby diverges |
| the orchestrator's restart record; the ballot | one epoch with two configurations |
