# After one fast clock and a restore, clients ignored every topology

**Found by** a model tester.

**Symptom.** The orchestrator's leader was an hour ahead during one step. After a later restore, a running client
followed no move.

**Cause.** A topology's version was one machine's clock, and a restore dropped the topology, so versions began again at
the true time.

**Fix.** The orchestrator and `member` use the median clock. A restore records the highest version that any party
reports, and the next topology exceeds it. Keeping the topology itself would have sent new clients to the lost
addresses.

**Cost.** None.

**Test.** `core` TestTopologyVersionIgnoresALeadersWrongClockAndExceedsARestoredOne; `membership`
TestTopologyVersionIgnoresOneWrongClock; `backup` TestRestoreRecordsTheHighestTopologyVersion.
