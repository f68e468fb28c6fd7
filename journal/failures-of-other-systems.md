# Failures of other systems

Each row is a public report about another system, restated for this one. The tests recreate the situation; they do not
reproduce the other system's bug. Packages are given by their short names.

| | Report | Required outcome | Tests |
|---|---|---|---|
| 1 | [etcd 17529](https://github.com/etcd-io/etcd/issues/17529): a slow watcher skips compacted history | every event, or one compacted error | `watch` TestSlowWatcherNeverSkipsCompactedHistory |
| 2 | [etcd 18089](https://github.com/etcd-io/etcd/issues/18089), [19179](https://github.com/etcd-io/etcd/issues/19179): a delete at the compaction revision is lost | it is delivered, also after a restart or a seed | `watch` TestDeleteAtCompactionBoundaryIsDelivered; `state` TestDeleteAtTheCompactionRevisionSurvivesTrimAndRestart; `store` TestSeedCopiesHistoryAndLeases |
| 3 | [etcd 15220](https://github.com/etcd-io/etcd/issues/15220): progress overtakes events | resuming from a progress revision misses nothing | `watch` TestProgressNeverOvertakesEvents; `client` TestCursorDeliversExactlyOnceAcrossSessions, TestQuietWatchResumesAfterItsStartIsTrimmed |
| 4 | [etcd 20221](https://github.com/etcd-io/etcd/issues/20221): a lagging node replays old events | nothing below the resume point | `watch` TestResumeOnLaggingNodeReplaysNothing |
| 5 | [Kubernetes 107457](https://github.com/kubernetes/kubernetes/issues/107457): a restore rewinds revisions | a rollback reuses no revision that a client saw | `store` TestUnconfirmedWriteStaysInvisibleAndSurvivesForcedRollback; `core` TestNoRollbackToASourceRestoredFromABackup; `state` TestRewoundCopyRefusesAClientThatHasSeenMore |
| 6 | [etcd v3.5 postmortem](https://github.com/etcd-io/etcd/blob/main/Documentation/postmortems/v3.5-data-inconsistency.md): replicas differ after crashes | each change applies once; a comparison that cannot run does not pass | `simulation` TestMigrationKeepsItsPromises; `state` TestStandbyAppliesEachChangeOnceAndInOrder; `core` TestVerifyThatCannotRunDoesNotPass |
| 7 | [etcd 14370](https://github.com/etcd-io/etcd/issues/14370): acknowledged before durable | the write survives at its revision | `consensus` TestStallOfEveryDiskKeepsLeaderAndAcknowledgesNothing; `disk` TestKilledProcessLosesNothingSynced, TestPowerLossKeepsAcknowledgedWrites; `store` TestBothClustersRestartFromDiskInSyncMode |
| 8 | [etcd 20418](https://github.com/etcd-io/etcd/issues/20418): a paused leader serves a stale read | the read fails or is current | `consensus` TestDeposedLeaderServesNoStaleRead |
| 9 | [etcd 14890](https://github.com/etcd-io/etcd/issues/14890): a retry applies a transaction twice | one effect and the original reply | `store` TestRetryOnTheOtherClusterReturnsTheOriginalReply; `client` TestWriteWithALostReplyTakesEffectOnce |
| 10 | [etcd 15247](https://github.com/etcd-io/etcd/issues/15247): a deposed leader revokes live leases | its expiries and renewals have no effect | `state` TestDeposedLeaderExpiresAndRenewsNothing; `consensus` TestLeaderWithStalledDiskResigns |
| 11 | [etcd 20590](https://github.com/etcd-io/etcd/pull/20590): a revoked lease is renewed | the lease lives or the renewal fails | `state` TestRenewalThatRacesExpiryEitherHoldsOrFails; `client` TestValidityCountsFromTheSendTime |
| 12 | [etcd 11456](https://github.com/etcd-io/etcd/issues/11456): a waiter with a dead lease gets the lock | an error for it, and a lower token for a lapsed holder | `client/concurrency` TestWaiterWhoseLeaseEndedDoesNotWin, TestLapsedHolderIsNotifiedAndFenced |
| 13 | [etcd 11886](https://github.com/etcd-io/etcd/issues/11886): leases are lost under load | watch catch-up costs no lease | `store` TestWatchersThatChurnAndNeverReadBlockNoWriteOrRenewal; at scale, `scenarios/herd-unpaced.yaml` |
| 14 | [etcd 9888](https://github.com/etcd-io/etcd/issues/9888), [2660](https://github.com/etcd-io/etcd/issues/2660): failovers prolong or end leases | a dead lease expires, and a live one outlasts a lost quorum | `store` TestLeaseOutlivesALostQuorumButNotRepeatedHandovers; `lease` TestDeadLeaseExpiresAlthoughLeadersChangeFasterThanItsTTL |
| 15 | [etcd 13271](https://github.com/etcd-io/etcd/issues/13271): a restarted mirror misses changes | the copies match, deletes included | `store` TestBridgeRestartsDuringTheCopyAndTheMirrorMissNothing, TestRetentionLimitBreaksTheLinkAndANewSeedRepairsIt |
| 16 | [etcd 9569](https://github.com/etcd-io/etcd/issues/9569): a mirror stalls silently | visible lag, no cutover, and recovery without an operator | `store` TestUnresponsiveMirrorShowsLagRefusesPromoteAndRecovers |
| 17 | [Vitess 17326](https://github.com/vitessio/vitess/issues/17326): a switch dies halfway | one cluster accepts writes, and the step finishes | `core` TestNewLeaderContinuesAfterEveryDecision, TestStuckPromote, TestStuckRollback; `orchestrator` TestLeaderIsKilledInsideEveryStep |
| 18 | [Vitess 6951](https://github.com/vitessio/vitess/issues/6951): a switch before the copy or the way back works | a refusal with its reason, before any pause | `core` TestGatesRefuseBeforeAnyEffect; `store` TestBridgeRestartsDuringTheCopyAndTheMirrorMissNothing |
| 19 | [gh-ost 1536](https://github.com/github/gh-ost/pull/1536): a write slips past the fence | it reaches the new cluster or is not acknowledged | `state` TestWriteAdmittedBeforeAFenceOrSealIsCheckedWhenItIsApplied |
| 20 | [Kamaji 232](https://github.com/clastix/kamaji/issues/232): a freeze blocks renewals | leases and watches outlast the pause | `store` TestLeaseAndWatchOutliveAHandoverLongerThanTheTTL |
| 21 | [Roblox, October 2021](https://blog.haydz6.com/2022/01/roblox-return-to-service-10-28-10-31-2021): fan-out and an aged log store | commits continue, the log does not age, and status needs no cluster | `store` TestWatchersThatChurnAndNeverReadBlockNoWriteOrRenewal; `disk` TestSegmentsRollOverAndAreRecycled; `core` TestStatusWithoutOrchestratorOrClusters |
