# One client's blocked calls starved the other congested clients

**Found** by reading, and shown in a test of the scheduler. It was not run on processes.

**Cause.** Connections whose calls time out share a [window](../stock-congestion.md) of at least 96 calls, which grows only as calls end. A large read waits in its slot for its connection's share of the reply budget. So one client that read no replies could hold the whole window until its deadlines. Any other client joined that window after one slow call, and stayed in it, since its calls then timed out too.

**Fix.** A connection that holds no slot of the window may start a call while fewer than 96 connections hold any. Waiting connections keep their order.

**Rejected:** a limit of half of the window for each connection, which two clients defeat, and a reserved slot for each, which is what the window replaced.

**Cost.** Up to 95 more calls run at once. It takes 96 blocked connections to hold the window now.

**Test.** `TestBlockedCallsOfOneLaneDoNotStarveAnotherCongestedLane`.
