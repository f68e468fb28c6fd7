# Shedding stock calls instead of limiting streams

## Problem

A busy server [lowered `MAX_CONCURRENT_STREAMS`](stock-overload.md), so that excess calls waited in the client. HTTP/2 cannot reserve a stream, so a new keepalive stream waited
there too: `TestFirstKeepaliveDoesNotWaitBehindItsClientsBacklog` got no answer within the TTL. Outages needed a further mechanism to suspend the limit.

## Design

`grpc.InTapHandle` refuses a unary call in the connection's reader, before a goroutine exists, if the server is at its limit and the connection has an equal share of it.
Streams are never shed. npm `etcd3` gets `FailedPrecondition`, also for a call that the admission queue or the memory budget sheds.

## Choosing the limit

`flow-greedy-etcd-group.yaml` on four cores of a shared machine with 12 GiB. Its generator repeats a shed call after about 1 s.

**Wrong guess:** that the limit should stay near the old 1,024, with an allowance of 16,384 for the first 3 s so that a promote fails no call. At scale 0.025 that run
exhausted the memory and was stopped; the generator had 5 GiB. At 0.0125, where the scenario's CPU limit is one core, every build failed. One run each:

| Build | Leases lost | Stolen |
|---|---|---|
| v0.2.0 | 13 | 4.5% |
| 4,096 after 3 s | 232 | 3.9% |
| 1,024 after 3 s | 248 | 4.4% |

The remaining runs use scale 0.0125 with a limit of two cores. None lost a lease or broke an invariant. Completed requests are the lowest and highest third of the two overloads.

| Build | Rates | Light groups' longest wait, s | Completed a second | Stolen |
|---|---|---|---|---|
| v0.2.0 | 35 times | 0.6 | 5,271 to 5,980 | 0.3% |
| 4,096 after 3 s | 35 times | 4.5 | 1,884 to 5,071 | 3.2% |
| 16,384 | 35 times | 1.8 | 4,116 to 5,982 | 1.4% |

A lower limit was worse, probably because a shed call costs both sides again each second while a held one costs once. The stolen time differs, so this is weak evidence, but it agrees with the
[earlier attempt](stock-overload.md#the-remaining-losses). The single high limit is also simpler, and keeps serving an application with a few thousand concurrent calls.

Reading then showed a cost that the stream limit had hidden: each call that waited 250 ms started a second goroutine, which woke four times a second to look for an outage.
One loop of the table now visits the waiting calls, and only in an outage. With that, alternately:

| Build | Rates | Light groups' longest wait, s | Completed a second | Stolen |
|---|---|---|---|---|
| kept | 35 times | 1.4, 0.8, 1.3 | 4,489 to 7,029 | 1.2%, 1.2%, 1.5% |
| v0.2.0 | 35 times | 1.1, 0.8, 1.6 | 4,823 to 6,188 | 2.3%, 0.5%, 1.1% |
| kept | 50 times | **2.2** | 4,964 to 8,750 | 0.6% |
| v0.2.0 | 50 times | 1.3 | 6,056 to 8,419 | 2.0% |

## What it costs

At 35 times the servers are only just saturated, and the builds do not differ. At 50 times two reads of the light groups exceeded the scenario's 2 s. A deep overload is probably worse than with
the stream limit, which kept the backlog in the client for free. The kept build was not run on one core or at scale 0.025. An untried next step is to let an excess call wait before its request is decoded.
