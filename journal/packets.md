# Packets that the workload does not need

## Problem

On separate machines the planned load made 350,000 packets/s on the serving cluster, whose nodes drop packets from about 100,000 each.
The loss of one node took the others to that limit. The target was 260,000. Figures below are thousands of packets a second.

## Roofline

A client sends about 1.5 calls a second, so almost no message has a neighbour to share a packet with. A call takes three: the request, the reply
with the request's ACK, and the ACK of the reply. Linux holds an ACK for 40 ms on a short path, and no socket option makes that longer.

| Class | Messages | Packets each | Packets |
|---|---|---|---|
| Requests | 49.5 | 3 | 149 |
| Renewals | 12 | 3 | 36 |
| Updates with events | 15 | 2 | 30 |
| **Workload** | | | **215** |
| Raft | | | 17 to 27 |

That leaves 18 to 28 for everything else. A client receives λ = 1.9 messages a second. A heartbeat after a silence T is then sent λe^(-λT) / (1 - e^(-λT)) times
a second, and takes two packets: 72 in all at 600 ms, 34 at 900 ms and 21 at 1,100 ms. So 260 needs a longer heartbeat interval, whatever else is removed.

## Method

The short scenario at scale 0.03 in its own network namespace, for 31 s of sync mode. `ss -ti` gives each socket's segments with and without data.
The tables sum the servers' client sockets and divide by the scale. They omit Raft and the bridges, which do not scale, and have half the events
of the full size, where more clients watch each key. The machine was very busy, with under 0.5% stolen unless stated. Only "ACKs out" depends on that.

## Each change, added to the previous ones

Single runs. There was no TCP keepalive in any.

| Build | Data in | ACKs in | Data out | ACKs out | Serving cluster | Standby |
|---|---|---|---|---|---|---|
| before | 66.4 | 115.8 | 119.3 | 9.8 | 311 | 15.4 |
| progress joins a reply or a heartbeat | 67.0 | 109.4 | 111.9 | 14.3 | 303 | 15.6 |
| a request replaces the periodic report | 62.5 | 110.6 | 113.7 | 1.8 | 289 | 15.4 |
| idle heartbeat 30 s, no keepalive | 62.4 | 109.5 | 111.9 | 8.1 | 292 | 2.6 |
| active heartbeat 900 ms (**reverted**) | 61.8 | 88.8 | 90.6 | 16.8 | 258 | 2.6 |
| delayed ACKs after a slow reply | 62.0 | 90.5 | 94.0 | 0.6 | 247 | 2.7 |

Alternating, before against all changes: 311.1, 312.3, 314.8 against 247.0, 245.3, 247.5. With the other half of the events and Raft,
that predicted about 275 at full size.

**What is kept**, with heartbeats at 600 ms, gave 287, 290 and 287 in three concurrent runs, and 2.6 on the standby. That predicts **about 315 at full size: a miss**.
The cause is the heartbeats, about 85 here. One run each on separate machines counted all TCP segments of the source's nodes during the seed, a tunnel's included:
958 for v0.1.0, 996 before this work, and 846 with every change. The build without the longer interval was not measured there.

**Progress** saves 13, not the 27 that it took, because it had also served as a heartbeat. The plan was to send it only when a compaction calls
for it. But four more things rely on it: the documented `Watch.GetCursor`, the gateway's cursors, the floor and sequence that prove a quiet client's
write new, and the notices that are not urgent. An active session gets a packet every 600 ms anyway, so progress waits for that one. It costs no packet,
needs no second trigger, and works for a v0.1.0 client. A cursor trails by at most 3.6 s, and compacted history stays for 10 s.

My first version stored the waiting update under the mutex that a heartbeat only tries to lock. A collision would have skipped a heartbeat and made the
client leave a healthy node. I found that by reading.

**Reports** cost three packets, not two. A report gets no reply, so the delayed ACK times out, and Linux then acknowledges the next request at once as well.

