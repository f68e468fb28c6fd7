# Batches across connections

## Problem

Only a gateway's reads and renewals ran in [batches](gateway-batches.md). A direct client's read had its own goroutine, two waits for a token and one for the barrier, about a third of its cost on a node.
On 12 cores a backlogged node held 16,000 goroutines, whose stacks had to be faulted in and scanned. So a backlog made each read dearer, and the node that had one kept it.

## Design

One table of open batches serves all of a server's connections. Admission counts a batch as its requests, since credits and the writes' overdraft follow from those counts.

| When a batch closes | Verdict |
|---|---|
| When a worker is free, as before | A node gets two reads of a group in each poll, so batches would stay at two. |
| When one of a few running batches ends | Not built. Across a slow link that adds a round trip to most reads. |
| When it is admitted | Not built. The scheduler would start tickets whose cost it does not know. |
| **After an eighth of the last batch's duration, at most 25 ms, or when it has 64** | Chosen. A site whose reads take under 8 ms waits for nothing, and no read gets more than an eighth slower. |

## Gain

Scale 0.1, five source nodes on one core, 25,000 reads and 1,900 writes a second for 12 s. The builds ran side by side, once, with 0.5% of the CPU time stolen. The second also has [deferred reads](deferred-reads.md).

| | Before | With batches |
|---|---|---|
| Reads a second in the overload's last 8 s | 15,900 | 25,800 |
| The backlog after the overload | not drained in 12 s | drained in 3 s |
| Goroutines on a node with 15,000 waiting reads, at full size | 16,500 | 2,100 |

Below saturation it gains little: the source took 4.7 cores instead of 5.0 during a seed on 12.
