# A restore loses a pause that no cluster stored

**Found by** a model that reviewed the admitted limits. Both clusters are down at the `pause`, and the orchestrator is then restored from an earlier backup.

**Cause.** The pause existed only in the log entries that the restore discarded.

**Open.** Every surviving disk is the same as if there had been no pause, so no rule can tell the two cases apart. These options were considered, and not built:

| Option | Why not |
|---|---|
| Pause after each restart of the orchestrator's quorum | A restore looks like a restart, after which a run must continue unaided. |
| Store it on the bridges too | They have no disks, and a restore of the site restarts them. |
| Refuse a pause that no cluster stores | The operator could not hold a migration during an outage. |
| Exit 1, and keep the pause | The pause is in effect and on a quorum's disks. A script that pauses and then rolls back would stop halfway, in an outage. |

The result of such a `pause` was the same as that of a stored one. It now has a warning. That comes from the leader's view of the primary, so it is not in the log.

**Test.** `internal/knownissues/testdata/site/unstored-pause-is-lost.sh`, expected to fail; `core` TestPauseWarnsUntilThePrimaryStoresIt.

A copied or emptied log now [pauses the site](../observed-watermark.md#a-copied-or-emptied-log), and `core` TestLostLogPausesTheSite replaces the script.
