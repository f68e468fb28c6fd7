# Refused steps delayed a recovery

**Found by** the audit, once it [asserted waits](bug-weakened-tests.md).

**Symptom.** Both clusters restarted during a promote, on a disk whose syncs took up to 0.5 s. The takeover came 18 s after both had
quorums again. Meanwhile the audit's operator repeated a refused `seed` about twice a second.

**Cause.** Every submission raised the site's `Version`, even a refused one. That made a proposed decision stale, dropped the commands that were
not yet sent, and restarted the probes of both clusters. A recovery needed a gap between two refusals that was longer than all of these.

**Fix.** A submission that is refused at once changes only the history and the audit log, and now keeps `Version`. Replicas must agree on which
decisions are stale, so this applies only from log format 3.

**Cost.** None.

**Test.** `TestRefusedStepsDelayNoRecovery` in the simulation never recovers without it. On real processes, with eight loops of a refused step,
writes resumed 7.5 s after a restart of both clusters without the fix and 3.2 s with it, in one run each on a busy machine.

An accepted `pause` or `resume` raises `Version`, so a loop of those needed [another fix](bug-repeated-pause-delays-recovery.md).
