# A restored plan kept a detached site async

**Found by** the model that fixed [a related bug](bug-restored-plan-blocks-reattach.md), from reading. The operator removed `async_reverse_mirror` while the source was down,
and the orchestrator was then restored. The source returned and was never reattached, so the site could not survive the loss of its target.

**Cause.** The new plan existed only in the lost part of the log. The clusters looked the same as those of a site that is meant to be async.

**Fix.** The [step stamp](bug-clusters-know-no-steps.md) says whether the plan selects sync mode, and any step that changes that takes a serial.
An adoption that finds such a stamp ahead of its log clears the setting, unless a step has confirmed the plan since the restart.

Reattaching after every restore was rejected: it puts the link's delay on each write of a site that chose to avoid it. A stamp never sets `async_reverse_mirror`,
because a cluster's stamp can be old too, and a wrong detach costs the lossless rollback. `MayLackPlan` stays, for clusters below feature version 3.

**Cost.** One field of feature version 3, and one of log format 3. The plan's other settings still return with the log.

**Test.** `core` TestRestoredLogLearnsThePlannedModeFromTheClusters.
TestKnownIssueRestoreLosesAnUnstoredRemovalOfAsyncReverseMirror is expected to fail: a primary that is down stores no stamp, as with [a pause](bug-unstored-pause-is-lost.md).
