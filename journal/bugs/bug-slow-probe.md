# A probe slower than 400 ms never completed

**Found by** a model tester of the migration. After a restart of all processes with 450 ms fsyncs, nothing was served for 60 s.

**Cause.** The orchestrator repeats an unanswered command after 400 ms under a new id, and accepted only the answer to the latest.

**Fix.** A probe accepts the answer to any of its repetitions that is newer than the one it has. The same case now serves after about 2 s.

**Cost.** None.

**Test.** `simulation` TestProbeThatIsSlowerThanItsResendCompletes.
