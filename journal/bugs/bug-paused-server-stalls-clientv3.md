# A paused server stalls clientv3 (open)

**Found by** a model tester of the clients, in a recorded migration. With one gateway paused for 17 s, a clientv3 call waited 12 s, and a lease with a TTL of 5 s was lost.

**Cause.** clientv3 3.7.4 sends calls in turn to every connection that gRPC considers ready. A paused process's kernel keeps its connections open, so only the client's pings
can end one. They are off by default, and grpc-go raises their interval to 10 s (`KeepaliveMinPingTime`).

**Why no server can fix it.** The paused server sends nothing, and the others have no part in its connection. Neither of these was built:

- A watchdog that kills a paused gateway covers neither a stalled machine nor a cut path, and turns each write in flight into an unknown outcome.
- A minimum TTL of 25 s would save only the leases of clients that ping, and would delay the takeover of every dead holder's lock.

**Test.** `TestKnownIssuePausedGatewayStallsClientv3` in `internal/gateway` is expected to fail. Its reads succeed before the pause.
