# An HTTP/2 server of our own for stock clients

## Problem

Three things led to the same place.

1. A new keepalive stream [waited behind its client's backlog](bugs/bug-stock-keepalive-behind-backlog.md), because the only way to keep grpc-go from starting a goroutine for
   every call was to lower the stream limit. [Shedding calls](stock-call-shedding.md) had lost more leases.
2. etcd's JSON API had to share the port, over HTTP/1.1 and HTTP/2, and the memory budget.
3. We already parsed every frame beside grpc-go, rewrote its output, read a private field by reflection, and built a `grpc.Server` for each connection, in order to send GOAWAY.

## Options

| Option | Verdict |
|---|---|
| Hold frames in front of grpc-go | Not built. Streams must open in the order of their IDs, and HPACK has state, so it would have to decode, renumber and encode every header. |
| Park in the handler, before decoding | Not built. The goroutine and grpc-go's stream exist by then, and were most of the cost. |
| net/http's HTTP/2 server | Not built. It also starts a goroutine for each stream. |
| Our own streams on x/net's framer and HPACK, with the generated service code (kept) | `h2server` has about 800 lines. The scanner, the inserted SETTINGS and the credits are gone. |

A call without a slot is its header fields and its unread bytes. Each connection has two lanes, so writes that wait for a promote do not park its reads.
A parked call on a connection that gets GOAWAY is reset with `REFUSED_STREAM`; otherwise it would wait behind sent writes for the 30 s of an outage.

**The doubt** came from the shedding trial: "a backlog is free only while it stays in the client". That holds for a refusal, which returns each second. A parked call arrives once.

## Overload

`flow-greedy-etcd-group.yaml` at scale 0.025 on 4 cores of a shared machine, alternately. The first pair shared those cores with compilers. Stolen time was at most 0.5%.

| Build | Leases lost | Light groups' longest wait, s | Greedy group's longest wait after an overload, s | Completed a second in the first overload |
|---|---|---|---|---|
| stream limit (23fd7b8) | 8, 0, 0 | 1.1, 1.5, 1.0 | 3.2, under 0.1, 0.8 | 5,842, 8,775, 7,417 |
| parking | 0, 0, 0 | 1.9, 1.3, 1.3 | under 0.1, 0.8, under 0.1 | 7,905, 8,084, 8,207 |

The light groups may wait a little longer with parking; three runs do not settle that. At 50 times the rates, with greedy clients that restart each minute, parking lost no lease, the light
groups waited 1.0 s, and the greedy group 2.6 s just after the overload. The old build did not finish that run within 150 s, probably for lack of memory. One run each.

## What it costs

- We own flow control and GOAWAY. The tests cover both with single frames, and the clients in Go, Node.js and Python and an HTTP/2 proxy run against it. h2spec later found [missing checks](bugs/bug-malformed-http2-requests.md).
- A backlog now takes server memory, so past 128 MiB a connection's further calls are refused, where they used to wait in the client.
- A client that stalls inside 1,024 requests holds the shared slots, and leaves each other lane its 4 until the budget evicts it. Uploads now have [their own](bugs/bug-unbounded-streams-and-uploads.md).
- Handlers cannot send metadata. None of etcd's does.

Its gain in CPU time is in [shared-watches.md](shared-watches.md).
