# An aligned tick delayed the heartbeats of idle sessions

**Found** by reading, and independently in a review, which measured it on a node. No release had it.

**How it showed.** An idle session's heartbeat came after 34.9 s instead of 30 s, 0.4 s before its client's timeout. With no `IdleInterval`, as from v0.1.0, it came after 10 s instead of 5 s.

**Cause.** [Sessions' timers are rounded down](../steady-clients.md) to 64 ms. The last tick of an interval was then a few milliseconds early, and the heartbeat waited for the next.

**Fix.** `isIdleHeartbeatDue` takes the tick that is nearest to the interval's end.

**Test.** `TestAlignedTicksSendAnIdleHeartbeatWithinItsInterval`.
