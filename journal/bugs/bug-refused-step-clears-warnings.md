# A refused step cleared warnings

**Found by** a model tester of the operator's tools. `move typo` reset `cutover_site_step_interrupted` and the `undone` warning.

**Cause.** Both used the last entry of the history.

**Fix.** Both use the last step that was not refused.

**Cost.** The status has a new field, `before_refusal`.

**Test.** `core` TestUndoneWarningOutlastsARefusedStep.
