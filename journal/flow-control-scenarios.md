# Scenarios and measurements for flow control

## Problem

Flow control needs scenarios that fail for the right reason, and a report that says whether a run counts. The harness started the target before
the load, judged a deliberate overload like any other load, and reported neither stolen CPU nor packets.

All figures are single runs on a shared 32-core virtual machine, confined with `taskset`, before any credits or deadlines. Its load average was
12 to over 100, so they show kinds of failure and are no latency results.

## `start_target`

A deferred process is a testbed process that has not started yet, so faults compose with it as they do with a killed one. The parser refuses
an event that needs such a process, which it can do because only waits precede the step. A control run never starts the target: that start is
part of the migration's cost.

- Wrong guess: that library clients would dial the dead target in a storm. 1,200 clients made 4 such dials in 10 s, because a client
  opens its idle session only once a seed links the clusters. With TLS at scale 0.2 on 10 cores, the longest write was 41 ms before the step,
  51 ms in it and 104 ms in the seed (0.0% stolen).
- Stock clients do pay. After 90 s without gateways, `retire` of 200 clientv3 clients took 77 and 82 s, against 5 s for 4 clients after 3 s. That fits gRPC's
  redial backoff. No request failed. The first run had a write of 2.3 s while a build shared its four cores; the second had 69 ms.

## Isolating an overloaded group

A limit on outstanding requests for each group would stop the rejections, but not the delay: the groups of one process also share the run queue,
the collector and the client library's process-wide pacer. So it was not built, and each group with an `overload` gets its own processes.

| One group at 60 times its rates; scale 0.2, 10 cores, servers not limited | Light groups' longest write | Generator lateness |
|---|---|---|
| Shared generators (no `overload`) | never answered: rejected by the generator | 2,425 ms |
| Its own generator | 80 ms | 32 ms |

So this failure was the harness's. With its own generator, the greedy group's process probably saturates before the servers do
(13,000 to 37,000 requests/s completed of 150,000 offered), and the scenario passed without testing them. It now limits their CPU too.

## Limiting CPU

The machine has no cgroup v2 controllers, and a cycle of SIGSTOP and SIGCONT would add pauses of its own, so `limit_cpu` sets the affinity. It takes whole
cores, hence the scales in multiples of 0.2. "Half of the need" comes from an earlier profile, 21,500 requests/s on one core, and was not calibrated again.

## Counting packets

`/proc/net/snmp` is exact, but covers a whole host. `sock_diag` gives segments for each socket at about 2.2 µs of CPU each, so samples are spaced to take
5% of a core. Sampling at step boundaries was rejected: it would add that burst exactly at a promote. The first version found the owner of a dialed socket by
listing every server's descriptors, and its samples were about 10 s apart at scale 0.2. Addresses now identify the sockets of nodes and clients; both methods agreed within 4%.

## Figures before flow control

Scale 0.2 on 10 cores:

| Scenario | Stolen | Result |
|---|---|---|
| `flow-half-cpu` | 0.1% | 5,275, 2,168 and 934 requests/s in the thirds: **18%** where 90% is required. Writes still waited 4.2 s more than 5 s after it. No election or lost lease. |
| `flow-greedy-group` | 1.5% | Light groups waited **18.2 s**; 3 elections. The second overload completed 9,269, 10,801 and 14,535 requests/s. |
| `flow-large-move` | 0.0% | 155 ms on two cores before the move, **38.3 s** in it; 3 elections. The move ended after 53 s, once the limit had. |
| The same on one core (rejected) | 0.1% | The site collapsed before the move began, so it tested no move. |

The `flow-partition-*` files ran in two parts each, at scale 0.1 on 5 cores, which all 15 servers and the generator saturate. Longest write in the fault window:

| Cut off | In the seed | In the move | In sync mode | Stolen |
|---|---|---|---|---|
| Follower | **28.5 s, 290 lost leases** | 2.0 s | 7.3 s | 2.1%, 1.9% |
| Leader | **25.3 s, 807 lost leases** | 1.4 s | 7.9 s | 1.5%, 1.6% |
| Bridge | 0.8 s | 0.3 s | 0.9 s | 0.6%, 0.8% |

Tests shared those cores for part of the time, and writes outside the windows took up to 7 s, so the seed was repeated alone:

| Source node cut off 0.5 s into the seed | Follower | Leader |
|---|---|---|
| 5 cores, `start_target` just before, the same build | 6.0 s | 12.7 s, 475 lost leases |
| The same with the Raft and traffic changes up to `0a3af3b` | 22.1 s, 738 lost leases | 18.0 s, 602 lost leases |
| That, cut off for 22 s | 12.7 s, 4 lost leases | 15.9 s, 194 lost leases |
| That, with the target running from the beginning | 5.8 s | 5.0 s |
| The same, built before any of these changes | 1.7 s | 3.5 s |
| 10 cores, `start_target`, `0a3af3b`, cut off for 22 s | not run | 0.57 s |

A site that is short of CPU lost leases of running, reachable clients when a source node was cut off just after the target started. The cause was
[the client's dial limiter](lease-deferral.md#why-a-cut-off-node-lost-leases). It is not known whether the gap between the two rows without `start_target` is noise, the sampling (0.04 cores) or a regression.
