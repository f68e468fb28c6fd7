# A stock client's new keepalive stream waits behind its own calls

**Found by** a model's runs of `flow-greedy-etcd-group.yaml`, in which the greedy group lost leases; see [stock-overload.md](../stock-overload.md).

**Cause.** A busy server limits each connection's concurrent streams, and HTTP/2 cannot reserve one for keepalives.

**Partial fix.** The drain ends no keepalive stream while a server is busy.

**Then still open.** The client must open such a stream for its first lease, and after its server has failed.

**Test.** `TestFirstKeepaliveDoesNotWaitBehindItsClientsBacklog` was an expected failure.

**Failed fix.** [Shedding calls](../stock-call-shedding.md#reverted) passed that test, and lost hundreds of leases in the scenario. The drain is gone, so only those two cases remain.

**Fix.** A [server of our own](../own-http2-server.md) parks unary calls and never lowers the stream limit. The test now passes.
