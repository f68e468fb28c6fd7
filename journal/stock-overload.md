# Stock etcd clients in an overload

## Problem

A stock client takes no credit, and repeats a write after `DeadlineExceeded`. It must be held, then told the truth, and must not starve other groups or its own keepalives.

## The answer

etcd 3.7.4 refuses a proposal with `etcdserver: too many requests` when its apply lags (`v3_server.go`). clientv3 repeats only `Unavailable`, for reads, grants and revocations, and a context error while its
own context lasts (`retry.go`, `retry_interceptor.go`). So that error, with `ResourceExhausted`, reaches the application at once and means "no effect". Any unresolved copy makes it `request timed out`.

A gateway's pool retries without end, and cannot say afterwards that nothing happened. The gateway therefore has an admission queue of its own in front of the pool, and sheds only there.
The harness repeats a shed request with the same value, so the checker would find one that had taken effect.

## Admission was not enough

**Wrong guess:** that a fair queue would protect library groups. grpc-go starts a goroutine and decodes the request before any queue sees it. In a profile of a source node with 12,900 goroutines,
that took about 60% of the CPU, mostly for fresh stacks and heap.

| Option | Verdict |
|---|---|
| Refuse at once past a count | Not built. Each refusal still costs a goroutine, and an application that retries adds more. |
| Stop reading the socket | Not built. Keepalives would wait behind the calls. |
| A small fixed `MAX_CONCURRENT_STREAMS` | Not built. Some clients open a stream for each watch. |
| Lower that setting on a busy server | Built. grpc-go has no call for it, so the connection inserts the frame between two of grpc-go's. |

One stock group at 35 times its rates, scale 0.025, the source on one core. One run each, alternately:

| Calls that a server aims for | Light groups' longest wait, s | Completed a second, by thirds | Leases lost | Stolen |
|---|---|---|---|---|
| no limit | 8.9 | 4,461, 3,211, 4,737 | 0 | 0.3% |
| 4,096 | 2.5 | 5,492, 6,555, 7,010 | 1 | 0.2% |
| 1,024 (kept) | 1.1 | 6,829, 8,561, 6,319 | 0 | 0.5% |

The cost is that a few connections on a long link get at most about 1,024 calls for each server and round trip. That was not measured.

## The drain

A *new* keepalive stream waits behind its connection's backlog. `flow-greedy-etcd-group.yaml` starts its second overload just after the stock clients' move, while the drain is ending their streams,
and lost 50 of the greedy group's 375 leases. With no keepalive stream ended on a busy server, it lost 0 and **10** (0.0% and 0.5% stolen). Light groups waited at most 1.2 s in all three runs, and lost none.
At twice that scale and without credits, the greedy generator itself ran out of CPU, and clientv3 gave up 1,429 leases.

## The remaining losses

The scenario was cut to its second overload, at 45 times the rates, and the generator logged how long each keepalive stream took to open.
Four runs of the unchanged scenario had lost nothing. All runs here are at scale 0.025 on 4 cores, two at a time, with at most 0.5% stolen unless noted.

**Wrong guess:** that a server ended a stream just before it became busy. There were two other causes.

1. **The node that ends a stream is not the server that gets it.** The gateways saturate first and recover last. A node that was not busy ended a stream
   2.5 s into the overload, and its replacement waited 11 s on a gateway's connection. A node may not dial a gateway, so each bridge's status poll now tells the nodes
   whether its gateway or any node is busy.
2. **A connection that opened during the overload kept a credit of 4,** while the others had about 20: a share in proportion to use never grows on a full server.
   A restarted client thus built a backlog before its first keepalive stream, which waited up to 16 s. An equal share is now the minimum.

| Build | Greedy clients restart | Leases lost | Longest wait for a stream, s |
|---|---|---|---|
| before | hourly | 0, 12, 7, 10, 0, 0 | 1.7, 14.4, 7.5, 8.7, 7.3, 1.2 |
| first fix | hourly | 0, 0, 0, 0 | 4.4, 0.4, 0.0, 0.4 |
| first fix | each minute | 15, 16, 21, 191 (1.5% stolen) | 13.0, 9.3, 13.8, 16.0 |
| both | each minute | 0, 0, 0, 0 (1.5% stolen) | 2.5, 1.4, 1.8, 2.1 |

The run that lost 7, and the wait of 4.4 s, were the second cause. The run that lost 191 also ran its generator 2.6 s late. With both fixes the whole scenario lost nothing with
seeds 1 to 4 and met its limits; light groups waited 1.2 to 1.5 s. A limit now also ends when its server is no longer busy, since a distant client's credit might never grow by use. That was not measured by itself.

**Rejected:** suspending each connection's limit every 2 s or so, which would bound the wait of any new stream (15c23d4, reverted by 8b3d8c3). At 55 times the rates, one run each:

| While the limit is suspended | Leases lost | Light groups' longest wait, s | Completed a second, by thirds |
|---|---|---|---|
| never suspended, without either fix | 0 | 1.2 | 8,944, 10,002, 9,429 |
| refuse past 2,048 calls | 197 | 11.3 | 4,503, 3,104, 5,488 |
| refuse past 4,096 calls | 226 | 3.1 | 6,739, 3,188, 5,228 |
| refuse nothing | 0 | 3.0 | 11,718, 8,248, 5,080 |

Goodput fell to a third with refusals, probably because every refused call returns a second later.

**Left:** HTTP/2 cannot reserve a stream for keepalives. A client with its own backlog still waits if its server dies, or if it takes its first lease late in an overload.

## Short TTLs in the drain

With a TTL of 2 s, `shape-lease-churn` lost 1 lease and `shape-link-delay` lost 2, each during a move of the stock clients. These were not traced, but clientv3's timers explain them: it renews up to 1.17 s after
an answer, and reopens a stream 0.5 s after its end, which leaves 0.33 s for the renewal. The drain now ends such a stream only within 0.3 s of an answer.
With 130 ms on the link, where writes took over 2 s, it lost 1, 0 and 0 leases against 0, 46 and 0 before, with 11.5%, 4.7% and 1.9% stolen. That is too noisy to prove the gain, and such a TTL remains marginal.

## The shapes through stock clients

`--client etcd`, on 4 cores, one run each with at most 0.1% stolen. No invariant broke and no lease was lost. The limits are meant for 12 cores and the library.

| Shape | Scale | Longest write, p99 in ms: stock | Library | Note |
|---|---|---|---|---|
| fan-out | 0.15 | 1,209, 1,114 | 36, 19 | in `retire`; 268 before it |
| few-clients | 0.15 | 123, 84 | not run | |
| large-values | 0.15 | 62, 21 | not run | passes |
| lease-churn | 0.15 | 565, 315 | 131, 123 | `retire` refused |
| link-delay | 0.15 | 1,196 in the fault window | not run | |
| three-sites | 0.15 | 1,052, 865 | 156, 75 | `retire` refused |
| hot-counters | 0.25 | 427, 228 | 91, 42 | written after all tuning |
| batch-waves | 0.25 | 992, 795 | 46, 21 | the same; passes with the library |

The first six ran before the credits. Before flow control, lease-churn lost 783 leases and waited 2,841 ms, and three-sites waited 1,655 ms.

The [gate](etcd-retire-gate.md#client-churn) explains the refusals, and [other-shapes.md](other-shapes.md#both-kinds-of-client) has later figures.

## Size

`gateway` grew from 560 to 607 product lines, and `grpcbudget` from 289 to 455, with three tuning constants. `etcdapi` stayed at about 1,340.

The drain is gone. Shedding calls in place of the stream limit was [tried again, and reverted](stock-call-shedding.md#reverted).
