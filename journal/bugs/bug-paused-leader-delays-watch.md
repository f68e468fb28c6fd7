# A watch was stale for over 2 s when the leader paused during a rollback

**Found by** `split-ownership.yaml --scale 0.1 --seed 9` on 8 cores of a busy machine, in [one run of six](bug-link-cut-exceeds-two-seconds.md#fix).

**Symptom.** One watch of a group on the target was stale for 2,066 ms in step 8, where the target's leader pauses as it applies the rollback's epoch. No event was skipped.

## Cause

Neither the rollback nor the election. A fifth of that group had come back from an outage of 25 s, 3.4 s earlier. A scenario with only those steps and
1,500 such clients, and a log of each router action, showed clients that stayed on the paused node for up to 5.2 s. Few of them had an event to miss.

1. The dials that were pending during the outage all completed at its end, so a client could have two sessions to one node. When the active one fell silent,
   the watches moved to the other, and waited for a second timeout.
2. The driver and `HandleNotice` both report a session's first message, so a dial was two samples of delay. One is bounded by 400 ms, but two gave 1.2 s, and a margin of 2.3 s.
3. The first message after an attach counted the session's idle time as lateness. That raised one margin to 3.3 s.

**Wrong guess:** that the dial backoff had outlasted the outage. The router's simulation of that showed no delay.

## Fix

When an attached session misses its heartbeat, a spare session to the same node is silent too until it answers a probe. A dial is one sample, and lateness counts from the attach. No timeout changed.

In the reduced scenario the longest silence before a client left the paused node fell from 5.2 s to 1.6 s. That is one run each, and far more CPU time was stolen in the first: 159 s against 9 s.

**Cost.** One probe. After a slow dial, a client's first margin is at most 0.7 s unless the node announces a delay.

**Tests.** `TestWatchesSkipASecondarySessionOnThePausedNode`, `TestDialDuringAPartitionIsOneSampleOfDelay` and `TestIdleTimeBeforeAnAttachIsNoDelay` fail without the fix.

## Ten runs

The unchanged scenario at scale 0.1 on 8 cores of a busy machine, with this fix and [that of the reads](bug-spurious-retransmissions-delay-reads.md). All passed.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Longest wait or staleness in a fault, ms | 1,447 | 1,367 | 1,360 | 1,359 | 1,372 | 1,347 | 1,415 | 1,448 | 1,455 | 1,439 |
| Stolen CPU time, s of about 3,500 | 92 | 18 | 74 | 80 | 30 | 20 | 23 | 37 | 109 | 88 |

An earlier run of seed 3, with only this fix and a trace, **failed** with writes of 14.8 s. The shared disk then took up to 2.6 s for a log write, and was slow for all 13 Raft members.
