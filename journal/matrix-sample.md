# A sample of the fault matrix on seven shared cores

## Method

The matrix has 165 cases of about 95 s. One at scale 0.1 takes 4 to 5 cores and 10 GiB, so seven cores run one at a time, and **only 32 ran** with library clients.
They were the first of a random order, each on the build of that moment. Other work used the machine's other 25 cores and its disk. At most 2.4% of the CPU time was stolen.

## Library clients

27 of the 32 passed at their first run. No run broke an invariant or lost a lease.

| Build | Runs | Passed, with the longest write in ms | Failed |
|---|---|---|---|
| `55a6213e` | 7 | `matrix-015` 1,255, `-018` 1,314, `-094` 723, `-108` 467, `gateway-020` 921 | `gateway-005`, `matrix-016` |
| `7c5531b3` | 9 | `matrix-016` 464, `-027` 509, `-054` 679, `-068` 461, `-086` 944, `gateway-002` 1,653, `split-ownership` 1,782 | `gateway-005`, `matrix-065` |
| `d0340308` | 8 | `matrix-047` 491, `-065` 679, `-098` 476, `-104` 488, `-110` 236, `gateway-005` 1,325, `site-restored` 18 | `gateway-015` |
| `dc37683b` | 8 | `matrix-003` 615, `-024` 833, `-069` 623, `gateway-015` 929, `target-destroyed` 650, `target-wiped` 406, `source-restored-etcd-clients` (which allows failed writes) | `matrix-112` |
| `569eec99` | 6 | `matrix-032` 585, `-058` 829, `-081` 672, `-105` 789, `-112` 377, `gateway-022` 1,269 | |

| Failure | Write, read, staleness in ms | Cause |
|---|---|---|
| `gateway-005`: a gateway cut off from the nodes | 2,286, 2,406, 2,307; then 2,550, 2,705, 2,402 | Refused sessions, below. Tests ran on the same cores in the first run. |
| `matrix-016`: a target follower cut off | 2,454, 2,519, 2,446 | Tests ran on the same cores, and writes took 1,568 before the fault. Nothing was fixed. |
| `matrix-065`: the target's leader paused | 1,823, 2,016, 1,506 | The same, with 1,499 before the fault, although the tests had the lowest priority. Nothing was fixed. |
| `gateway-015`: a gateway partitioned | 2,486, 2,586, 2,641 | **Open.** Nothing else ran on the cores then. Another gateway had restarted 19 s earlier. That fault alone took 776 ms, and a trace of its clients showed no useless step. |
| `matrix-112`: the retire was refused for 30 s | no late request | [A corrupt `topology.json`](bugs/bug-corrupt-topology-blocks-retire.md). |

The later passes of `matrix-016`, `matrix-065` and `gateway-015` are reruns, not fixes.

### Refused sessions

A gateway that was cut off ended its sessions after 0.5 s, but announced `IsCutOff` only at its next sweep, 100 to 200 ms later. Each client meanwhile tried other nodes through it, and went on until its standby
connection had answered. That made four refused sessions for two useful ones, in a process that was already 100 ms behind its input.

The gateway now computes that state when a link fails, so it precedes the sessions' ends, and a client opens no session while it awaits the standby. The model's client went from 4 such sessions to 0.
Declaring the state from idle links alone, without a failure, was not built: a gateway that is short of CPU would send its clients away.

| That fault alone, alternately | Longest write, ms | Stolen, % |
|---|---|---|
| Before | 1,435, 4,079, 2,031 | 0.0, 3.0, 0.1 |
| After | 1,791, 988, 2,100 | 3.8, 5.4, 0.1 |

The two changes were measured only together, and **the noise exceeds the gain**: writes took up to 1,220 ms outside the fault.

## Stock clients

**No generated case passed**, of two. The limits are the library's, and two things that clientv3 does break them on any machine: it waits out a paused server (4.1 s for a pause of 4 s), and a write in flight on a killed one fails.

| Case | Result |
|---|---|
| `matrix-116`, scale 0.1, `55a6213e` | Void: it reached the memory limit of 16 GiB, and the processes stood for 220 s. |
| The same at `d0340308` | 309 failed writes, reads of 8.4 s, and **61 lost leases**. The load took 82% of the cores. The leases were lost when `bench` stopped all five retired nodes at once, which ends 20,000 connections; the generators fell 4.6 s behind. Without any fault that step lost 18. |
| `matrix-020`, scale 0.04, `dc37683b` | 11 failed writes at the kills, and no lost lease. After the retired nodes stopped, reads took 2.6 s and staleness was 3.9 s. |

The profile showed a bridge spending 43% of its CPU on progress: a forwarding node passes on each client's request for it, and each request scanned all of that node's watches. Two scans are now 20 µs apart for each watch,
and at most 100 ms. At scale 0.05 the scans went from 0.23 to 0.11 cores of a bridge, in one run each. Scale 0.1 still saturates the cores: with and without the change, a move took 30 s or more when the machine was slower.
A lower bound that the library maintains would remove the scan; that was not built. During a move, a node also spends 8 to 11% of its CPU on summarizing its connections for the status.

## Stops of 40 s

[Two earlier runs](raft-progress-record.md#a-node-that-returns) took 3.2 and 3.5 s, against 1.1 s on an older build. `flow-long-stops.yaml` has both of their faults: the leader stops in the seed, and a rollback begins during
a follower's catch-up. Both builds ran at once at scale 0.04, on three cores each, which were swapped in the second run. At most 0.6% was stolen.

| Build | Longest write, ms | Longest of write, read and staleness, ms |
|---|---|---|
| `0388fa85`, the older one | 747, 656, 980 | 898, 805, 980 |
| `d0340308` | 1,039, 552, 927 | 1,039, 824, 1,145 |

So the regression does not show. The build of the two slow runs was not repeated.

## A later sample

`50ea59e3` ran 32 of the 165 cases at scale 0.1, three at a time on 15 cores that were about 85% busy. **30 passed.** None broke an invariant or lost a lease. The machine was never quiet for long enough to run the rest.

| Failure | Cause |
|---|---|
| `matrix-029`: a write of 2,030 ms and staleness of 2,407 ms, when the target's leader was paused in a move | Not traced. The generator was up to 477 ms late. |
| `retired-source-restored-etcd-clients`: 12 failed writes | The scenario kills the retired nodes and permits no failed write, but clientv3 does not repeat one that is in flight. Alone on four cores it had 1, 0 and 0, and `3723a2d4` none in three runs. The scenario is unchanged. |

`matrix-007`, which had once shown a staleness of 2.4 s, passed with 290 ms; that is a rerun and no fix.
An earlier attempt on saturated cores failed the time limits in all of its seven cases, with writes of up to 53 s. The five that were read had kept their invariants and leases, and all seven passed in this sample.
