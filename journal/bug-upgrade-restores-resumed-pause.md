# An upgrade restores a pause that was resumed

**Found by** a model tester of the operator's tools. A site is paused, the orchestrator is downgraded with empty directories, and `resume` succeeds. After the next upgrade the site is paused again.

**Cause.** The clusters store the pause with a serial. The older build neither reads nor updates it, so the upgraded log appears to have missed that step.

**Open.** These options were considered, and not built:

| Option | Why not |
|---|---|
| Let a `resume` in a log of the earlier format outrank the clusters' pause | A backup from before the upgrade can hold an older `resume`. Restoring it would lose a real pause, which is the worse error. |
| Drop the pause when a command with a higher ballot has no serial | A restored orchestrator sends the same command without any `resume`. |

Another `resume` ends the pause.

**Test.** `internal/knownissues/testdata/operator/upgrade-restores-resumed-pause.sh`, expected to fail.
