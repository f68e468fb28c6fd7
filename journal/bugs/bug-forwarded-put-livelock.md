# A large forwarded put never returned on a slow link

**Found by** a model tester of the fixes to fencing and failure detection. With two bridges at 10 Mbit/s, a put of 1 MB through the standby had no reply in 30 s.

**Cause.** A `Confirm` waited behind the put's bytes, so the idle bridge won and the put was aborted. Its retry then delayed that bridge.

**Fix.** A bridge acknowledges the fragments of a slow request. A relay that has lost a `Confirm` keeps its calls until no large message has advanced for 500 ms.

**Second cause.** That left 10 to 13 MB for the bridges. A trace showed that both bridges' mirrors read the change, and that polls and confirmations waited behind those bytes in the
sender's kernel, for up to their timeout of 2 s. Each failover and the resulting detach sent the put again. Both ends of a replication connection now set `TCP_NOTSENT_LOWAT` to 64 KiB.

| Four runs of each, in pairs | Put, s | Sent to the bridges, MB | Stayed in sync mode |
|---|---|---|---|
| Before | 5.9, 5.1, 6.0, 6.2 | 12, 10, 12, 13 | 0 |
| After | 4.4, 2.9, 3.0, 3.3 | 8, 6, 6, 5 | 3 |

**Still open.** Three copies would do. While a bridge receives the change for its mirror, its `Confirm` is still late enough to lose, and no fragment of the put protects that relay any more. A detach also sends the put again,
although the primary is the same. The script `forwarded-put-livelock` ([since replaced](../test-suite.md)) shows it.

**Cost.** If a bridge goes silent during a large message, its calls move after about 500 ms instead of 200 ms. Large transfers wake their writer more often: the first seed of `shape-large-values` at scale 0.05 took
0.67 to 1.37 s (median 0.84) against 0.49 to 2.55 s (0.80), in five runs each on a busy machine. A seed at full size was not measured.

**Test.** `store` TestForwardIsAbortedOnlyAfterItsTransferStops; `wire` TestKernelQueuesLittleAheadOfAStatusPoll.
