# A dry run refused a rollback that would succeed

**Found by** a model tester, who previewed every step in every phase. On a healthy promoted site, `rollback all --dry-run` and `cancel --dry-run` exited with 1:
"has not confirmed that it is ready". So did a `recover --primary` that had to fence the other cluster.

**Cause.** Those tasks first wait for a probe through a cluster's log. A preview sends no command, so it reported the missing answer as a failed gate.
The test that compared previews with steps rolled back only before the promote and after the retire.

**Fix.** `waitForConfirmation` blocks a task, but not a preview. The gates before it have already judged the polled statuses.

**Also.** A leader of v0.2.0 has no preview, and answers 404. The command retried that for 15 s and reported an outage; it now names the replica's version at once.

**Tests.** `core` TestPreviewAgreesWithEachStepAndChangesNothing and TestPreviewAcceptsAnOverrideThatFencesTheOtherCluster; `orchestrator` TestPreviewNamesALeaderThatIsTooOldForIt.
