# A loop of `pause` or `resume` delays a recovery (open)

**Found by** the developer who fixed [refused steps](bug-refused-steps-delay-recovery.md), from reading. In the simulation, a site whose clusters have both restarted
does not recover while `pause` is submitted every 50 ms. It has not been run on real processes.

**Cause.** Each accepted step raises the site's `Version`, which makes a proposed decision stale and restarts the probes.

**Not attempted.** These steps cannot keep `Version` as a refused one does. They change `StepSerial` and `IsResumed` in the record, which a decision replaces whole,
and a pause must invalidate a proposed promote. A fix must move those fields out of the record, and give the probes a counter of their own.

**Test.** `simulation` TestKnownIssueRepeatedPauseDelaysARecovery is an expected failure.
