# Too early a backup time made a later restore assign lower revisions

**Found by** a model reviewer and a model tester.

**Symptom.** A restore with too early a `--backup-time` (known issue L1), or of a file that one slow clock had dated,
continued ahead of the clock. The next restore then gave a lock a token that was 3.6 billion lower.

**Cause.** A restore adds the backup's age to its revision, in case that history was ahead of the clock. It trusted any
age, and a node dated the file with its own clock.

**Fix.** A node dates the file with the median clock. A stated time cannot precede a recorded one. If the revision is
not ahead of the clock, a stated time adds nothing, and neither does a recorded one that precedes the file's last
revision bump. A restore also exceeds the revision that the orchestrator, a gateway or a former node reports, which
covers clocks that are all behind while such a party runs. What remains needs a bump with most clocks wrong; see
[bug-clock-set-back.md](bug-clock-set-back.md).

**Cost.** After a bump with most clocks ahead, a restore just after the clock has passed the backup's revision no longer
adds the age.

**Test.** `backup` TestTooEarlyBackupTimeDoesNotOutrankALaterRestore,
TestSlowClockAtTheBackupDoesNotMoveARestoreAheadOfTheClock and TestRestoreWithEveryClockBehindOutranksAReportedRevision.
Only the reproduction checks the median.
