# A YAML merge key bypassed the check for whole numbers

**Found** in a check of [the earlier fix](bug-scenario-ignores-plan-values.md). `{<<: {retention_bytes: 100000000.5}}` was accepted.

**Cause.** The check looked only at a mapping's own keys.

**Fix.** It resolves each key with the YAML decoder, which follows merge keys and aliases. There is no cost.

**Test.** Two rows of `plan` TestParseErrorsNameTheLineAndCause.
