# Four faults that stock clients also have with etcd

## Problem

Four known issues were blamed on stock clients, but several of their cases had never been run on etcd. If etcd does better in one, the fault is ours.
The comparisons use etcd 3.7.4 with five members, one run each. `TestClientLimitsAreTheSameAsWithEtcd` repeats six deterministic cases on one etcd member, a node and a gateway.

## A repeated write

| Case | etcd | cutover |
|---|---|---|
| npm `etcd3` loses its connection, or the reply misses the deadline of an attempt | twice | twice |
| an attempt of clientv3 is cancelled, as by a proxy's reset (an interceptor stands for the proxy) | twice | twice |
| npm with a deadline of 2 s on all five members, three of them paused three times for 3 s | 10 of 152 puts | 2 of 150 |
| the same, with an event loop that lags 150 ms | 10 of 154 | 5 of 156 |

We looked again for an identity of a write in what the clients send. npm builds each attempt from the same payload and metadata, with a new deadline; clientv3 adds nothing to a repetition.
An application's own second write looks the same, so deduplication would [lose writes](bugs/bug-stock-write-repeated.md). A server can only answer before the client gives up. It now also does so
after 2 s of outage and [before it stops](stock-refusal.md).

## A repeated or early event

| Case | etcd | cutover |
|---|---|---|
| a clientv3 watch from now reconnects before its first event | the preceding change | the same |
| clientv3 3.5.7 requests progress after an event, and its server restarts | the event twice | the same |
| the same without the request | once | once |

Besides the [earlier options](bugs/bug-stock-watch-resumes-early.md), we traced one more through clientv3's source: a second `created` response, which the application would not see. The client gives it to
the next watch that is resuming, or drops it. For 3.5.7, a progress revision one higher would make 3.5.8, which declares the same version, skip a change.
Since a server sends no unrequested progress response, a graceful restart shows the first case too, as with etcd.

## A silent server

Twelve npm clients and twelve `etcdctl lock` without pings, each with a TTL of 20 s, listed a faulty and a healthy member. The table counts what still worked after 35 s. About half had picked the faulty one.

| Fault | Server | npm watches | npm leases | clientv3 leases |
|---|---|---|---|---|
| paused | etcd | 6 | 9 | 5 |
| paused | cutover | 7 | 8 | 4 |
| packets to it dropped | etcd | 12 | 6 | 6 |
| packets to it dropped | cutover | 12 | 9 | 6 |
| packets to it dropped | with pings | 3 | 9 | 5 |
| packets to it dropped | with pings and a reset | 10 | 8 | **12** |
| dropped both ways | etcd | 4 | 7 | 5 |
| dropped both ways | with pings | 4 | 12 | 7 |

The attempt was a server that pings after 5 s of silence and closes the connection 3 s later. An ordinary close made things worse, probably because its FIN waits behind the unacknowledged ping:
the watches that had still been getting events stopped. With `SO_LINGER` 0 the reset arrives, and clientv3 keeps every lease. npm does not, because it picks the same host again and waits for the
connection without a timeout. We did not explain the 12 npm leases of the last row; pings cannot have reached those clients.

**Not kept.** It helps one library in a cut of one direction, and nothing in a pause or a full cut. In exchange, every client that stalls for 8 s would lose its connection, after which npm
repeats its writes in flight and clientv3 resumes watches early. That trades a stall for wrong answers.
