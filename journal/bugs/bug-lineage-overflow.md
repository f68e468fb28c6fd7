# More than 32 restarts hid a fork, or invented one

**Found by** model testers of the operator's tools, of the migration and of the clients' record. After a forced rollback and 34 restarts of the source, the target took over and the source's acknowledged writes were erased.
After 33 restarts with the target down, or after a `cancel`, a plain prefix was quarantined.

**Cause.** Each restart begins a branch, and a lineage kept the last 32. An unproven cluster leaves out its own jumps; with none of the earlier branches left, it reported the keyspace's first branch, on which the target was longer.
An absent standby's branch was dropped in the same way.

**Fix.** A copy whose branch was dropped is named by the parent of the oldest branch that remains. A lineage now grows to 128 branches and then drops from the middle; it shrinks to 32 only as the standby acknowledges.
An absent standby is on one of the oldest 96, after any number of restarts.

**Failed attempt.** The longer lineage first applied only from feature version 3, and the case with the target down still failed: an absent target is also what keeps a cluster at version 2.
It now applies at both versions, and commands read only the last 32 branches, which every build has.

**Rejected.** An unbounded lineage, because every status carries it. Merging the jumps of a restart loop, because the standby may have applied any of them.

**Cost.** A status holds up to four times as many branches. A standby that is restored to a dropped branch is still quarantined, since nothing proves it a prefix.

**Test.** `simulation` TestRestartLoopKeepsAForcedRollback and TestRestartLoopQuarantinesNoAbsentStandby; `replication` TestUnverifiedCopyOnADroppedBranchIsNoPrefixOfAnotherBranch.
