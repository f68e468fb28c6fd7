# An override succeeds on a status from before the restore

**Symptom.** In one CI run, `TestRestoredSolePrimaryReusesNoRevisionAndEndsWatches` waited 120 s for a target that served nobody after `recover` had succeeded.

**Cause.** The test ran the override just after it had killed, reverted and restarted the nodes. `runTakeover` finishes at once if the latest status shows a working primary, and that status can predate the kill. The reverted cluster is then fenced, and no override follows. Nothing is lost, but the step's report is out of date.

**Evidence.** The failed run's logs were not kept. Twelve runs of the unchanged test passed. With a check of the epoch, the override succeeded without a new epoch twice in 48 runs, at epochs 2 and 4. A second override then worked, and all 48 passed.

**Fix.** Repeating the override in the test was withdrawn, because it hides the product's fault. A step that has had no effect now ends only once every recent status of both clusters was requested after the step began. That takes one poll, or up to 500 ms if a node has just stopped answering, and delays no effect. A probe of the primary was rejected: each step would have to judge the probed status a second time, and those of the standby would stay outdated.

**The same symptom elsewhere.** `member declare-destroyed` reported "no member waits" while the nodes' first poll of the missing member had yet to time out. It now asks again while a member is recovering without a leader and names no missing member, and after 8 s is refused [unless another member waits](bug-declaration-refused-beside-a-leaderless-member.md).

**Tests.** `TestOverrideIgnoresAStatusFromBeforeARestore`, `TestStepIsNotAlreadyDoneOnAStatusThatWasRequestedBeforeIt` and `TestDeclareDestroyedWaitsForTheFirstPollOfAStartingMember`.
