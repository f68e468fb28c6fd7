# An outage of over 3 s fails an npm client's first write

**Found by** a model tester of [the fix for probes](bug-npm-probe-blocks-keepalives.md), which caused it. With `f45320d` the write waited.

**Cause.** The first call of a connection may be the probe of an open circuit breaker, behind which keepalives wait. A server ends such a write from an outage of 3 s, with an unknown outcome.

**Failed attempt.** Holding a connection's first write once it has been sent, as other writes are held. One run of each, with 12 clients on real processes:

| | As it is | Attempt |
|---|---|---|
| First puts that failed while a quorum was paused for 5 s | 12 of 12 | 0 |
| Leases that expired without a `lost` event, when a gateway was killed, restarted, and cut off 15 s later | 0 of 28 | 19 of 29 |

**Partial fix.** A server notices an outage 0.5 to 1.5 s late, and sent every write of that period into it. A first write now waits until the store has answered a read.
If none is answered, the write is refused without effect at the same 3 s, and npm repeats it. In the same two runs, 0 of 12 puts failed and 0 of 120 leases expired.

**Cost.** One more quorum read for such a write, which a concurrent later write can overtake.

**Open.** The default retries are used up after about 5 s, and an outage that begins between the read and the commit still gives an unknown outcome. A server cannot tell the two cases apart. A breaker opens on failures that the server never sees, such as refused dials, and stays open until the host's next call, however late.
A paused quorum looks like the far side of a partition. A status after which npm repeats the write could execute it twice. An unknown outcome is the lesser harm than a second lock holder.

**Test.** `TestFirstNpmWriteIsNotSentIntoAnUnnoticedOutage`. `TestKnownIssueShortOutageFailsTheFirstNpmWrite` is an expected failure.

**Superseded** by [stock-refusal.md](../stock-refusal.md).
