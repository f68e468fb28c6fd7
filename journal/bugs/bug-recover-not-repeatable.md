# `recover` could not be repeated

**Found by.** A model tester of the operator's tools.

**Symptom.** A second `recover --without-orchestrator` or `recover --discard` exited 1, and the former ignored `--json`.

**Cause.** Both checked only their precondition, which their own effect ends. The direct path printed its result by itself.

**Fix.** A standalone primary at an override's epoch, above the other cluster's, answers `already done`. The direct path prints the same
JSON as any step. A discard is done if the site's history holds one of the same revisions.

**Cost.** None.

**Test.** `TestRecoverWithoutOrchestratorLeavesTheMigration` in `internal/cli`.
