# After one short stall, the gateways' renewals kept etcd overloaded

**Found by** the [runs at full size](../etcd-at-full-size.md), with 60,000 leases.

**Symptom.** A stall of under 1 s took the source from 3,400 writes/s to about 50, for good, and the leases expired. That happened before any step, and once without any scheduled write.

**Cause.** Each reaction to a slow renewal added work for etcd.

- A leader without an answer for 300 ms got no new call, so renewals went to followers. A follower forwards each in an HTTP request. Followers spent 65% of their time in system calls, and the leader a third in accepting TLS connections.
- clientv3 repeats an unanswered renewal twice a second. A gateway sent every copy, in up to 68 concurrent batches of 64 streams.
- With TLS, etcd serves gRPC through `net/http`, whose scheduler searches all streams of a connection for each frame. That took 10 to 18% of a member's time, and idle streams count too.
- Each stream that waited 200 ms asked for its lease's remaining time: 190,000 such calls reached one leader, beside 107,000 transactions.
- Eight workers made batches small, and a batch takes up to two transactions.
- A large batch read its anchors 100 at a time, in sequence and twice. The first fix made batches larger, and so this worse: at 1,700 writes/s, clients lost leases while no write waited 3 s.

Once leases expire, etcd 3.5 commits its database for each revocation, so it does not recover.

**Fix.**

- Renewals, inspections of leases and proposals stay with a leader that is only slow. They leave it when it fails or is deposed.
- One worker sends batches. A spare one starts only while fewer than 2,048 renewals are in progress, and a batch renews each lease once.
- A batch renews up to 32 chunks of 100 leases at once, each on 32 streams. A bridge has a stream for each four leases. Streams that were idle for 1 s are closed.
- A lease is not inspected while its last answer gives it over a second.

etcd's own `too many requests` appeared in these runs. It has the code `Unknown`, so a gateway reported an unknown outcome. It is now a refusal without effect.

**Cost.** A renewal can wait 50 ms for a worker, and for a whole batch under overload. If only the link from a gateway to the leader fails, new renewals wait up to 1.2 s instead of 0.3 s, as those in progress did.

**Tests.** `gateway_renewer_test.go`, `TestSlowLeaderKeepsItsRenewalsUntilItFailsOrIsDeposed` and `TestRefusalOfABackloggedMemberIsNoUnknownOutcome` in `internal/cluster/etcd`.
Each of ten parts of the fix was later removed in turn. The tests caught nine. None noticed a `Renewer` that inspects every slow lease, which `TestSlowRenewalOfALeaseWithTimeLeftIsNotInspected` now does.
