# The fault matrix, and what it found

## Problem

Six phases, six roles, three faults and up to twelve moments each make 552 cells. One cell a run would take 15 hours.

## Design

A run passes through every phase, so it carries one fault in each, with 9 s between two faults. Each phase's cells are shuffled
by the seed, and run *i* takes cell *i* of each. That is 117 runs, and any three of them already mix roles and faults. A fault
lasts 4 s, twice the limit, so a request that waits for the faulty process fails the run. A fault point that is never reached
fails it too. Crossing every point with every role would need 231 runs, so only the main points of a phase are crossed.

## Which scale fits

Single-machine runs below are on 8-core VMs (AMD EPYC), one run each. Their speed differed by about a factor of two.

| Scale | Result |
|---|---|
| 0.25 | Does not fit even without faults: of 9 finished herd runs, 1 passed. In 6 the generator was 1.5 to 43 s late, and 2 had an election. |
| 0.125 | About 6 cores busy. At first, 22 of the 58 finished cases failed; after the fix of the collapse below, 13 of 111. The generator was 0.7 to 101 s late in the 12 that were examined. |
| 0.1 | The last complete run passed 123 of 127. The generator was 1 to 54 s late in the other four. |
| 0.06 | The first complete run passed 125 of 127 and the last 126, each with all 117 generated cases. |

A generator that is tens of seconds late also causes violations of invariants: `lost_lease`, because it sends no renewal, and in
one run `scan_result` and `missed_event`, because it sent writes after the final scan.

## Failures and fixes

### A killed node could not restart

`address already in use`. The testbed's ports were below Linux's default ephemeral range, but these machines use 16384 to 32767,
so a client had taken the port. The testbed now reads the range.

### A short outage became a 200 s collapse

Found on separate machines (2 cores a node, scale 0.1), by cutting the power of the source and restarting it at once. The
cluster came back, and then completed between 1 and 1,000 writes a second for about 200 s. One node dropped 114,873 queued
proposals at a time when the whole site had about 25,000 waiting writes. Every waiting request multiplied itself:

- a standby node copied it to the second bridge after 200 ms, and each bridge to all five nodes within 3 s;
- each of those nodes proposed it again every 0.3 to 2.4 s, also while the first proposal was only queued;
- while all nodes were down, each bridge retried it every 20 ms, and a read on a sync primary woke every 25 ms.

So work grew with the delay, and the delay with the work. The changes, measured only together:

1. A node works on at most 1,024 writes and 4,096 reads from clients, and as many forwarded ones. The rest wait in a queue.
2. A proposal is repeated only after a leader change, or when a later one from the same node was applied.
3. A forwarded request is copied only when the preferred bridge or the leader changes. Confirmations still hedge by time, and
   they are what changes the preference.
4. Retries to a dead cluster, and the client's checks on an old request, back off.

The same fault then cost 10.7 s for the slowest write, and latency was normal after 14 s. The first guess, from single-machine
runs, was that the generator was merely starved of CPU, since its profile showed no hot spot. That was true there too, and hid this.

### Watches were stale for over 2 s after a cut link

2,006 to 2,310 ms in `mirror-lag` and `retention-limit`: 1 s until the standby stops serving, 0.7 to 0.9 s of the client's tolerance
for elections, and 250 ms before it falls back. With 500 ms for the first, staleness was 1,530 to 1,930 ms.

That fix caused the next failure. In sync mode both clusters now stopped serving at 500 ms, so every client began to dial at 1.2 to 1.4 s,
just as the forced rollback released the backlog. `split-ownership` failed all four finished runs, with writes of 2.2 to 5.2 s.
A stall in sync mode makes no watch stale, so its limit is now 1.2 s, and the orchestrator acts at 1 s instead of 1.3 s. The longest
write in the next six runs at scales up to 0.09 was 1.3 to 2.0 s.

The 1,989 ms among those fits a client that had not yet opened its idle session, and so waited out the election tolerance. A request that
is 1 s old now dials the other cluster. Five runs then gave 1.2 to 1.6 s.

### Writes waited 2.1 s when the target lost power

1.35 s of detection, and the rest to serve the backlog. If the orchestrator cannot reach a quorum of the silent cluster either,
it has two independent witnesses, and acts at 0.8 s. `target-destroyed` then took 0.9 to 1.2 s up to scale 0.09, and the power loss 1.3 s at 0.25.

