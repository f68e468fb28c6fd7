# An upgrade restored a pause that was resumed

**Found by** a model tester of the operator's tools. A site is paused, the orchestrator is downgraded with empty directories, and `resume` succeeds. After the next upgrade the site is paused again.

**Cause.** The clusters store the pause with a serial. The older build neither reads nor updates it, so the upgraded log appears to have missed that step.

**Fix.** The clusters store the pause with the latest time in the pausing log's audit records. A `resume` with a later record ends it.
No `resume` in a backup of that log is later, whatever the clocks.

| Option | Why not |
|---|---|
| Let any `resume` in a log of the earlier format outrank the clusters' pause | A backup from before the upgrade can hold an older `resume`. Restoring it would lose a real pause, which is the worse error. |
| Drop the pause when a command with a higher ballot has no serial | A restored orchestrator sends the same command without any `resume`. |
| Compare the ballots of the pause and of the `resume`, which needs no clock | It was built, and passed the script. But the replay derives the second ballot, and the older build's checkpoint, after about 30 s, drops it. |

The script passed three runs of three with 50 s between the `resume` and the upgrade.

**Cost.** One field in the clusters' stamp. Two logs without a common history are ordered by their clocks: if these are set back between the steps, the earlier step wins.

**Test.** `core` TestResumeUnderTheEarlierRulesEndsTheClustersPause and TestResumeInAnEarlierBackupKeepsALaterPause.
