# Leases lost in an overload

The slow clock has been replaced by [deferred expiry](lease-deferral.md).

## Problem

On separate machines, bursts lost 7,148 live leases ([separate-machines.md](separate-machines.md)). A burst may cost latency, never a lease.
Renewals already had a priority lane on each connection, and bypassed a node's admission.

All runs below used 12 cores of a shared machine. Each figure is one run.

## Where renewals waited

| Overload | Finding |
|---|---|
| CPU: scale 0.2, 12 times the rates for 25 s in sync mode | 7,592 leases lost. A sampled node had about 250 requests in progress. A generator had 28,000 calls awaiting replies, 2,033 of them renewals, and 11,641 runnable hedge timers. The queue was the client process's run queue: its poller reads 256 sockets in each pass. |
| Client network: scale 0.1, 4 times the rates for 20 s, and 70 Mbit/s with a 450 KB queue for client traffic, in a network namespace | 4,864 lost. Over a third of the packets were dropped, and throughput stayed below the planned load after the burst. The limit lasted 63 s from the start of the burst. |
| The same with Raft traffic included, at 120 Mbit/s | None lost, although writes took 66 s: the ticks stall too. |
| Values up to 1 MiB, 12 or 20 times the rates | None lost, before or after the change. In one pair of runs the longest write was 20 s before and 32 s after, with 4 and 6 elections. |

**Wrong guess:** that the nodes' workers or the relay delayed renewals. Nothing was changed there.

## Changes

| Change | Why |
|---|---|
| Pacer: a process starts 128 calls in one pass of its run queue | Go has no goroutine priorities. A parked caller costs nothing. |
| Window: a client whose request has waited 2 s limits its active requests | The backlog stays out of the queues that renewals share. |
| The backlog's age counts as latency, and a renewal's hedge ignores most of that | The window made replies look fast, so clients kept redialling and hedging. |
| A backlog avoids the session that last lost to a hedge | Presumably, TCP backed off in one direction while heartbeats arrived in the other. With a window of 1, some clients then made no progress for 90 s. |
| Late renewals slow the lease clock to an eighth | A late renewal proves a live holder and covers the whole path. Crashes produce none. Only the leader's `Tick.Elapsed` changes, so no format does. |

Not built: a grace period in the tick, which would make old and new replicas diverge; a count of overdue leases, which cannot tell an overload from a mass crash;
and a limit on a process's calls in flight, which a partitioned client would exhaust for the others.

## Results

`overload.yaml` at scale 0.2:

| Build | Leases lost | Write p99, s | Longest delay of an expiry, s |
|---|---|---|---|
| before | 8,530; 10,989 | 36; 43 | 0.7; 0.7 |
| pacer always enabled | 0 | 14 | 0.7 |
| enabled by a wait of 250 ms | 0 | 10 | 0.7 |
| enabled by a wait of 1 s (kept) | 0; 0 | 16; 12 | 0.9; 0.7 |

With four spare slots in a new window (`4455943`, after a [review](audit.md)), one run lost no lease and had a p99 of 11 s. The network case was not repeated.

In the first run of the last row a backlog lasted into a move, and failed that step's limit of 2 s. At 12 times the rates in sync mode, the pacer and the first window alone
took the losses from 7,592 to 0, and the final build lost none either. With the pacer always enabled, neither did 12 times the rates during a move, or 20 times before the seed with `GOMAXPROCS=1` on the servers.
Those runs fail reads, because a generator rejects arrivals beyond 200,000 outstanding. The pacer and the window were not measured apart.

The limited client network, each row adding to the previous one:

| Build | Leases lost of 6,000 | Requests unanswered 30 s after the load | Failed reads | Longest delay of an expiry, s |
|---|---|---|---|---|
| before | 4,864 | 247,205 | 0 | 0.5 |
| pacer, and a window from 250 ms | 2,374 | 228,806 | 271 | 0.5 |
| slow clock for 1 s at a time | 288 | 222,006 | 333 | 38 |
| backlog as latency; renewal hedges | 108 | 158,332 | 5,393 | 24 |
| window from 2 s with slower growth; avoided session | 116 | 94,296 | 0 | 23 |
| slowdown that grows with its episode | 61 | 95,062 | 0 | 31 |
| pacer from 1 s (kept) | 48 | 109,381 | 75 | 31 |

With an MTU of 1,500 and a queue of 2,000 packets, the sixth row's build lost 37, with 48% of the packets dropped and expiries up to 48 s late.

## Cost

Write p99 in ms of alternated runs at scale 0.2, from the seed to sync mode. All took 8.1 to 8.6 cores.

| Pacer | Before | After |
|---|---|---|
| always enabled | 48, 40, 67 | 60, 53, 94 |
| enabled by a wait of 250 ms, which no write reached | 62, 52, 40 | 48, 80, 55 |

`shape-few-clients.yaml` had 124 and 314 ms before, and 322 and 540 with the threshold at 250 ms. That does not separate a cost from the noise, so the threshold
is 1 s: below it, a call only reads one pointer and counts itself. These pairs were not repeated with that threshold.

## Left

- A saturated network still loses leases. In the clients that went longest without a renewal, each new session at once carried the stalled requests again, and
  then stalled too. A connection for renewals alone should end that; it would double a node's descriptors unless opened on demand.
- There, a few clients can still have requests outstanding 30 s after the network is free again; those are the failed reads above, and the build before had none.
- Stock etcd clients and TTLs under 6 s benefit from a slow clock, but cannot cause one. A TTL of 2 s can end before any of these mechanisms starts.
