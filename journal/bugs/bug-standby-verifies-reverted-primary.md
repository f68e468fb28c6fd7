# A lagging standby verified a reverted async primary

**Found by** a model tester. Running gateways had seen 20 writes and a lock that the standby lacked. The source resumed without them, and the lock had two holders.

**Cause.** `Witness.ObserveStatus` found the loss, but fenced only a standalone primary. An async standby can be behind the witness.

**Fix.** A dedicated gateway also fences an async primary that is still unverified.
The first attempt fenced a verified one too, and failed in three simulations: after a revert of the whole site and an override, the new history reused the witness's epoch, and was fenced.
So a witness starts afresh when an async primary serves on a newer branch.

At first bridges did so too, and CI failed: in `TestStandbyOfARestoredPrimaryDoesNotReadTheLostHistory` a bridge fenced the source only if its last poll had seen the lost writes. The same race threatened a revert of both clusters under a running bridge, which `TestRunningBridgeMirrorsAfterBothClustersAreRestored` requires to continue. So a bridge leaves an async primary to its standby, which has what the bridge has seen unless it was down or lagged. That case stays open.

**Cost.** The fence races with the standby's verification. A witness that loses the race reports nothing.

**Test.** `replication` TestWitnessFencesOnlyARestartThatHasLostChanges, and `simulation` TestSeedNumberDoesNotReturnAfterEveryGroupForgotIt for the first attempt.
