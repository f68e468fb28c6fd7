# The planned load on 12 cores

## Problem

`zorvanne-short.yaml` in plaintext on 12 cores must keep writes and reads within 2 s. It [took 6.1 s and 12 s](quiet-machine-runs.md). **It still misses.**

## Method

All runs used cores 0 to 11 of a 32-core VM whose other cores were busy. Under 0.3% of the CPU time was stolen, **but the speed of a core varied by a third**: the same preload took 20 to 33 s. That exceeds most gains below, and each run is single.
A scratch build logged each node's queue, each collection, and the clients' probes and dials, while `perf` sampled the cores.

## Where the CPU time goes

In percent of the 12 cores, from the seed through the first promote. The load takes 10 cores before the migration, and the migration adds about 2.

| Generators | 39 | Source | 34 | Target | 14 | Others | |
|---|---|---|---|---|---|---|---|
| Calls | 12 | Calls | 12 | Calls, reading, updates | 4 | Bridges, orchestrators, harness | 4 |
| Reading sockets | 5 | Reading sockets | 4 | Applying | 2 | Idle | 6 |
| Updates and heartbeats | 5 | Updates and heartbeats | 5 | Page faults | 2 | | |
| Renewals | 4 | Applying | 4 | Raft, scheduler | 2 | | |
| Scheduler, timers, probes | 6 | Raft, checkpoints | 3 | Checkpoints | 1 | | |

The kernel's sends, receives and polls are about 20%, and [cache misses](cold-connections.md) a quarter. So the load just fits, and nothing drains a backlog quickly.
A process has three threads, and on saturated cores each gets about a third of one. A collection raises a generator's need from 0.46 to 0.69 cores, and a node's from 0.79 to 1.11, for 1 to 3 s.
Nearly every wait over 1 s began with one. Three things then multiplied it:

1. A read beyond its client's credit [passed the node's queue again](deferred-reads.md).
2. From a latency of 100 to 300 ms, each of 40,000 clients sent a probe, 26,000 in one second. A probe costs about as much as a request.
3. With a long run queue, admission [stopped for seconds](overload-onset.md).

## Changes

Each row has the changes above it, and covers the scenario through the first promote.

| Change | Preload, s | Longest write, s | Longest read, s |
|---|---|---|---|
| None | 23 | 3.9 | 13.6 |
| [Batches](batches-of-direct-clients.md) and deferred reads at equal shares | 24 | 11.9 | 32.4 |
| Admission waits one pass; idle dials and a standby's indexing yield | 24 | 3.1 | 19.0 |
| No spinning for tokens; deferred reads first; sampled TCP statistics; a [cheaper apply and trim](recorded-replies.md) | 23 | 2.3 | 3.5 |
| Later probes | 20 | 3.0 | 5.0 |

The second row is one collapse of the third kind. Of these changes, only the following have figures of their own.

| Change | Gain | Cost |
|---|---|---|
| A probe waits longer by as much as the heartbeat interval has grown, up to 400 ms | The most probes in a second fell from 26,000 to 11,000. The longest waits did not. | A paused node with 8,000 sessions is left 400 ms later. With its leader paused at full size, a site had a longest write of 1.2 s and read of 1.4 s. |
| A client postpones its idle dial while its node announces a delay | Dials took 2.1% of the CPU time in a seed's first seconds, against 5.2%. | A move may have to dial. |
| A pass over the keys slows when its own wake-ups are late | The target took 1.3 cores while it indexed, against 1.9. | On saturated cores it takes up to five times as long. |
| TCP statistics of at most 2,048 clients | The call was 0.9% of the CPU time. Three quarters go, by arithmetic. | |

## What failed

| Attempt | Result |
|---|---|
| A seed falls to a quarter of its minimum rate beyond a latency of 250 ms (`d657c837`, reverted in `336747f4`) | It saved 0.3 cores, and made a saturated seed miss its timeout. Each second of delay leaves a second of backlog, and the mirror's cost stays anyway. |
| Senders yield before a write only on connections with 8 calls, to keep the runtime's global queue short (`1e648219`, reverted in `656fa382`) | Side by side at scale 0.45 on six cores each: 5.8 s against 4.1 s for writes. |
| Bounding admission's yields by time alone | The driver spun while the runnable goroutines were on other processors: 4.4% of the CPU time. |
| A client's last latency lengthens its probe's timeout | No gain was visible, and it delays a failover. |

## The whole scenario

At `ec7020b2`, with the scratch logging. No run broke an invariant, lost a lease or had an election other than the scenario's kill.

| Preload, s | Stolen | Through the first promote: write; read, s | Whole run | End |
|---|---|---|---|---|
| 20 | 0.11% | 0.7; 1.4 | **2.8; 3.3**, in the second move | finished |
| 23 | 0.20% | 1.7; 2.8 | **18.2; 31.8**, in the rollback | The rollback timed out. |
| 28 | 0.08% | **7.3; 35.4**, with every core busy from the seed on | | The first move timed out. |

## What stands in the way

- **The margin.** With slower cores the load does not fit during a migration, whatever yields: the third run had 0.1 to 0.3 idle cores throughout.
- **Moves overload the client processes, which no node sees.** In the first run's second move, nodes reported a mean write of 41 to 173 ms and the move ran at 1,200 to 3,800 clients a second, while collecting generators were up to 2.8 s behind their input.
  A moved client sends an attach, four reports and two probes. Next to try: a client that is behind its input postpones its own move.
- **A rollback is not paced.** In the second run it met the collections of four generators, which then took 8 to 13 s, with all stacks of the backlog to scan.

## Size

With the batches and the deferred reads, the product code grew by about 130 lines. There are two more timing constants, `maxCollectionTime` and `maxProbeExtension`, five more tuning values, and none fewer.
