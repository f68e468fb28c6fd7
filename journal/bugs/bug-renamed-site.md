# Renaming a site disabled its recovery

**Found by** a model tester of the operator's tools. After the rename, the loss of the target blocked writes and `rollback all` for good.

**Cause.** The orchestrator drove the clusters under both names, and the two machines raised the ballot in turn.

**Fix.** A plan that lists most endpoints of another site's primary renames that site. The earlier name becomes inactive, and passes on its epoch and pause. The comparison is by address, so a rename together with new addresses for the same nodes is not recognized.

**Cost.** A rename during a migration needs `--replace-plan`.

**Test.** `core` TestRenamedSiteIsDrivenUnderOneName.
