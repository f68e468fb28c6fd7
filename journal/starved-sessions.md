# Writes first, and equal credit

## Problem

At twice the servers' capacity, writes waited for seconds although they are a sixth of the requests. `heavy.yaml` at scale 3 once made a write wait 35.8 s at full throughput.

**That run was not reproduced.** With 64-byte values on four cores, the longest write took 0.4 s at scale 0.3. At 0.6 it took 16.6 s, but the generator was short of CPU too.
Admission barely differs from that of `f45320d`, so no commit was identified. Reading found these ways to starve one session:

| Cause | Fix |
|---|---|
| One credit covered writes and reads, so a queue of reads lowered the credit for writes. | Separate credits. |
| Credit followed the session's requests on the node, which are few at the end of each batch of replies, and omit those in transit. | It may also be twice the arrivals of 200 ms. |
| Credit was proportional to the session's own requests, and scaled by a delay that was one correction old. It oscillated, and small sessions stayed at 2. | One upper limit for all sessions of a group, from its busiest one and its throughput. |
| A write's reply waited in one queue with thousands of reads' replies. | A queue for each kind, and writes first for up to four fifths of the turns. |

## Credit

In `TestNoSessionStarvesAtTheCapacity`, two light readers share a node with 20 sessions that ask for too much.

| Rule, with separate credits | Their longest wait in 20 s |
|---|---|
| Proportional to the session's requests | 18.4 s |
| And never below that rule's fixed point | 19.2 s |
| The same limit for all, with the capacity from throughput | 0.5 s |

**Wrong guess:** that the added request of the proportional rule made shares converge. A trace showed the group swinging between 150 and 6,000 requests, with credits between 2 and 260.

## Overload

Five source nodes ran on one core for 15 s, and the generator on two others. Quiet: `flow-half-cpu.yaml` at scale 0.1 and three times its rates. Busy: 25 clients with one group's load of `heavy.yaml`, at 2.5 times.
These are single runs on a busy machine, of all changes on this page together. None had an election or lost a lease.

| Load | Build | Longest write, s | Longest read, s | Stolen CPU time of 32 cores, s |
|---|---|---|---|---|
| Quiet | before | 11.5 | 18.9 | 4 |
| Quiet | after | 3.3; 4.4 with tracing | 14.3; 14.1 | 1; 1 |
| Busy | before | 10.1 | 15.3 | 5 |
| Busy | after | 4.2 | 14.7 | 24 |

After the overload, writes fell below 1 s within 3 s, against over 5 s for the quiet load before. The busy run completed about a quarter fewer requests than before: writes cost more than the reads that they displace, and more time was stolen.
With the generator on the servers' cores, and the overloaded group's waits not recorded, the longest write 5 s or more afterwards was 3.0 s before and 2.0 s after for the quiet load, and 0.7 s before and 2.7 s after for the busy one.

**The limit of 2 s is missed.** In the traced run a write waited up to 2.1 s for its turn at the onset, when a node finished none for a second, and later 0.1 to 0.6 s, plus up to 1 s in Raft.
The suspect is the refill of turns, which yields up to 16 times behind the socket readers. Not tried: letting writes overdraw turns.

The queue's age is still bounded at 15 s, because [earlier shedding doubled the work](admission.md).

## Turns

Waiting twice for a turn costs more than a small read. Turns now double while a backlog's pass of the run queue takes under 4 ms, and halve above 8 ms. Waiters are woken outside the mutex.
One v2 node on two cores, with 3,000 closed-loop readers on 12 connections, and at most 6 s stolen in a run:

| Turns for each processor | Reads/s in each run, in thousands | CPU for each read, µs |
|---|---|---|
| 8, before | 80 | 23 |
| 8, with wakes outside the mutex | 66 | 28 |
| 256 | 89 | 22 |
| Up to 256, for passes of 2 ms | 71, 83, 75, 98 | 20 to 28 |
| Up to 1,024, for passes of 8 ms (kept) | 93, 148 | 21, 13 |
| No admission | 118, 115, 123 | 16 to 17 |

Puts ran at 34,000 and 39,000 a second with the kept rule, 37,000 before, and 46,000 to 58,000 without admission.
