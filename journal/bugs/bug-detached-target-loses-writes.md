# A target that is destroyed after a detach loses writes (open)

**Found by** a model's comparison of the documents: the README promises a lossless rollback until `retire`, and the guarantees exclude a detached source.

**Symptom.** The link fails after the promote, and the orchestrator detaches the source. The target acknowledges more writes, and then loses all its disks.
The source serves no write until `recover --primary`, and continues without those writes. It reuses none of their revisions.

**Cause.** Only the target's disks ever held them.

## Why no fix keeps both promises

While the source is down or unreachable, the target either acknowledges a write that it alone holds, or does not. The first breaks the lossless rollback if the target is then destroyed.
The second breaks the 2 s bound at once, and for as long as the source is away. The design takes the first, which needs two faults.

The first of these was [built without the setting, and reverted](../assumption-attempts.md):

| Option | Cost |
|---|---|
| A plan setting that forbids an automatic detach | Every loss of the source or the link stops writes until an operator acts. |
| A third durable log that confirms writes in place of the source | Another replicated service, a recovery path from it, and the same choice when it is unreachable too. |

`async_reverse_mirror` accepts this loss on purpose; see [sync-mode.md](../sync-mode.md).

**Test.** `simulation` TestKnownIssueTargetDestroyedAfterADetachLosesWrites, as an expected failure. It also requires that the source waits for the override, and keeps the writes of sync mode.
