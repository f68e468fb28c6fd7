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
The remaining loss was not traced; a stream that a server ended just before it became busy would explain it.
At twice that scale and without credits, the greedy generator itself ran out of CPU, and clientv3 gave up 1,429 leases.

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

**Open:** in both shapes whose clients crash and are replaced, `retire` is refused wrongly, as it was before. The [gate](etcd-retire-gate.md) cannot pair some connections on hosts that several clients share,
and counts a crashed client as a recent caller for 5 minutes.

## Size

`gateway` grew from 560 to 607 product lines, and `grpcbudget` from 289 to 455, with three tuning constants. `etcdapi` stayed at about 1,340.
