# `pause` suspended the gates

**Found by** a model tester of the steps. Leases expired for 25 s during a paused bake. The group moved back only after `resume`.

**Cause.** A paused move or bake did not evaluate its gates. A related lead: a resumed `run` accepted a comparison from the start of its pause.

**Fix.** Both evaluate their gates during a pause, without advancing. A resumed `run` compares again.

**Cost.** Maintenance that fails a gate for `gates.rollback_after` now ends a paused `run` too.

**Tests.** `core` TestFailingGateMovesAGroupBackDuringAPause and TestResumedRunComparesTheClustersAgain.
