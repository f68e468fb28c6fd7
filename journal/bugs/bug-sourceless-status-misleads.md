# Without a source in the plan, status misdescribed a loss

**Found by** two model testers. For a reverted target, `status` waited for a cluster without a name, and named an override that an empty orchestrator refuses. For an erased one it named no restore.

**Cause.** The status discarded the orchestrator's record, because the running plan keeps the source's name. The alert for a fenced primary required a healthy source.

**Fix.** The status uses the record of the retire. Without one, it says that writes are lost, and that the override needs the plan with the source.

**Test.** `core` TestStatusWithoutASourceDescribesALoss.

The reproduction overwrote a cluster's files, which the nodes now detect as copies. It reverts them through hard links
instead, and then fails on v0.3.0 and holds with the fix.
