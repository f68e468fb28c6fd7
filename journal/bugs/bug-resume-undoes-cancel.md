# `pause` and `resume` undid a `cancel`

**Found by** a model tester.

**Symptom.** After either step a cancelled source waited for the orchestrator again at its next restart.

**Cause.** The [registration](../witnesses.md) ended only while the latest step in the history was the cancel.

**Fix.** The record keeps the cancel until a seed, or a plan with other endpoints. Skipping such steps in the history
was rejected: the `resume` that introduces the next plan must register the source.

**Cost.** A replica of v0.3.0 drops the new field, on which no entry's effect depends.

**Test.** `core` TestOnlyASeedUndoesACancel.
