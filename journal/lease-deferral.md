# Deferring expiry by group

## Problem

The [slow clock](overload-leases.md) had three faults. Eight late renewals anywhere slowed every lease eightfold. It lost leases all the same: up to 807 when
a source node was cut off on a site short of CPU, and some on a saturated network. And it had no bound but eight times the TTL, so it broke the limit of 32 s on expiry.

All runs used 4 cores of a shared machine for 15 servers and the generators. "Stolen" is the host's stolen CPU share.

## Why a cut-off node lost leases

`flow-partition-leader.yaml`, cut to its first fault, at scale 0.1 lost 732, 567 and 760 of 6,000 leases. The last two runs logged every renewal, tick and dial.

- **Wrong guess:** that starved nodes held the renewals while the leader ticked. A renewal round took under 120 ms after the election.
- The lost leases' clients had only the cut-off node. Their next dial waited in the process's dial limiter, one queue that admitted 200 dials a second, behind
  the 4,000 idle sessions that the seed had just started. The mean wait there was 7 to 10 s, and the longest 14 s.
- It fed itself: the router took a queued dial for an unanswered one and queued more, and the dial timeout cancelled most of them.
- The clock slowed only 9 s after the cut, because no late renewal had arrived before. **To the store, a total stall looks like a crash.**

| Build | Leases lost | Stolen |
|---|---|---|
| Deferral from half the TTL, old client | 763 | not recorded |
| The same, and the client without hedges or the dial limiter | 200 | 3.0% |
| Late from 0.5 s behind the schedule | 0 | 0.9% |
| That, with the later changes to credits and sockets | 0, 0 | 0.0%, 0.0% |

In the second row the generator's run queue was seconds long. The clients that still had a node were 1 to 2 s late, which half the TTL did not count.

## Options

| Option | Verdict |
|---|---|
| A slow clock for each group | Not built. The send clock, the deadline and the digest all assume one clock, and a slow clock hides the lateness that keeps it slow. |
| Longer TTLs in the replies, as in Chubby | Not built. It alone would help clientv3, which gives up after a TTL, but it changes the TTL that an application asked for. |
| Count the overdue leases | It cannot tell a stall from a mass crash, which is when failover matters most. |
| Extend the leases last renewed through a node that is now down | Not built. It covers only that fault, whose cause was the client's. |
| Replicate the evidence | It would need checkpoint and seed sections, and a feature version for each change of a threshold. |
| The tick names the congested groups | Built. |

The only new replicated state is a hash of the group's name in each lease. Every replica of both clusters observes renewals as it applies them, so a new leader has the evidence.
A tick of v0.1.0 names no group, and a grant of v0.1.0 gets none, because a replica that loads that lease from an old checkpoint could not know it.

## What counts as late

| Rule | Result |
|---|---|
| Under half the TTL remains | Too late for the library: the second row above. It now counts from 0.5 s behind, for any TTL. |
| The same for holders without a send clock | A program that renews at 80% of its TTL would be late for good, so a renewal is also compared with the previous one. |
| That, through stock clients with a TTL of 2 s | **Dead leases lasted 24.3 s on a healthy site.** The drain makes clientv3 wait 0.5 s for a new stream, and each late renewal within 10 s of another lengthened the deferral. With that half second allowed, and quiet time subtracted, 0.7 s. |

## A saturated client network

`flow-saturated-network.yaml` limits the network for 45 s. With deferral alone, 9, 13 and 7 of 3,000 leases were still lost (4.4%, 2.1% and 0.8% stolen), at the bound of 25 s.
Each of those clients had about 100 requests in progress. On every new session it sent them all again, and the renewal waited behind them in the socket. Credits did not help, because the
node never saw those requests. So after a renewal times out, a client now sends one request of each kind at a time: 0 and 0 lost (0.8%, 0.6%).
A connection for renewals alone was not built; it would double a node's descriptors.

With that client, alternately, at scale 0.04:

| Store | Leases lost of 2,400 | Longest delay of an expiry, s | Stolen, % |
|---|---|---|---|
| Neither mechanism | 639, 599, 634 | 0.7, 0.5, 0.6 | 1.2, 0.3, 0.1 |
| Slow clock | 5, 4, 2 | 29.1, 31.5, 28.5 | 0.3, 0.8, 0.1 |
| Deferral | 0, 0, **1** | 25.6, 25.4, 25.5 | 0.2, 0.2, 0.0 |

So a mechanism is still needed, and the slow clock no longer pays. The one lost lease was not traced. A higher bound would keep more, but break the limit of 32 s once the clock also stalls.

`overload.yaml` at scale 0.08, which ran the generator out of CPU (22 s late), lost no lease in one run, and delayed an expiry by 5.7 s (1.3% stolen).

## Dead leases

| Longest delay of an expiry, s | Slow clock | Deferral | Stolen, % |
|---|---|---|---|
| `flow-late-renewals.yaml`, scale 0.1: the other group's locks | 1.96 | 0.73 | 2.6, 1.8 |
| `split-ownership.yaml`, scale 0.02, seeds 1 to 3, each pair at once | 2.67, 3.12, 2.87 | 2.11, 2.17, 2.13 | 1.0, 0.0, 0.0 |

The first row is one run each, before the threshold of 0.5 s. In its own group, a congested application now waits longer for a short TTL (up to 25 s, against seven times the TTL), and less for a long one.

## Size

`internal/lease` grew from 327 to 415 product lines, mostly for a deadline index for each group. Its congestion constants went from 7 to 6. The client gained about 70 lines and no timer.

## Left

- A group whose renewals all stop at once, with none late before, gets no deferral unless the site is congested.
- All stock clients are one group, and so are the leases of v0.1.0.
- After the burst, goodput on the limited network stayed below the planned load until the limit was lifted.

## A restart grace on a new cluster

`flow-late-renewals.yaml` once had five leases expire 2 s late, exactly a TTL after the promote. The deferral was not the cause. A node first looked for recovered leases one tick after its recovery,
so on a fast machine a new cluster's first grants counted as recovered, and the source's clock stood still for the restart's grace. It now looks when the recovery ends.
The test of that is a race: it failed 7 runs of 25 before the change.
