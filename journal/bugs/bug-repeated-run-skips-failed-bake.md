# A repeated `run --retire` skipped the bake that had failed

**Found by** a model tester of the steps. Lease expiries failed the promote's bake. The same command then retired the source within 7 s, while they continued.

**Cause.** A promote that is already done has no bake, and nothing recorded that its bake had failed.

**Fix.** The record keeps that failure and its baseline until such a bake passes. Baking before every retire was rejected: `run --retire` after a successful `run` would wait again.

**Cost.** If the higher rate is normal, `run` fails until its gate is raised. `retire` alone has no bake.

**Test.** `core` TestRepeatedRunRepeatsTheFailedBakeOfThePromote.
