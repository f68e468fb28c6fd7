# Relaying writes in batches

## Problem

Between the last move and the promote, every write goes from a target node through a bridge to the source's leader. Each took a call on three processes, and on the leader a goroutine, an admission,
a proposal and a timer. Eleven cores that completed 39,600 writes a second in sync mode completed 21,000 to 29,000 in this phase, with waits of 5.6 s.

## Design

A node collects small writes in rounds, like its renewals, and sends one `ForwardWrites` for each group of a round. The primary admits the batch once, at the cost of all its writes, and logs it as one command.
Each write keeps its own id, fence check, recorded reply and change, so a retry may travel alone or in another batch. Both need feature version 4.

| Choice | Rejected | Why |
|---|---|---|
| One call for each group | One call for the round | The primary queues groups separately, so a light group would wait for a greedy one's turn. The price is smaller batches. |
| | One call, which returns the writes that were not admitted at once | Under overload nearly every write would be sent twice. |
| A round ends with its first answer | With its last | A group that the primary delays would use up the rounds in flight. |
| One command on the primary | A goroutine for each write of the batch | That saves only the calls, and the leader was the busiest process. |
| A batch returns at most 20 values | Omit large results, and let the sender ask again | The recorded reply may have been discarded by then, and the outcome would become unknown. With the bound, a batch's reply is no larger than one write's may be. |

A write over 16 KiB, or with an unlimited range, still goes alone.

## Gain

`heavy.yaml` at scale 3 with 64-byte values (24,000 writes a second), for 8 s after all groups had moved. All processes shared a 32-core AMD EPYC VM, and used 26 cores. One run each, 0.1% stolen.

| | Cores: bridges | source | target | Write p99, ms | Longest write, ms |
|---|---|---|---|---|---|
| One call for each write | 1.5 | 4.9 | 9.6 | 423 | 2,168 |
| Batches | 0.9 | 4.0 | 10.2 | 276 | 815 |

Before the move the bridges used 0.5 cores for the mirror, so relaying fell from 1.0 to 0.4 there. The machine was overloaded in both runs, with a p99 of 84 and 101 ms before any migration, so the latencies show only a direction.

At the planned 8,000 writes a second, with no other load, a group sends a node less than one write in each millisecond, and batches gain little. All processes shared four cores of a busy machine; the runs alternated, with at most 0.6% stolen.

| | Cores: bridges | source | target | Write p99, ms | Longest write, ms |
|---|---|---|---|---|---|
| One call for each write | 0.43, 0.38, 0.44 | 1.19, 1.30, 1.35 | 1.31, 1.24, 1.19 | 97, 91, 235 | 133, 144, 396 |
| Batches | 0.35, 0.31, 0.32 | 1.30, 1.24, 1.28 | 1.20, 1.41, 1.34 | 179, 144, 162 | 341, 263, 262 |

Only the bridges' gain is outside the noise. Batches had the higher latency in two pairs of three, so a cost at this rate is not excluded: a write can wait for a round.
