# `member` advised a `resume` that was refused

**Found by** a model tester.

**Symptom.** After the only node of a cluster was replaced, the `next:` line said `cutover resume`, which the
orchestrator refused.

**Cause.** A plan without any earlier address of the primary needs `--replace-plan`.

**Fix.** The command compares the members with the running plan, and names the flag. It does not pass the flag itself,
because that would accept every other change in the file too.

**Test.** `cli` TestMemberNamesReplacePlanOnceNoEarlierAddressRemains.
