# A restored orchestrator migrated a site that it had refused

**Found by** a model tester of the operator's tools. The backup was taken while `run` baked the first site. The second site was then refused, because its target was down.
After the repair of that target, the restored orchestrator promoted it.

**Cause.** Only an [interruption](bug-restore-repeats-failed-run.md) raised the step serial that the clusters store. A step also waits in the log before it is refused.

**Fix.** Every refusal that the leader decides for an adopted site raises it too.

**Cost.** One command to each cluster. After a restore of the log, refusals can also raise the serial past a pause that only an unreachable standby has stored, as interruptions can.

**Test.** `core` TestRestoredLogDoesNotStartASiteThatWasRefused.
