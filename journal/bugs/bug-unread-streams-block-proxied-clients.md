# Unread streams blocked the other clients of an HTTP/2 proxy

**Found by** a model tester, on real processes.

**Symptom.** Behind a proxy with one connection, 24 paused watchers stalled another client's watch without an error, and one unread range of 50 MB failed another client's read of 100 kB after 30 s.

**Cause.** The streams share one account. Above its share it waited for its own reader, and eviction applied only while the pool was short.

**Fix.** Small reservations pass a large one, and stalled streams are reset if they delay others. See [the decision](../shared-connections.md).

**Cost.** An HTTP/2 connection can hold two shares. A paused client with several streams can find the large ones reset.

**Tests.** `shared_connection_test.go` in `internal/wire/etcdapi`, and `TestSmallReservationsPassALargeOneWithinASecondShare`.
