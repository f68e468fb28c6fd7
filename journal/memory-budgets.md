# Memory budgets for clients

## Problem

One client with 4,000 unread ranges of 1 MiB added 3 GB to a node whose database had 2 MB. Every bound was for one connection (2 GiB of unsent
replies, 64 MiB of requests), for one watch stream (1 MiB plus a revision) or for one gateway watch (1 MiB), and a process has 18,000
connections. grpc-go queues a unary reply of any size. A read had no limit: 128 ranges over a million keys allocate 11 GB of `KeyValue`s before anything is encoded.

A limit alone does not do: a client that never reads keeps what it took, so the first few would lock everybody else out.

## Options

None of the rejected ones in this table was built.

| Option | Outcome |
|---|---|
| One semaphore, taken before encoding | The response exists by then. On a gateway, a relay or a forwarding standby it has arrived over the network in full. |
| Stop reading the socket | Renewals and cancellations share it. |
| Only evict the largest holder, as Redis does | It evicts a kube-apiserver that is reading its list, and a client with 4,000 calls in flight that reads all the time would retry for ever. |
| Reserve the largest possible reply for each call | One call at a time. For single keys, 1.5 MiB each allows 500 calls in a process. |
| Measure the reply, then reserve | Measuring a million keys for 4,096 calls at once starves Raft, and it does not work through a proxy. |
| Split a revision over updates | A stock client gets a revision in one response anyway, and three cursors (hub, library, etcd stream) would have to stop inside a revision. |
| **Reserve before building, wait by size, evict only who is stalled** | Chosen. |

## What was built

- **A read carries its limit.** The first server tries 32 KiB, which needs no reservation, then 2, 16, 128 and 512 MiB, each reserved first. Later hops
  reserve the same. The store stops at the limit, so the budget bounds the CPU too. A large read pays up to four more round trips.
- **A write cannot be repeated like that.** A hedged copy with the small limit could succeed after the gateway had sent the write again under a new ID.
  Its reply waits between execution and encoding, and what is already in memory is charged without a refusal. Past twice the pool, the largest holder is evicted.
- **Requests use a dynamic threshold** (Choudhury and Hahne's rule for switch buffers): a connection may hold as much as the pool has left.
- **Watch events stay in history** until the connection has room. The dispatcher leaves revisions over 4 MiB to the catch-up workers.
- **Stalled** means unfinished transfers for 2 s at a rate that needs over 32 s for what the connection holds. Time spent building a reply does not count. Nobody is evicted unless a pool is short.
- **An allowance** for each connection keeps an ordinary client off the shared mutex.

grpc-go needed three things. An interceptor runs after the request is read, so the service descriptions are wrapped. A reply's `mem.Buffer` gets a pool
whose `Put` releases the charge; grpc-go ignores the pool up to 1 KiB, and drops a buffer unfreed if its stream is reset at the wrong moment (by reading
`preprocessData`), so buffers are larger than that and have a `runtime.AddCleanup`. The stream window went from 4 MiB to 64 KiB, because it is memory that no handler controls.

## What the generator found

`internal/extreme`, seed 1, on a shared 32-core machine with a load average of 20 to 90. The cap is 4 GiB for each process.

| Build | Result |
|---|---|
| v0.1.0 | A source node passed the cap about 3 s after the first client that never reads had connected to it. |
| Budgets, but no limit on a write's reply | One put and 127 ranges over a million keys: all five source nodes passed 3.8 GiB, and every client waited 15 s. |
| The gateway drops the events that have no room, and asks again | A gateway passed the cap. 24 watchers that did not read each had a revision of a million events sent, decoded and dropped; a bystander's round took up to 3.7 s. I had guessed that 8 connections bound this to 8 copies, and forgot the garbage. |
| A watch carries its limit, as a read does: the node names the size, and the gateway reserves it first | Passed. That gateway peaked at 2.3 GiB, and the longest round of its bystander was 1.2 s. |

| Seed | Time | Largest node, MiB | Largest bridge, MiB | Longest round of a bystander |
|---|---|---|---|---|
| 1 | 47 s | 2,974 | 2,313 | 2.0 s |
| 2 | 61 s | 3,835 | 2,367 | 2.1 s |
| 3 | 54 s | 3,091 | 2,553 | 2.0 s |
| 4 | 62 s | 3,229 | 2,058 | 3.0 s |
| 2, with the catch-up buffer kept between scans | 66 s | 3,611 | 2,999 | 2.6 s |
| 5, the same | 52 s | 3,061 | 1,988 | 2.1 s |

A round is a put, its event and a read of 1 MiB. A node that no extreme client uses peaks at 2.0 to 2.4 GiB, so the cap has little slack. I expected the kept
buffer, which saves regrowing 16 MB for each scan of a million events, to lower the peaks. One pair of runs shows nothing beyond their variation.

## Cost

CPU for each call, three alternating runs of each build, `GOMAXPROCS=4`, load average 40 to 50.

| | Before | With budgets | With an allowance of 4 MiB for forwarding |
|---|---|---|---|
| Server, 256 forwarded calls in flight, v1 | 15.1 to 17.4 µs (six runs) | 16.1 to 20.8 µs | 16.6 to 18.6 µs |
| The same, v2 | 13.5 to 15.8 µs (six runs) | 16.4 to 19.5 µs | 15.1 to 16.5 µs |
| clientv3 and the server, a put on a mock | 94 to 106 µs | 101 to 116 µs | |
| Watch dispatch, 80,000 watches without accounts, for each revision | 3.7 to 5.0 µs | 3.6 to 4.9 µs | |

With the clients' allowance, a relay's connection took the shared mutex three times in each call.

## Left

- The pools have fixed sizes, because the largest reply must fit. A gateway holds a reply or an event in up to three forms and is charged for one.
- The smallest reservation goes first, until a larger one is [overdue](bugs/bug-large-reply-starves.md).
- Not charged: gRPC errors that a client does not read, and a partly received message of a watch or keepalive stream. Only the 65,536 streams of a connection bound them.
  A stream is charged 4 KiB, which is less than it takes, so that clients with a stream for each watch still fit at the planned load.
  A [count](bugs/bug-unbounded-streams-and-uploads.md) now bounds the rest.
- A gateway's clients share eight connections to the nodes, so one client's large revision delays the others' events while it is sent.
