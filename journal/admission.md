# Admission and credits

## Problem

Nothing told a client what a node could take. A node started every request that it read, thousands of runnable goroutines delayed Raft, and slow replies made clients
send more. With the source on half of its CPU, `flow-half-cpu` completed 5,275, 2,168 and 934 requests/s in its thirds. In `flow-greedy-group`, light groups waited 18.2 s, with 3 elections.

All runs are at scale 0.2. "VM" is an 8-core virtual machine that is about 1.6 times slower for each core than the 32-core one, and varies by a factor of two. The scenarios were
calibrated on the large machine, so on a VM "half" of the CPU is nearer a quarter. That was useful for finding faults, and misleading as a score. Each figure is one run.

## Steps, each added to the previous ones

| Step | What was seen | Result |
|---|---|---|
| Fair queue; a start needs a turn; credit only above 4,096 requests; shedding after 5 s | VM, half CPU: 2,789, 1,599 and 980 requests/s. Raft steps 200 to 700 ms late. | Worse than before. |
| A reply needs a turn too; 32 turns a processor | One read barrier had released 4,096 goroutines at once, and sending is most of a read. | About 150 requests/s for 15 s, then 500. |
| 8 turns a processor | | Near 0 for 5 to 10 s, then 2,000 to 5,000. |
| Credit starts at 2 and grows with use; shedding after 15 s | Every idle session had a credit of 4,096, so the node spent the first seconds only reading. A shed read costs as much as a served one, and came back after a second. | 3,730, 5,459 and 3,671. Light groups: 4.1 s on one VM, over 12 s on another. |
| A group's slots are bounded | Five nodes had 10,000 greedy writes in Raft and the mirror, which all groups share. | Sync mode: 1.5 to 3.3 s, against 4.2 s on a slower VM. Not separable from the machines. |
| Shares by group, not by group and kind; writes cost 4; a quiet group goes first | A trace of each stage: light groups waited 100 to 200 ms for admission, since the greedy one had two shares and their rate was near one. | Their mean wait fell to about 40 ms. Longest write 1.6 and 3.2 s. |

On the large machine, that build gave 7,897, 8,158 and 11,362 requests/s with half of the CPU, and 1.2 s for the light groups. `docs/performance.md` has the final figures.

The simulation (`client/internal/overload`) switches each mechanism off by itself, which the noisy machines could not show. It also found two faults that no scenario has:

- **Deadlines made it collapse for good.** Calls waited for credit in arrival order, so each was sent just before its deadline, expired on the node and freed its credit. Throughput went from 92% to 0.
  Sending the newest call first, and lowering the credit by queueing delay, gave 86 to 92%.
- **A burst of 8 times the rate put 80,000 requests on the wire** before any credit changed. With slow start, a commit took 112 ms instead of 1.3 s.

## Why turns

Go has no priorities. A goroutine that the network or a preemption makes runnable goes to the global queue, which a busy processor looks at once in 61 switches. So Raft is prompt only if
little else is runnable. Go 1.26 reports that number, and the queue hands out turns only while it is small. That is work-conserving and needs no estimate of a latency.

Not built:

- **An adaptive limit on concurrency.** Most of a request's time is a wait for Raft, and other processes' load lengthens that wait too. The limit would have sunk to its floor on a shared machine.
- **Not reading sockets.** It costs no goroutine for each waiting request, but renewals and light groups are in the same sockets.
- **Slots by latency alone** (Little's law with a floor of 32). It would cut the light groups' wait further, but a slow disk or a large group in an overload would be held to about 100 writes/s a node.

## Wrong guesses

- That credits alone would end the collapse. Until replies took turns, they changed nothing.
- That shedding protects a node. With credits the queue is already bounded, and early shedding only doubles the work. It remains for callers without credit and for deadlines.
- That the light groups waited in the sockets or the worker pool. The trace showed 6 to 35 ms there.

## Left

The light groups' target is 250 ms, and they wait about 1 s. Fifteen servers share three cores there, and the light load alone takes most of a node's part. A node with a spare moment admits greedy writes,
which the other nine must apply before any request. Removing that needs a budget for each group across the cluster. Bounding slots and weighting writes were the two designs tried against it.

## Size, before and after

The redesign was meant to make the code smaller, and **it did not**: without tests, 5,903 lines were added and 2,619 removed between `64a0623` and `393ac36`. Constants are named numeric constants, tuning or not.

| Packages | Lines before | After | Constants before | After |
|---|---|---|---|---|
| `client` | 3,558 | 3,407 | 69 | 52 |
| `store` | 3,098 | 3,049 | 49 | 31 |
| `admission`, `serving`, `peak` (new) | | 1,283 | | 37 |
| `pacing` | 92 | 67 | 5 | 3 |
| Consensus and its neighbours | 5,177 | 5,711 | 72 | 77 |
| Bridge, orchestrator and their neighbours | 6,582 | 6,903 | 94 | 104 |
| Sockets and wire protocols | 7,220 | 7,620 | | |
| `lease` | 327 | 415 | | |

Scaled intervals, the slow lease clock and Raft's step timers are gone. Goroutine parking and `gcpace` were measured again and still pay. The rules for an unobserved leader and several stall timeouts remain,
and checkpoints are not under the background controller.
