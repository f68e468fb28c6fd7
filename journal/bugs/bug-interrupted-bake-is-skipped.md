# A repeated `run --retire` skipped an interrupted bake

**Found by** a model tester of the steps. The source restarted 1 s into the promote's bake of 30 s. The same command then retired it within 7 s.

**Cause.** The [earlier fix](bug-repeated-run-skips-failed-bake.md) recorded only a gate's failure.

**Fix.** The decision of a run's promote records the bake as pending. So does the adoption of a promote that the log lacks.

**Cost.** After the loss of the orchestrator's log, `run` repeats a bake that had passed, with a new baseline. `promote` and `retire` alone have no bake.

**Test.** `core` TestRepeatedRunRepeatsTheInterruptedBakeOfThePromote.
