# A restored standby served an uncommitted tail

**Found by** a model tester of [an earlier fix](bug-restored-standby-refutes-primary.md). The source was restored from a backup with 50 uncommitted puts and an uncommitted promote. An etcdctl watch received all 50.

**Cause.** That promote gave the backup the current epoch, which was all that the orchestrator required to resume a standby.

**What failed.** A rule on the status's acknowledged position. That is whatever the other cluster reports, so a primary that had passed the tail's end seemed to hold it.

**Fix.** A cluster retains its own changes until an acknowledgement matches their digest. A restarted standby that still retains any is fenced instead of resumed, and refutes no primary.
If it takes over instead, its gap now marks its uncertain revisions, as a primary's does (from feature version 3).

**Cost.** A source that restarts between its promote and the target's acknowledgement needs a new seed.

**Test.** `simulation` TestTailWithAnUncommittedHandoverIsNeverReleased; `state` TestTakeoverMarksOnlyAStandbysOwnRevisionsAsUncertain. The tester's script passed 5 of 5 runs.
