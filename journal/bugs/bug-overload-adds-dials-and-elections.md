# An overload can add dials and an election (open)

**Found by** a model's comparison of the documents: flow control promises that an overload adds "no dials, copies or elections", and describes three rules that do.

| Trigger | Reaction | Bound |
|---|---|---|
| A renewal times out | The client dials another node for its renewals. | The dial backoff; other requests and watches stay. |
| A node's delay exceeds twice the shared slowness by 100 ms | It asks clients to leave. | 40% of them a second, and none if another node is slow too. |
| The leader's slowness exceeds twice the median by 100 ms for 1 s | It hands over. | Not in its first 10 s. |

**Cause.** A client or peer sees only delay. A node with more than its share of an overload looks the same as one that is throttled or loses packets, and that one must be left.

## Why the rules stay

Deleting them would keep this promise and break stronger ones. Without the first, [1,183 renewals were applied past their deadline](bug-overload-loses-live-lease.md) in one run, against none with it.
Without the others, one slow machine delays its clients, or as the leader all clients, for as long as it is slow.

A standing session on a second node would avoid a client's first dial, but double the nodes' sessions and heartbeats at all times. It was not built.
Raft cannot move the leadership without an election.

**Tests.** `route` TestKnownIssueOverloadAddsDials and `consensus` TestKnownIssueOverloadedLeaderCausesAnElection, as expected failures. Both first require no reaction to an even overload.
