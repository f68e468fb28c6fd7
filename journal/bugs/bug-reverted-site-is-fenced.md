# A bridge fences the source of a reverted site

**Found by** a model tester.

**Symptom.** Both clusters and the orchestrator are reverted to before the migration, under running bridges. A bridge
fences the source, and the site waits for an override.

**Cause.** The bridge has seen a later epoch on the target, which does not answer yet.

**Why it stays.** In one run the whole site is reverted, and the target starts last. In another only the source is, and
the target runs behind a partition. The bridge has the same statuses in both, and in the second the source [must be
fenced](bug-restored-source-not-fenced.md) within 1 s. Lifting the fence once the target answers without its data would
silently discard writes that the bridge knows were acknowledged. `cutover restore` takes a later epoch, and is not
affected.

**Test.** `cluster` TestKnownIssueOldStatusFencesTheSourceOfARevertedSite, an expected failure.
