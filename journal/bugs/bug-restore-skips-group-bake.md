# After a restore of the orchestrator, `run` skipped a group's bake

**Found by** a model developer, as what [the earlier fix](bug-interrupted-group-bake-is-skipped.md) left open.

**Symptom.** The orchestrator was killed during the last group's bake of 4 s, and restored from before the moves. The next `run` answered `already done` in 0.2 s.

**Cause.** The clusters hold a move, but only the log holds its pending bake.

**Fix.** The log records each planned group's route after its move. An adoption that finds a group on the target at another epoch makes the bake of the last such group pending.
One bake suffices, because it observes the whole site. The same `run` now takes 5.1 s, and the next 0.1 s.

| Rejected option | Reason |
|---|---|
| A bake after every adoption | Each restart of the orchestrator's quorum would repeat one. |
| Compare the epochs in every `run` | Each group would bake again after an upgrade or a restart of the primary. |
| Store the bake in the clusters | It changes a replicated command, and the end of a bake would wait for them. |

**Cost.** One field in log format 3.
`run` repeats one bake that had passed if the orchestrator's quorum restarts after a revision jump or a takeover, which raise the epochs, or after a move by an older build.

**Left open.** The baseline from before the move is lost with the log, so that bake measures a new one, and passes at a level that the move has raised.
Storing the baseline in the clusters would fix that, and was not tried.

**Test.** `core` TestRunBakesAMoveThatTheLogHasLost. `TestKnownIssueLostLogLosesTheBaseline` is an expected failure.
