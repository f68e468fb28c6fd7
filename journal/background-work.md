# One controller for background work

## Problem

A seed, a backlog and a move each compared the slowest write of the last second with fixed thresholds: 10, 75 and 200 ms. On separate machines that write
always takes 50 to 100 ms, so a seed ran at its floor and took 80 to 160 s of its 180. A move only halved its pace, and measured its baseline at its own start: on a
saturated site it moved 3,458 of 7,200 clients in 3 s, and writes then waited for over a minute.

Unless stated, runs are on 4 or 8 cores of a shared virtual machine whose load average was 30 to 65.

## Design

Each node compares its mean write latency with its own baseline, and reports both. `internal/headroom` turns that into a share; the [manual](../docs/flow-control.md#background-work) has the rules.
The meter is in the node, so bridges stay stateless and a new orchestrator leader needs no history. A queue's latency doubles when half of its spare capacity is gone, hence the limit of twice the baseline.

A bridge also reads each chunk once for all the nodes that it serves, so the primary sends the image twice and not five times.

## What failed on the way

| Attempt | Result | Change |
|---|---|---|
| A new baseline at each epoch | The attach is an epoch change, so the baseline was learned under the seed. | Only a change of role or of sync mode restarts it. |
| The mean of 200 ms alone | It forgets a stall at once. | A peak decays to half in a second. |
| The time after admission alone | In the overload simulation, admission kept that short while the queue grew to 5.4 s. | The fair queueing delay is added. |
| The cluster's median alone | There, the busiest node stayed saturated: 4.6 s. | A page also follows the node that serves it: 100 to 200 ms, for 10% fewer pages. |
| A square law and 10 ms of slack for copies | The disks held a seed at 22 MB/s of the nominal 75, so no share above 0.3 slowed it. | The fourth power, and 1 ms. Halving the full rate was considered, and would double a seed on an idle site. |
| A minimum of 1/64 for moves | It still moved 900 clients onto an overloaded site. Their cost stays until the promote. | A move pauses. |
| A share of the plan's 4,000 clients a second | At scale 0.2, 10% of that moved the whole group in 17 s; writes then took 1.9 s. | The share applies to the fraction of the site. |
| Pausing on the peak alone | 1,250 clients moved between stalls. | It also pauses on the median of 9 s: 880 clients, in one run each. |
| One minimum rate for copies | At scale 0.1 on 3 cores it exceeded the spare CPU throughout the seed. | It shrinks with the data, down to a quarter. |
| A minimum share of 1/6 | At full size on 12 cores the seed took 160 of its 180 s. | 1/5. **Not measured again.** |

**Wrong guess:** that the controller was broken when clients waited 1.4 s and the seed did not slow. The nodes' longest write was 70 ms; the generator, on the same cores, was starved. A node cannot see that.

## Gains

A seed of 400,000 keys at 400 writes a second, with 4 ms added to each source node's traffic; the controller and the shared read together, which were not measured apart. Alternated, at most 1.4% stolen.

| | Before | After |
|---|---|---|
| Seed, s | 15.6, 19.7, 13.6 | 10.2, 11.6, 12.2 |
| Longest wait in it, ms | 176, 169, 154 | 111, 116, 101 |

On separate machines at the planned load, one run of a later build seeded in 42 s. Moving 10,000 clients of an idle site takes 2.59, 2.58 and 2.64 s (0, 0 and 2.9% stolen).

`flow-large-move` at scale 0.2, with the share forced to 1 or not. Longest wait of the move, in ms; at most 0.6% stolen. None had an election, a failed request or a lost lease.

| Servers' cores | Share of 1 | Controller | No move at all |
|---|---|---|---|
| 3, before the pause on the median | 534, 384, 764; 2 s for the move | **1,279**, 200, 168; 6 to 15 s | |
| 2, as the scenario has it | 2,257, then 7,464 and rising when the run ended 10 s later | **7,515** before the pause on the median, **19,131** with it; done 8 s after the limit | **26,432, 9,844** |

**The scenario misses its 2 s at that scale.** Two cores do not carry the seeded site even without a move: its latency drifts upward within the limit, for a cause that was not traced. With three there is room for
the whole move. So these runs show that a move pauses and then finishes, but not that the pause shortens the longest write. A site between the two was not found.

## Left out

- Checkpoint writes keep the disk's controller, because a seeded node has no clients' writes to measure and still shares a device. Checkpoint transfer is not paced by headroom.
- A lasting latency becomes the baseline after a minute. That guarantees progress, and lets a long move take half of the remaining headroom again each minute.
- Status polls are 75 a second on a node, under 0.5% of its packets, and were left. So were acknowledgements to every node: in sync mode each releases its own replies.

## Size

The code did not shrink. The right column includes other changes to these files.

| Product lines; numeric constants | Before | After |
|---|---|---|
| `bridge` | 590; 23 | 598; 16 |
| `headroom` and its driver | | 234; 17 |
| `cluster`, `hedge` | 506; 7 | 539; 10 |
| `store/relay.go`, `reader_arbiter.go` | 251; 10 | 237; 7 |
| `orchestrator/core` | 5,235; 54 | 5,295; 54 |
