# A retired source was not observed under the next plan

**Found by** a model tester of the operator's tools. After a retire, `cancel` arrived while `seed` with the next plan waited for its gate.
The retired source was then restored from before its migration, and served old data. An accepted `seed` or `resume` with that plan had the same effect.

**Cause.** The orchestrator observed only the clusters of the stored plan. [Two](bug-refused-step-ends-fencing.md) [fixes](bug-pause-keeps-refused-plan.md)
had put that plan back after a refusal, which covers no plan that stays.

**Fix.** `State.replaceSite`, through which every change of a site passes, records a standby that leaves the plan or whose record is reset, with its keyspace,
instance and the epoch reached. The leader polls those clusters, and fences one by the bridges' rule: a primary of that keyspace or instance, at a lower epoch.
That also covers a rename, and a source that is replaced during a migration. A cluster that has become a primary again is left to its site's machine.

The clusters of a step that may still be refused are not recorded, or mistyped plans would evict the real source.

**Cost.** The leader polls up to 16 former clusters of each site every 200 ms, for good. An orchestrator with empty disks, or a plan change under log format 2, keeps none.

**Test.** `core` TestRetiredSourceIsFencedUnderTheNextPlan, TestReplacedSourceIsFencedDuringAMigration and TestFormerClusterIsFencedOnlyWithProof;
`orchestrator` TestFinishedTargetMigratesToNewNodes.
