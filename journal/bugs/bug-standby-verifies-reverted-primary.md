# A lagging standby verified a reverted async primary

**Found by** a model tester. Running gateways had seen 20 writes and a lock that the standby lacked. The source resumed without them, and the lock had two holders.

**Cause.** `Witness.ObserveStatus` found the loss, but fenced only a standalone primary. An async standby can be behind the witness.

**Fix.** A dedicated gateway also fences an async primary that is still unverified.
The first attempt fenced a verified one too, and failed in three simulations: after a revert of the whole site and an override, the new history reused the witness's epoch, and was fenced.
So a witness starts afresh when an async primary serves on a newer branch.

At first bridges did so too, and CI failed: in `TestStandbyOfARestoredPrimaryDoesNotReadTheLostHistory` a bridge fenced the source only if its last poll had seen the lost writes. The same race threatened a revert of both clusters under a running bridge, which `TestRunningBridgeMirrorsAfterBothClustersAreRestored` requires to continue. So a bridge left an async primary to its standby, which has what the bridge has seen unless it was down or lagged. That was [undone later](#bridges-after-all).

## The standby's verification

That fence still raced with the standby's acknowledgement, and so did the orchestrator's. The cause was the rule itself: a standby that has applied the primary's bump proves only that it holds nothing more.
In sync mode it may also lack a detach, after which the primary wrote alone.

| Option | Result |
|---|---|
| Delay the standby's verification | A timer, and an orchestrator can be down for longer. Not built. |
| Let it verify only if it was not lagging | It cannot know: both clusters look the same after a power loss and after a revert to the standby's position. |
| **Only the orchestrator verifies, from feature version 5** | Built. Its watermark and its epochs are then always consulted first. |

Without more, every brief restart of a sync target would have ended in a forced rollback. So the orchestrator applies the former rule there, for the epoch that its log has decided.

A gateway can still lose the race with the orchestrator, if only the gateway has seen the lost writes. It now fences afterwards, provided that the copy is from after the gateway's first status in that epoch.
An override of such a copy has a higher epoch, so this cannot hit the case in which the first attempt failed.

**Cost.** A primary whose quorum restarts during a migration waits for an orchestrator, as a registered source already did. Before, a running standby was enough.
`TestStandbyVerifiesForARestartedPrimary` required the unsafe rule, and became `TestRestartedPrimaryResumesOnceTheOrchestratorReturns`. Six tests of `store` that have no orchestrator now send its command at the point where the standby verified.
Two cases of the audit now start the orchestrators before they require writes.

## Bridges after all

The two tests above wanted a revert that nobody notices, which is no reason to ignore a witness. Bridges now follow the gateways' rule, and the option is gone. Those tests hold the bridge's polls of the source from the backup until the restore, so the same running bridge still has to mirror afterwards.

A witness that started after the snapshot could not tell a verification from an override that had reused the epoch, and never fenced. It can: every override breaks the link, and no seed's number returns. So a primary that still retains for the same seed was not overridden.

**Cost.** A whole site that is reverted in async mode under a running bridge needs an override.

**What remains.** A witness that the orchestrator's verification overtakes fences at its next poll. If the link was already broken, and the witness started after the snapshot, it still cannot tell.
The orchestrator cannot wait for every witness: one that is cut off looks like one that is dead, and a dead bridge or gateway would then keep a site down after each power loss. `TestKnownIssueOvertakenWitnessFencesLate` is an expected failure.

**Test.** `simulation` TestBridgeFencesARevertedAsyncPrimary, and TestLaggingStandbyVerifiesNoRevertedPrimary with a mutation, and TestBriefRestartOfTheSyncTargetCausesNoRollback; `replication` TestWitnessFencesOnlyARestartThatHasLostChanges, and `simulation` TestSeedNumberDoesNotReturnAfterEveryGroupForgotIt for the first attempt.
