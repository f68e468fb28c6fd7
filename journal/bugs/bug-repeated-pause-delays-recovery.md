# A loop of `pause` or `resume` delayed a recovery

**Found by** the model developer who fixed [refused steps](bug-refused-steps-delay-recovery.md), from reading. In the simulation, a site whose clusters had both restarted
did not recover while `pause` was submitted every 50 ms. On real processes, with 200 to 300 such calls of the API a second, the recovery took 4.0 s, and `rollback all` did not end in 30 s.
Eight loops of the commands were too slow to show it.

**Cause.** Each accepted step raises the site's `Version`, which made a proposed decision stale and restarted the probes.

**Fix.** The site counts how many of its latest versions only paused or resumed it. Probes and every command but a route update stay valid across those.
So does a decision that a pause would not have prevented, which is any but a forward step's. It is applied as if it had preceded them: they keep their pause flag, and their serials follow its own.
The recovery now takes 1.2 s, as without the loop, and the rollback 5.7 s instead of 2.0 s (one run each).

Keeping `Version`, as a refused step does, was rejected: a pause must invalidate a proposed promote. Ignoring only a repeated step leaves a loop that alternates.

**Cost.** Two fields in log format 3.

The same loop [starved steps](bug-repeated-pause-starves-steps.md).

**Test.** `simulation` TestRepeatedPausesAndResumesDelayNoRecovery; `core` TestDecisionThatIgnoresPausesIsOrderedBeforeThem, TestPauseInvalidatesAProposedPromote
and TestResumeWithAnotherPlanInvalidatesEveryDecision.
