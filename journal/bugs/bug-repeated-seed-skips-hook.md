# A repeated seed skipped its hook

**Found by** a model tester.

**Symptom.** After a change of the bridges, `seed --dry-run` said "already done". `seed` then erased the standby, and
asked no hook.

**Cause.** The dry run, the hooks and the gates for memory and disk asked whether the standby had a copy, and the step
whether it needed another.

**Fix.** All of them ask `findSeedReason`.

**Cost.** None.

**Test.** `core` TestSeedThatReplacesACopyPassesItsHooksAndGates.
