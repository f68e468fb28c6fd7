# A leader or a gateway stops at peak

## Problem

At the planned load with TLS, a write waited 2.9 s for a stopped leader. The bound is 2 s, and the target 500 ms. **The target is missed, and the bound holds only on a machine that loses no CPU time.**

## Method

All runs had 40,000 clients and TLS on one 32-core VM. A scratch build counted each process's dials, probes, handshakes and collections every 100 ms, and `perf` sampled some runs. Most had 200,000 keys and a stop of
3 to 12 s, so that several fitted into the time. None ran the checker, and each is single. The host's withheld time varied from 0.5 to 7 cores between runs, which exceeds most gains below.
`scenarios/peak-leader-stops.yaml` and `peak-gateway-stops.yaml` are the whole cases.

## Where the wait went

Direct clients and no migration, before the changes:

| From the stop, s | What happens |
|---|---|
| 0 to 0.35 | The followers suspect the leader, and elect another in under 30 ms. The other 32,000 clients are served by 0.47 s. |
| 0.3 to 1.3 | The leader's 8,000 clients notice: by a probe after 0.5 s and its timeout of 0.3 s, or by a missing heartbeat. |
| 0.8 to 3.3 | They dial. Each node has one handshake slot, whose queue serves the newest first, so the oldest waits 2.6 s. |
| 1.0 to 2.5 | No core is idle. The waiting clients dial second nodes, and nodes of the empty target 6,000 times. Five or six processes collect, against 0.5 at other times. Generators fall 1.5 s behind their input. |

Requests do not wait for watches: they use a session from its first notice on. The leader's return after 40 s had a longest write of 106 ms.

**The limit.** A handshake costs each end about 0.45 ms, so 8,000 take 7 core-seconds. The sessions, 80,000 watches, the backlog and the changed flows take about as much again. With 10 spare cores that is 1.4 s,
after a detection of at least 0.3 s. Clients notice over a whole second, so the longest wait cannot be much below 1 s. The target needs a failover without handshakes, and the election alone takes 0.35 s of it.

## Changes

| Change | Evidence |
|---|---|
| Every listener gives handshakes half of the processors, and a quarter while its process is behind its input. A gateway always gave half, and then fell 1.7 s behind. | Measured with the next two, but without the lower share: 3.33 s became 1.81 s, and the longest wait for a slot 2.6 s became 0.5 s. |
| The oldest handshake goes first until it has waited 1 s. Only then does [the newest](tls.md#a-herd). | |
| A longer heartbeat interval postpones a probe by half as much, so by 200 ms at 8,000 sessions. A node that has been late keeps [the 400 ms](twelve-cores.md). | Most dials begin at 0.6 s, not 0.8. An election now brings about 5,000 probes. |
| For 1 s, a client whose dial is accepted probes its idle session on an empty cluster instead of dialing that. | In a seed with 7 cores withheld, under 70 such dials in any 100 ms of the first 2 s, against up to 985. |
| During a herd of handshakes the garbage may reach its highest limit, so that fewer processes collect. | **Not measured.** In four traces, 3.1 to 5.7 processes collected during the herd. By arithmetic a node then collects a third as often. |
| Behind gateways, [more clients have a standby connection](standby-connections.md#descriptors). | Below. |
| A client that leaves a stopped gateway opens its idle session within 4 s, not at once. | 10,000 fewer sessions in that second. |
| A late standby is adopted after twice its lateness from the request, not from the answer. | That wait was the last 0.3 s of the 1.49 s below. Not measured again. |

## Results

Longest write in seconds, with the cores that the host withheld on average. The later runs also have that day's savings for each message.

| Stopped | Before | After | Lacks |
|---|---|---|---|
| Leader, direct, no migration | 3.33 (1.6) | 1.81 (0.5) | all but the first three changes |
| Leader, direct, in the seed | | **3.24** (7.4); **2.41** (2.7), with all keys | the postponed collections |
| Leader, direct, in sync mode | | **2.56** (2.7), with all keys | the same |
| Leader, through gateways | 1.22 (0.7) | 0.73 (1.9) in sync mode; 1.21 (1.7) in the seed | |
| Gateway | over 5.4 (0.7) | 1.49 (1.9) in sync mode | the last two changes, and the postponed collections |
| Gateway, 3 s after the leader, in the seed | | **2.67** (1.7) | the postponed collections |

In the last row the nodes still announced the election's delay, which doubled the time of detection to 1.2 s.

## What failed, and what was not built

| Option | Verdict |
|---|---|
| A second dial waits 1 s if the first was accepted | 1.95 s against 1.81, under `perf`. It would also delay the escape from two stopped nodes. |
| A standby connection to a second node for each direct client | The only way to 500 ms. It doubles a node's connections to 16,000, and to 20,000 after a failure, which is this machine's descriptor limit. Gateways do that job. |
| Clients that the other cluster serves postpone their dials | It would take the handshakes out of async and sync mode, but not out of the seed. Next to try. |
| A node's delay does not lengthen a gateway's ping timeout | Next to try. On a shared machine that delay also prevents false failovers. |

## What stands in the way

- **The burst needs more CPU than the machine has spare,** and a client process that is 0.8 s behind its input pays that for detection and again for each round trip.
- **The kernel leaves a process's threads on one CPU.** Above about 72% utilization, `perf` showed all four threads of a generator on the same CPU for 300 to 400 ms while 5 to 9 others were idle.
  That generator had a write of 286 ms with no fault and no stolen time, and eight of the other nine at most 66 ms.
