# `run` migrated what a replaced plan had removed

**Found by** a model tester of the operator's tools. During a bake, `run --replace-plan` removed a later site, or exchanged a group.
The site was still promoted, and `pause` did not cover it. The removed group moved, and the added one did not.

**Cause.** A step listed its tasks once, and a submission visited only the sites of its own plan.

**Fix.** The leader adjusts the moves that have not begun. A submission with `--replace-plan` interrupts a forward step that waits for one of its sites on a site that the plan lacks.
Interrupting the whole `run` was rejected, because the manual says that a running step continues.
A second tester found that the first version moved all added groups together, and refused the sites after a removed one.

**Limit.** A removed site that has already started continues. Plans with different sites may share an orchestrator, so its absence from a file proves nothing.

**Test.** `step_scope_test.go` in `core`.
