# A gateway reported a watch as caught up before its events

**Found by** a model tester. Over a gateway's v1 protocol, `WaitCaughtUp` returned with 0 of 2,000 events, so an application took an empty cache for current.

**Cause.** `addWatch` listed every watch in `CaughtUp` at once. Forwarding and the router rely on that list too.

**Fix.** A pool's library also calls `OnReady` when a watch first catches up. The feed then delivers its buffer, and lists the watch. It merges into another feed only afterwards.

**Rejected:** a goroutine in `WaitCaughtUp` for each watch, which a herd would multiply by 100,000; polling at heartbeats, which delays every progress request.

**Cost.** A progress request of a new watch waits one round trip to a node.

**Test.** `TestWatchCatchesUpAfterItsEvents`. `TestProgressRequestsShareTheScansOfALargeSession` took every update for an answer to its requests, so it now first receives those that list the watches.