### Dial storm

With every process killed, a generator spent 52% of its CPU on dials: each client tried all ten nodes at once, and again after 50 ms.
Once a majority has refused, a cluster has no quorum, so the client now backs off there, from 200 ms, and replaces an idle session
only after 0.8 s. `all-processes-killed` at 0.06 had a longest write of 5.1 and 5.2 s before, and 4.1 and 5.1 s after: within the noise.

### Clients never returned to a restarted node

After rolling faults one node held half of the connections. Each client now tries its preferred node every 10 to 30 s, for its idle
session too, unless it has recently seen overload. The first version made most clients redial without any fault: the dial that `New`
cancels had used up the preferred node.

### Stragglers on separate machines

At scale 0.25 a cut link made 81 reads wait up to 2.4 s, and in a second run 119 writes up to 4.1 s; a power loss left a few watches 18 s stale.
The nodes' logs showed nothing, and two guesses about the client's routing were wrong. The two generator machines, with 5,000 clients each, had
dropped 3 million packets each at their tunnel interface. With the same build, scenario and fault times on twelve generator machines, no packet was
dropped, the longest write under a cut link was 1.2 s, and after a power loss 7.3 s. The seed's duration varies, so the cut fell into sync mode in
that run, as in the first. A cut in async mode with every client on the target, as in the second, was not repeated without packet loss.

### A clock step would have hidden violations

Records use the monotonic clock, but the manifest's load, step and event times used the wall clock. They are now converted. Found by reading.

## Each scenario can fail

At scale 0.03, unless noted.

| Change | Reported |
|---|---|
| `herd-unpaced`, with a leader killed | `max_leader_change_count` |
| `retention-limit`, with the default retention | the refusal names the lag, not a new seed |
| `mirror-lag`, with 16 MiB of retention | the refusal names a broken link, not the lag |
| `mirror-lag`, without the slow link after the cut | the move is not refused |
| `split-ownership`, with a build whose leases never expire | `max_lease_expiry_delay_ms`, 65 times |
| power loss on separate machines, with a build without `fdatasync` (scale 0.02) | all five nodes report a corrupt log, and nothing is served again |

## Reaching scale 0.25

