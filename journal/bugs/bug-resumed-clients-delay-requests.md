# Clients took unread heartbeats for silence when 4,000 others resumed

**Found by** `split-ownership.yaml` at full size on an otherwise idle 32-core machine.

**Symptom.** 4,000 clients resumed together after a pause of 25 s. A write took 2,127 ms, and eight dead leases outlasted their TTL by up to 7.2 s. Every invariant held.

**Cause.** A trace of the dials showed that about 20,000 clients which had not been paused took their nodes for silent too. They share their processes with the resumed ones.
There the readers queue for the CPU while timers still fire on time, so the deferral of deadlines, which needs a late timer, did not apply. Each dial lengthened that queue.
`f45320d` has the same defect. It dialed less, 22,000 times against 32,000, probably because a late message prolonged its timeouts without a second node's corroboration.

The late expiries probably follow from the burst. The resumed clients' leases of 30 s are renewed late, which [defers their group's expiry](../lease-deferral.md) for as long again as the burst lasts.

**Fix.** Once the active session has been quiet for the silence timeout, the client peeks at its socket. Unread bytes count as an arrival.
The harness's partitions leave bytes in the socket, so they now hide them, as a real partition would.

| Longest write in that burst | `f45320d` | Before | After |
|---|---|---|---|
| Full size | 426 ms | 2,127 and 1,653 ms | 1,718 ms |
| Full size, under a profiler | 1,181 ms | 2,416 ms | |
| Scale 0.15 on 8 cores of a busy machine, traced | | 4,007 ms; 4,875 dials | 1,676 ms; 933 dials |

**Left open.** The one run at full size after the fix passed, with about 15% of the CPU time stolen. That shows too little slack to remove the known issue.

**Cost.** One system call for each step of the router while the active session has been quiet for 900 ms.

**Test.** `TestUnreadHeartbeatsCauseNoDial` and `TestPartitionHidesUnreadData`.
