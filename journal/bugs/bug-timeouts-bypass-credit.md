# Requests that timed out bypassed the credit

**Found** in [overloads with deadlines](../overload-with-deadlines.md), and traced with counters in each process.

**How it showed.** Through gateways, the library completed under a tenth of the capacity, and its writes still timed out 5 s after the overload. Later in one traced burst, a generator sent 20,000 to 46,000 requests a second, of which under 1,000 were answered in time. A gateway read as many cancellations as requests, and its round trip to a node grew to 12 s, and to 22 s in another run.

**Cause.** The credit was meant to keep a backlog in the client. Three things let it out.

1. A call that timed out returned its credit at once, although its request and its cancellation were still in the sockets, the gateway's outbox or a batch. The replacement joined the same queues, so nothing bounded them.
2. A client without a usable session had a credit of 4,096. Its next session got the whole backlog.
3. A node lowers the credit only for a wait in its own admission queue. 2,000 clients had about 20 requests of each kind, which is several seconds of work. When those wait in a gateway or for the other cluster, the node sees no reason to lower it.

**Fix.**

1. A cancelled request counts against its session's credit until the node has ended it. One call of each kind may always be in progress.
2. The last credit applies while there is no session.
3. Each timeout of a request that was sent at least 1 s before lowers the client's own limit by 4, down to 2. A reply raises it by 1, or by a quarter if it took over 250 ms and a quarter of its timeout. The limit ends 10 s after the last timeout. The clients inside a gateway have none, because one application's short timeouts would limit the others.

| Rejected | Why |
|---|---|
| A limit that follows the latency | It would throttle a client whose round trip is near its timeout, although none of its calls fails. |
| Halving the limit at each timeout | With 1% of timeouts on a slow link, it would stay near 12 requests. |
| Counting the cancelled requests of all sessions | After a failover, those on the failed node would hold the new session's credit. |

**Wrong guess:** that the first two would do. With them the writes still timed out after the burst, in both of two runs on a busy machine.

**The first version counted every timeout,** and a model tester showed that it could throttle a client for good. With batches of 100 reads, a timeout of 200 ms and a round trip of 50 ms, 93% failed after one short fault. The later calls of a batch waited for the limit, were sent with less than a round trip left, and lowered it again. One read a second with a timeout of 20 ms did the same. So a client whose timeouts are under 1 s has only the first two rules. The measured overloads precede that change.

**Cost.** After an outage in which calls timed out, a client starts again from 2 requests of each kind, and doubles that with each round trip. A client that loses more than 1 call in 17 to timeouts, and whose replies are slow, is throttled.

**Tests.** `TestCancelledRequestHoldsItsCreditUntilTheNodeEndsIt`, `TestClientWithoutASessionKeepsItsLastCredit`, `TestTimeoutsLowerTheNumberOfRequestsInProgress`, `TestTimeoutsOfOneApplicationDoNotLimitAGatewaysPool` and `TestTimeoutLimitFollowsTimeoutsAndReplies`. The simulation runs the limit, but not the first rule. With the limit, it keeps its throughput even without the node's target queueing delay, so that mutation is now caught by the late recovery.
