# A process that is behind its input suspects nobody

## Problem

With a whole site and its load generator on two cores, v0.2.0 completed 750 to 2,240 of 3,450 requests/s, against over 3,100 for `f45320d`. The wait was in the generator.
Its poller yielded after 256 sockets while sends had no limit, so replies stayed unread. Renewals then timed out, and each timeout added a ping, a dial and a second of held requests.
The router's deferral did not help, because it looked at timers, and Go runs those on time while readers are queued. A gateway is the same kind of process.

## Design

- The poller drains its set.
- `socket.GetInputLag` sends a marker every 50 ms through each queue that input waits in: the runtime's poller, ours, the reader pool and the run queue. After a pause it waits as long again, at most 2 s, for peers to retransmit.
- The router compares deadlines with the time up to which input has been read. That replaces its deferral, and needs no limit, because that time keeps advancing.
- While the lag is 500 ms or more, a renewal that times out is only repeated. Acknowledgements still detect a broken connection.

Not built: a clock that stands still while the process is behind. With 1 s of lag it would take about 9 s to detect a failed node, instead of 1.9 s.
Written and removed before any run: counting the lag in a node's delay. The grace after one pause would have made clients leave the node.

## Measurements

**The gain is not established.** `zorvanne-short.yaml` at scale 0.07 without faults ran on two cores of a machine with a load average of 50 to 100, partly beside builds.
One run each, over the first 13 to 17 s of the load:

| Build | Completed/s of 3,450 | Longest write, s | Stolen CPU time of 32 cores, s |
|---|---|---|---|
| `23fd7b8` | 1,080 | 16.6 | 4 |
| The poller drains | 660 | 11.8 | 4 |
| And the router uses the lag | 1,850 | 11.3 | 4 |
| `f45320d` | 2,450 | 5.7 | 7 |

A second run of the third build, under the profiler, completed about 500/s for most of its seed. The generator then got 0.18 cores, and 11% of that went to the system call that looks for unread heartbeats.
That call is now made only when the silence exceeds the lag, and a late client's timers fire less often. Neither change has been measured.

Two runs at once exceeded a memory limit of 11 GB and gave nothing, because each process may first collect 400 to 700 MiB of garbage. A last round at scale 0.06 was cut off before or just after its load began.

## Three runs on two cores each

The planned load at scale 0.07, from seed to promote, with every process on two cores. The three builds ran at the same time on separate pairs of cores, and changed pairs after each round.
Other work used the rest of the machine. At most 0.08 s was stolen from a pair. A run was cut off after 70 s, so most histories were not checked.

| Build | Completed a second in the first 25 s, of 3,450 | Longest write so far, s |
|---|---|---|
| `f45320d` | 3,436; 3,033; 3,265 | 1.8; 13.7; 13.9 |
| v0.2.0 | 1,214; 1,438; 2,059 | 43.7; 43.8; 44.7 |
| `25396215` | 3,416; 3,452; 2,770 | 5.3; 5.1; 12.1 |

So the collapse is gone, and throughput is about that of `f45320d`. No build keeps 2 s here. The last has every change since v0.2.0, so the gain is not that of the input lag alone.
