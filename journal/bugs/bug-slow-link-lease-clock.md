# A slow link slowed the lease clock

**Found by** a model tester of the core. In sync mode with a round trip of 300 ms, a dead lease with a TTL of 30 s lasted 65 s, and so would its lock.

**Cause.** Each tick waited for its own release, and counts at most 250 ms. Any steady release time above that lost the difference.

**Fix.** As many ticks may be unreleased as fit in two of the link's shortest round trips. On a link below 50 ms that is none, as before.
That no lease ends early does not depend on it: a tick still names the reading that it follows, and counts no more than the time since that was proposed.
A larger tick was rejected, because every lease's deadline includes two.

**Cost.** After a slow link is lost, the clock runs on for up to two round trips, at most 0.8 s. Above a round trip of about 1 s it is still slow.

A later measurement added the delay to a running link, and sampled the clock for 24 s, once each. The cause of the stop was not traced.

| Round trip | 0.8 s | 1.1 s | 1.4 s | 2 s | 3 s |
|---|---|---|---|---|---|
| The clock's rate in the last 9 s | 61% | 44% | 36% | 0 | 0 |

**Tests.** `store` TestLeaseClockKeepsTimeOverDelayedLink. TestKnownIssueLongRoundTripSlowsTheLeaseClock is an expected failure.
