# A restored plan kept a restarted source detached

**Found by** a model tester of the steps. A [restored plan](bug-restore-reapplies-async-plan.md) set `async_reverse_mirror` on a site in sync mode. The source restarted, and was not reattached.

**Cause.** The unconfirmed plan could not detach a source, but still prevented a reattach.

**Fix.** Under such a plan, a detach that this log has decided is undone. An adopted async epoch stays async, so no site changes its mode through a restore.

A source that was already detached at the restore needed [another fix](bug-restored-plan-keeps-site-async.md).

**Test.** `core` TestRestoredPlanKeepsTheModeAcrossASourceFailure.
