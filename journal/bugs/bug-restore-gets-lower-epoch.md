# A later restore got a lower epoch

**Found by** a model tester.

**Symptom.** Three restores within 100 s, the last without the orchestrator, got the epochs E, E+101 and E+6. Running
clients refused the last.

**Cause.** An informed restore took the highest epoch plus 100, which is ahead of the clock that an uninformed one uses.

**Fix.** The epoch is the next one above the highest, and takes effect only once the clock has reached it; see
[restore-gate.md](../restore-gate.md).

**Cost.** A restore or import takes up to 2 s longer. Within 100 s of such a restore by v0.3.0, a restore or override
waits for the rest of that time.

**Test.** `backup` TestUninformedRestoreOutranksEveryEarlierOne; `core`
TestOverrideWaitsUntilTheClockHasPassedTheSiteEpoch.
