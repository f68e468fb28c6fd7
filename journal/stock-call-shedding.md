# Shedding stock calls instead of limiting streams (reverted)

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

## Reverted

The unchanged scenario, at scale 0.025 on four cores while other work used the rest of the machine, decided it. Each build alternated with v0.2.0.
Stolen time was 0.5 to 2.2% in the last six runs, and was not recorded in the first six.

| Build | Leases lost | Light groups' longest wait, s | Lowest third of an overload, requests a second |
|---|---|---|---|
| shedding past 16,384 calls (bccac7a) | 285, 86, 343 | 8.2, 2.8, 3.1 | 1,701, 2,028, 3,509 |
| v0.2.0, beside it | 0, 20, 0 | 1.1, 1.2, 1.1 | 6,434, 5,049, 6,103 |
| the stream limit again (952118b) | **0, 0, 0** | 1.5, 1.0, 0.9 | 7,246, 7,148, 6,753 |
| v0.2.0, beside it | 5, 236, 5 | 1.5, 1.8, 1.3 | 5,410, 4,538, 4,975 |

In two of the three runs with the stream limit, a few requests of the greedy group itself waited 2.2 to 2.3 s just after an overload, which misses the scenario's limit. Three of v0.2.0's six runs did too.
v0.2.0 probably lost its leases in the drain, which made clients open new keepalive streams; that was not traced.

**The wrong guess** was that a refusal in the connection's reader is nearly free. The application repeats it a second later, so the whole backlog arrives again every second, and
[an earlier trial](stock-overload.md#the-remaining-losses) had already shown that. A backlog is free only while it stays in the client. Shedding removed one way to lose a lease, in a client that has a backlog
and needs a new stream, and added another that hit every stock client of the site.

So the stream limit is back, without its suspension in an outage: a GOAWAY after 1 s now frees the waiting streams. `FailedPrecondition` for npm `etcd3` stays.

| Other ways to let a new stream pass | Why not |
|---|---|
| Limit only connections that already have a keepalive stream | clientv3 has one stream and a connection to each endpoint, and a client without leases would never be limited. |
| Lift the limit after a grant | The stream goes to the next endpoint in turn, and clients that take locks grant all the time. |
| Accept every stream, and park it before it has a goroutine | The one that could work, at perhaps 100 bytes a call. grpc-go starts the goroutine in its reader, so it needs an HTTP/2 server of our own. |
