# A repeated `run --retire` skipped a group's interrupted bake

**Found by** a model tester of the operator's tools. With `promote_first`, the source restarted 1 s into the last group's bake of 15 s. The same command then retired it in 2 to 4 s.
It also skipped the bake of a promote that a leader of feature version 2 had decided.

**Cause.** The [earlier fix](bug-interrupted-bake-is-skipped.md) recorded only a promote's bake, and only with that promote's decision.

**Fix.** A run's move records its bake and baseline too. A bake that finds no record of itself adds one.

**Cost.** One field in log format 3. It held one group, which [was too few](bug-rollback-of-other-group-skips-bake.md). Only the log holds it, so a restore from before the move needed [another fix](bug-restore-skips-group-bake.md).

**Test.** `core` TestRepeatedRunRepeatsTheLastBakeAfterADetach.
