# The dashboard looked healthier than the site

**Found by.** A model tester who used the dashboard in a browser.

**Symptom.** The overview stayed green without a target or bridges, and said `promote: done` after a forced rollback. A cluster at 2 of 5
was `ready`. Rollback was `available` with nothing to undo, a promote's old result claimed that it was, and the next command blamed the
source for a lost target.

**Cause.** The overview had no mirror or alerts. The other texts described the last known state, or the past, as the present.

**Fix.** The overview has both columns. `step_warning` marks a step that a recovery has undone, the phase is `no quorum`, and a rollback
that would change nothing is `unnecessary`. A promote reports sync mode, and the advice to repair the source needs a working primary.

**Cost.** A script that waits for `available` right after `seed` must accept `unnecessary`.

**Test.** `TestOverviewAgreesWithStatus` in `internal/dashboard`; `TestStatusAfterAForcedRollback` and
`TestNextCommandNamesTheClusterThatBlocksWrites` in `internal/orchestrator/core`.
