# An override succeeds on a status from before the restore

**Symptom.** In one CI run, `TestRestoredSolePrimaryReusesNoRevisionAndEndsWatches` waited 120 s for a target that served nobody after `recover` had succeeded.

**Cause.** The test ran the override just after it had killed, reverted and restarted the nodes. `runTakeover` finishes at once if the latest status shows a working primary, and that status can predate the kill. The reverted cluster is then fenced, and no override follows. Nothing is lost, but the step's report is out of date.

**Evidence.** The failed run's logs were not kept. Twelve runs of the unchanged test passed. With a check of the epoch, the override succeeded without a new epoch twice in 48 runs, at epochs 2 and 4. A second override then worked, and all 48 passed.

**Not fixed** (README, O21). Repeating the override in the test was withdrawn, because it hides the product's fault. The step should finish only on a status that was requested after it began.