**Idle sessions** keep their 5 s timer, which sends only a changed notice, so a notice is no later than before. Go's TCP keepalive would have started
after 15 s at both ends and, by arithmetic, taken 11 of the 13 saved; sessions turn it off. The cost is that an idle session on a silent node is replaced after 36 s
instead of 11 s. That would have stalled a move whose idle session had an unanswered probe, so such a session counts as silent after 8 s.

## The heartbeat interval

Commit `340c4d4` asked for 900 ms with a silence timeout of 1.2 s, and saved 42; `99d7c47` reverts it. The margin stayed at 300 ms, which allows one retransmission. Watches left a paused node 300 ms later,
and the router's test stated that as 1.3 s instead of 1 s. Requests were hedged as before. The Hello carried the interval, and the released binary's `kv watch`
got 24 segments in 12 s from a new node, on one connection, where the new library got 18.

| Longest staleness in ms, scale 0.05 | 600 ms | 900 ms |
|---|---|---|
| `matrix-096` and `098`, paused target leader | 874 | 1,168 |
| `matrix-040`, `043`, `048` and `091`, paused target node | not run | 1,246 |
| `matrix-043`, with generators up to 400 to 800 ms late | 1,793; **2,113** | **2,674**; 1,856; **2,146** |

The bold runs failed, as did `matrix-098` at 600 ms, with a read of 2,263 ms. The load average was 120 to 200 on 32 cores during those of `matrix-043`, and a late client extends its
timeouts. The 900 ms builds also had other changes. These runs cannot tell load from interval; they do show that a starved site has 300 ms less margin.

The matrix at scale 0.1, one case on each 8-core VM, decided it. All 140 finished cases passed, but the longest staleness was **1,999 ms** against a limit of 2,000, then 1,684, 1,684, 1,658 and 1,632.
v0.1.0 had 1,444. I had expected at most 1,744, and the cause of the other 255 ms is not known. That is no margin, so the interval is 600 ms again. 1,100 ms, which the target needs, is out of reach.
A longer interval needs a faster failover first, or a gateway that shares one heartbeat among many clients.

## ACKs before slow replies

After a reply that took over 40 ms, Linux leaves its interactive mode and acknowledges the next request at once, even if that is answered in 1 ms.
So a slow write costs two ACKs. Clearing `TCP_QUICKACK` after a slow call restores the mode, with one system call for each such call.
With 12 ms added to the link in each direction:

| Variant | ACKs out, in the order of the runs | ACKs in |
|---|---|---|
| neither | 40.1, 44.5, 59.7 | 87 to 90 |
| server (**chosen**) | 17.3, 11.8, 31.9, 30.8 (2.4% stolen) | 88 to 89 |
| server, and the client at each request | 14.2 | 79.9 |

The machine's load moved these a lot. The last two of the first two rows alternated, and show a gain of 13 and 29.

The client's variant saves 9, because a tenth of the replies are followed by a request within 40 ms. I did not keep it. It costs a system call for each request, and
the server would measure round trips of 40 ms. I expect that to raise its retransmission timeout from 200 ms to nearly the heartbeat's margin; I did not measure it under loss.

## Renewals

A client already merges the leases that are due within a quarter of their period: 12,000 requests a second for 60,000 leases is one for each client and period.
Sending one early to join a request would save about 10 by arithmetic, and add about 15% more renewals to the log and the network. It was not built.

## A target that starts under load

I expected a dial storm and found none: a client dials an absent target once, and again only when its node reports a migration. The defect was the opposite one.
That notice took up to 3 s and the dials were spread over 16 s on a site of any size, so a short seed ended before most clients had their idle session.
The node now queues the notice at once, with its session count, and its clients dial 2 ms apart on average: 500 handshakes a second for each node, as before at full size.

With TLS at scale 0.03, all 1,200 clients had their idle session within 1 s of a seed that took 2.6 s. At scale 0.1 on six saturated cores, 3,000 of 4,000 had it when the seed
ended after 13 s, at about 250 a second. That is near the minimum rate of the dial limiter of a process that is short of CPU, which I take for the cause.
The orchestrator does not wait for idle sessions, so a large site with little data can finish its seed first. A move then dials on demand.