`split-ownership` exceeded its 6 s limit on lease expiry in at least 5 of about 20 runs. [Late renewals and a slow restart of the ticker](lease-clock.md#dead-leases-that-lived-too-long)
were the causes, and 70 runs then measured 1.5 to 3.6 s.

Three of those 70 had a watch stale for 2,026 to 2,177 ms. "A stall in sync mode makes no watch stale", above, is wrong in one case: the link is cut when only some nodes have heard
of the source's acknowledgement. One of them answers the write, and the others hold its event until their clients fall back. Every node now logs its acknowledgement in sync mode.
This was found by reading; that it explains those three runs is not proven. The later run at 0.25 measured 1,900 ms, so the margin is still small.

The failures under CPU saturation are in `overload.md`. After those fixes:

| Where | Scale | Result |
|---|---|---|
| 8-core VMs (`8c5b2cc`) | 0.15 | 123 of 127 passed. One failure was a client that stayed slow to detect faults after a pause; three ran short of CPU |
| 32 cores, three at a time (`8c5b2cc`) | 0.25 | 6 of 10 scenarios passed |
| the same, with two threads a server (`db33dfb`) | 0.25 | 3 of 6 passed; stopped |
| 8-core VMs (`2489c5b`) | 0.25 | 76 of 117 generated cases passed |
| 32 cores, one or two at a time (`2489c5b`) | 0.25 | the other 41, and all 10 scenarios, passed at the first attempt |
| 8-core VMs (`c03b835`) | 0.1 | 127 of 127 passed |

**Wrong guess:** that three cases fit on 32 cores, since each needs 8. With three, a seed's longest write was 200 to 600 ms in most seconds although a quarter of the CPU was idle;
alone it was under 30 ms. The virtual cores are evidently not independent. The whole matrix takes about 110 minutes there, two at a time.

## Five cases at a time

At `e246bac`, 73 generated cases ran at scale 0.05, five at a time on 32 cores. Each takes about 5 cores even at that scale, because the Raft loops' cost hardly depends on the load. Five cases exceeded
2 s, with waits of up to 3,956 ms and a generator lateness p99 of 60 to 130 ms; in three that passed it was 15 to 20 ms. Alone on an 8-core VM, at twice the load, the same five waited at most 976 ms. That points at a
shortage of CPU, but their waits were not traced, and the whole matrix has not passed in one run at that commit.

## A pass by 2 ms

At `156fd1b` all 127 cases passed, but one write took 1,998 ms with the source's leader paused. That fault did not reproduce it in 15 runs; adding a 0.65 s cut of the link, like a slow election, did every time.
The target's nodes stop serving, so a client sends on its idle session, which may be on the paused node. The delayed replies then raise its latency allowance to 1.5 s, which postpones the hedge.
The original run kept no history, so the common cause is inferred. Eight faults for each build, alternated:

| Build | Longest request of a fault, ms |
|---|---|
| `b943a68` | 1,490 to 1,824 |
| `156fd1b` | 1,603 to 1,918; one read in another run took 2,121 |
| hedge to the client's own node once it serves again (`2647f86`) | 710 to 975 |

### A backlog on the paused node

At `2647f86` that hedge was still subject to the budget, which admits five copies at once. A refused request was checked again after half of the allowance, and the probe's timeout included all of it.
The route simulation reproduces this with a 720 ms stall, and replies within 100 ms after it. The table has the backlog's longest request over 200 seeds, or 5 for 4,096 requests, which is a client's maximum.
The overload has 240,000 requests, delays every message by up to 1.5 s, and stops the assigned cluster from serving for 500 ms in every 5 s.

| Option | 20 requests, ms | 200 | 4,096 | Request copies in overload | Verdict |
|---|---|---|---|---|---|
| before `2647f86` | 1,920 | 1,920 | 1,920 | 255,412 | |
| `2647f86` | 1,500 | 2,160 | 1,980 | 255,413 | |
| A: check such a request again without the allowance | 650 | 2,080 | 2,080 | 255,427 | Still five copies in a round trip. |
| B: exempt its hedge from the budget | 350 | 350 | 350 | 255,453 | After one timer that is 110 ms late, the hedge takes another 780 ms. |
| **A and B** | 350 | 350 | 350 | 255,465 | Chosen. After that timer it takes 200 ms. |
| A, and B only once a probe is 200 ms old | 550 | 550 | 550 | 255,427 | Avoids the cost below, but needs a second probe timeout. |
| no allowance or increment in any probe's timeout | 1,120 | 1,120 | 1,120 | 256,238 | Fails both older overload tests: 3,089 dials instead of 705, and 1,156 instead of 286. |
| B even if the request's session has received a message | 350 | 350 | 350 | 264,605 | 60% more hedges, for no gain. |

With A and B, the older simulations log the same counts as at `2647f86`: 12,174, 12,639 and 12,914 copies of 12,000 requests in overload.
A one-off sweep drew the stall (0.4 to 1.2 s), the time of a burst of 200 requests and the reply delay (up to 200 ms) for 400 seeds. Five exceeded 2 s at `2647f86`, with up to 3.56 s. Now the longest request takes 1.21 s.
If the delayed replies precede the Serving notice, a check between the two still adds half of the allowance to its interval. The longest such request found took 1.55 s, after a stall of 1.15 s.

**The cost** is one useless copy of a request whose node is alive, but has sent nothing since the request started. With a burst of 200 requests for each client just before a recovery, both clusters stalled
and probes answered within 150 ms, 40,000 requests made 55,235 copies, against 41,000. The node's first message restores the budget for the requests that precede it.

A one-off driver ran the real client against the mock nodes, in one process on two shared cores, with builds alternated. Half of the requests were writes, and each took effect once. Longest request of a run, in ms:

| Backlog | Runs | `2647f86` | B | A and B |
|---|---|---|---|---|
| 200 | 3 | 2,066 to 2,072 | 354 to 365* | 357 to 363 |
| 4,000 | 10 | 2,166 to 2,345, and once 849 | 390 to 520 | 411 to 578 |
| 4,000, `GOMAXPROCS=1` | 6 | 2,184 to 3,328 | 428 to 1,289 | 427 to 946 |

\* From an earlier series, in which 4,000 requests took 542 to 1,422 ms with B, or up to 1,567 ms while the paused mock node polled for each request.

**Wrong guess:** that B made A unnecessary, as the simulation suggested. Thousands of hedges make their own timers late, and the deferred requests then waited for the allowance after all.

### Late timers

Late timers still defer hedges while CPU is short: with four runs on one machine, a request took 3.2 s. That run was not repeated with A and B, and consecutive deferrals may last 8 s.
No hedge is exempt from them. A late process cannot tell a paused node from a reply that it has not read yet, so it would copy its whole backlog when it has the least CPU; see [overload.md](overload.md).

## The whole matrix with the unbudgeted hedge

A model that wrote none of the code ran `cutover matrix --scale 0.1` once at `100d027`, in 43 shards on 8-core AMD EPYC VMs, whose speed can differ by a factor of two.
All 127 cases passed. Their 166 million records held no failed request, lost lease or compacted watch. They also held 23 unknown outcomes, which were not traced.

| Longest | ms | Limit | Case |
|---|---|---|---|
| write | 1,210 | 2,000 | `matrix-106`: the source's leader paused in the seed |
| read | 1,045 | 2,000 | `matrix-075`: a target follower restarted with an old disk in the retire |
| staleness | 1,444 | 2,000 | `matrix-098`: the target's leader paused in the promote |
| wait with every process killed | 3,983 | 30,000 | `all-processes-killed` |
| wait in the other nine scenarios | 1,028 | 2,000 | `split-ownership` |
| lease expiry delay, against the tightest limit | 3,147 | 6,000 | `split-ownership` |

At `2647f86` all 127 had passed too, with a longest wait of 1,341 ms in a generated case. One run of each does not show a gain or a loss.

The same model read the changes since `f18adaa`, and found no wrong answer, duplicate effect or weakened test. Every copy of a write has the same request id. The tests of the backlog and
the late timer fail at `f18adaa`, as they should.

| Finding at `100d027` | Evidence |
|---|---|
| The exemption bounds the copies in flight, not their total. If the active node refuses a copy while it still reports Serving, the request is copied again, at least 250 ms later. | With each copy released unanswered, the router admitted 200 of 200 hedges in each of four rounds; before, 5 in all. It admitted no second copy in flight. A failed probe already permitted that rate. |
| `/proc/self/io` does not count `sendto`, so the `writes/call` metrics of `internal/wire`'s benchmark omit the socket writes. | On a loopback socket, 1,000 calls of `write` raised `syscw` by 1,000, and 1,000 of `sendto` by 0. |

The metric was removed. The repeated copies were left.

## The matrix with flow control

One run at `fc0560b` and scale 0.1, on 30 VMs of 8 cores: **135 of 141**. No case broke an invariant. The longest waits in the manual leave out `matrix-092` and `-101`, which passed after I had collected the figures.

| Cases | Longest wait, ms | Stolen | Repeats on other VMs |
|---|---|---|---|
| `herd-unpaced`, `matrix-002`, `-011`, `-032`, `-041`, on two VMs | 2,473 to 3,337 | 35 to 41% | 18 of 18 passed |
| `split-ownership` | 2,024, a read | 4.5% | 7 of 18 failed, one of them with nothing stolen |

`split-ownership` passed in the runs of the next section, so **this is probably a regression; its cause is open**. In the failed run that I read, the late reads were of `group_1` and were sent 56 s into the load.
**Wrong guess:** that the 800 ms wait of reads during packet loss caused it, since a cut link makes the shared host retransmit. Side by side, 5 of 14 runs failed with that wait and 6 of 14 without it.
Writes take 1.4 to 2.2 s in both. Next, find the step and time it against `64a0623`; one candidate is that recovery timeouts now grow with the clusters' delays.

## The matrix after the identity rules

Four runs at scale 0.1 on 28 VMs of 8 cores, each on other code.

| Build | Result |
|---|---|
| The identity rules, first complete version | 139 of 141. Both `source-restored` scenarios lost writes; see [unproven-groups.md](unproven-groups.md). |
| With the catch-up changes and a heartbeat of 900 ms | The 140 cases that finished passed, but one staleness was 1,999 ms. The heartbeat was reverted. |
| Without that heartbeat | 140 of 141. `matrix-022` had a staleness of 2,440 ms with 8.7% of the CPU time stolen. Three repeats with at most 0.5% gave 836, 887 and 1,164 ms. |
| With the jump after a forgotten rollback | 141 of 141. |

The waits by fault and role were last tabulated before v0.1.0:

`cutover matrix --scale 0.25` at `2489c5b`: 702 faults of 4 s in 117 cases, each with all 15 servers and the load on one machine. Every case first ran on an
8-core AMD EPYC VM, of which the load alone takes about 6 cores, and **76 passed**. The other 41 then ran once on a 32-core VM, two at a time, and **all passed**.

On 8 cores those 41 ran out of CPU. Of them, 35 only exceeded a limit. Two gave no result in 190 s. In four the generators fell 8 to 23 s behind, so leases were lost
and watches were compacted. No finished case broke P1, P2, P4 or P6.

At `100d027` and scale 0.1, one run of the whole matrix on those 8-core VMs **passed all 127 cases**: the 117 generated ones and the ten scenarios below. No request failed and no lease was lost.
Against limits of 2,000 ms, the longest write was 1,210 ms, read 1,045 ms and staleness 1,444 ms. `all-processes-killed`, whose limit is 30 s, waited 3,983 ms. The VMs' speed can differ by a factor of two.

The table covers the 117 passing runs at `2489c5b`, when both bridges mirrored and a failed link took longer to detect. Each figure is the longest wait, in milliseconds, from the start of a fault's step until 9 s after the step,
so it includes the restart or the healing. "Disk" is a restart with an empty, old or corrupt disk.

| Fault | Role | 32 cores: faults | Write | Read | Staleness | 8 cores: faults | Write | Read | Staleness |
|---|---|---|---|---|---|---|---|---|---|
| kill | leader | 29 | 788 | 850 | 741 | 37 | 1,369 | 1,342 | 1,392 |
| kill | follower | 22 | 766 | 358 | 234 | 35 | 1,023 | 988 | 1,241 |
| kill | bridge | 11 | 492 | 171 | 145 | 20 | 1,106 | 1,153 | 739 |
| kill | orchestrator | 17 | 147 | 96 | 89 | 26 | 1,443 | 1,475 | 1,270 |
| pause | leader | 20 | 1,327 | 1,568 | 995 | 43 | 1,861 | 1,923 | 1,894 |
| pause | follower | 24 | 622 | 628 | 1,275 | 30 | 1,454 | 1,597 | 1,631 |
| pause | bridge | 11 | 238 | 242 | 59 | 20 | 879 | 895 | 525 |
| pause | orchestrator | 11 | 110 | 94 | 46 | 27 | 1,675 | 1,676 | 1,355 |
| partition | leader | 23 | 593 | 623 | 945 | 37 | 1,561 | 1,749 | 1,635 |
| partition | follower | 19 | 814 | 900 | 1,227 | 41 | 1,380 | 1,377 | 1,637 |
| partition | bridge | 9 | 238 | 234 | 45 | 20 | 561 | 508 | 275 |
| partition | orchestrator | 10 | 121 | 138 | 88 | 27 | 1,025 | 1,208 | 729 |
| disk | leader | 16 | 584 | 681 | 838 | 35 | 1,527 | 1,556 | 1,607 |
| disk | follower | 15 | 576 | 608 | 711 | 39 | 999 | 1,049 | 1,323 |
| disk | orchestrator | 9 | 489 | 481 | 60 | 19 | 870 | 726 | 336 |

## Whole clusters at scale 1

One run each. The faster machine is the idle 32-core VM of [performance.md](../docs/performance.md); the slower ones have busier hosts.

| Scenario | Machine and commit | Longest wait, ms | Limits |
|---|---|---|---|
| `herd-paced`: 10,000 clients move in 2.7 s; `herd-unpaced`: in 0.6 s | slower, `7677086` | writes: 491; 470 | passed |
| The same with `--tls` | slower, `7677086` | writes: 859; 1,961 in the seed, and 471 in the move | passed |
| `mirror-lag` | slower, `7677086` | 1,235 | passed |
| `target-destroyed` | faster, `e246bac` | write: 1,237 | passed |
| `target-destroyed` | slower, `7677086` | 4,765 | **failed**; the machine was saturated, and writes took 1,391 ms before the fault |
