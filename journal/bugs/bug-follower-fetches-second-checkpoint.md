# A follower fetched a second checkpoint

**Found by** CI: `TestLaggingFollowerFetchesOneCheckpointUnderLoad` failed now and then. A model tester traced it, and wrote both fixes. It never failed in 1,092 plain runs, and did in 4 of 720 once the leader's loop was delayed at random.

**Two causes.**

1. Raft creates a snapshot offer while the loop handles a rejection, but the offered index entered `resumeIndexes` only at the next flush. A trim in the same step dropped the log after the offer. The loop now flushes before it trims.
2. A follower whose own log began after the leader's offer retained nothing for the fetching member, and could then become the leader. Every node now keeps the log for any connected member, up to the limit.

An earlier entry, [flaky-tests](../flaky-tests.md), says that the transfer's pin prevents the first. `resumeIndexes` had replaced the pins.

**Cost.** A connected member that is stuck holds up to the retention limit on every node.

**Tests.** `TestTrimInTheStepOfAnOfferKeepsTheOfferedLog`. `TestRetentionKeepsTheLimitForAConnectedMemberThatTheLogNoLongerReaches` replaces a test that required the second fault; it asserts the exact first index at the same five steps, and one more. Both failed 3 of 3 runs without the fixes.

**Open.** A follower never catches up while more log is written during one transfer than the limit retains.

The other intermittent failure, of the lease clock's grace, has [its own fix](bug-false-grace-delays-expiry.md). A second proposal, to sample the first recovered view, was not applied: it covers no further case, and misses a restore.
