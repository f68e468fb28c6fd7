# What counts as evidence that a cluster is lost

## Problem

A model tester caused five wrong recoveries of an etcd migration, and two wrong decisions about clients. In each, a
missing observation had become a value: a failed read a growing lag, a read without an answer a lost cluster, and a
missing status zero clients. A forced rollback costs a manual seed, and after a detach only the target has new writes.

| Trigger, in sync mode | Before | Now |
|---|---|---|
| The orchestrators are cut off from the source | detach after 0.75 s | none |
| The target's leader is cut off from its peers | forced rollback after 1.03 s | none in 4 faults |
| Its leader is killed, with `--election-timeout 5000` | forced rollback after 3 s | none |
| One delete of 600,000 keys | forced rollback after 1.06 s | none; the delete took 5.5 s |
| The disks of a v2 target stall, under 2 s client timeouts | none in 40 s | writes resume after 3.2 s |

## Decision

- **Lag.** In sync mode it is the longer of two measurements: for how long the standby had lacked a revision when the
  orchestrator's last successful read began, and the oldest wait of a gateway that reaches the standby. A gateway of
  v0.3.0 contributes its write latency. Async mode keeps the old figure, which must grow while the standby is down.
- **Contact** is the gateways'. If none reports, the orchestrator's own counts only for an operator's rollback.
- **Liveness.** Once a cluster has answered no read for 0.1 s, a gateway sends its members gRPC health checks. While
  most members of both clusters answer, a target without reads is electing or applying, and stall timers restart, for
  at most 30 s. So does the replay of a revision of 10,000 keys or more. A cluster that stops at once answers no check,
  and is given up as fast as before. One that stops during the wait was given up within 1 s in the simulation.
- **Counts.** A baseline comes from the samples with the fewest uncounted servers. A rollback keeps its pace until the
  source has lost the target too, and waits `pace.fence_timeout` for a first count.

## Options

| Option | Why not |
|---|---|
| Only the gateways' lag, as first planned | With the gateways hidden from the orchestrator, stopped bridges would block writes although its own reads prove the stall. |
| `Status` as the liveness check, as first planned | Its header reads the store's revision, so it can wait for a commit or a defragmentation. Judged by reading, not measured. |
| Checks all the time | A lost cluster would count as running until the last answer has aged, which delays every real recovery. |
| The same 30 s for the source | A detach costs no seed, and resumes writes in about 1 s. A defragmentation of its leader would block them throughout. |
| Commit index above applied index; a configured election timeout | One exception for each cause, and none for an isolated leader. |

The first version still failed the large delete: the write timed out after 3.3 s, and the source was detached after
2.4 s. The gateway's probe had timed out after 3 s and cancelled the write, so the gateway never saw its size. A probe
that times out on a member that answers a health check now cancels nothing; another member's answer still does.

The first version of the baseline used only stored samples. A small site seeds and verifies within one sample interval,
so the present counts are a sample too.

The changed schedules exposed two faults of the etcd simulation. Both clusters had one member address, so at equal terms
the source's proof of idleness stood for the target's, which gave two holders at seed 13. And a script could get a
random restart of the orchestrator.

## Cost

- An etcd target whose members run but never recover, as with stalled disks or three mutually isolated members, blocks
  all clients for 31 to 33 s instead of 1 to 3 s. An operator's rollback waits as long.
- Bridges that stop during the replay of a bulk write block clients for as long.
- If the orchestrator hears no gateway, a lost cluster needs the operator's `rollback all`, or a gateway's report.
- A rollback from a lost v1 or v2 target fences its routes after 1 s instead of at once.

## What remains

A bulk write whose response no gateway got was known only once the gateway's watch had delivered it, which could take
over 1 s. [A revision that the watch lacks](bugs/bug-unseen-bulk-write-causes-detach.md) now counts as one.

## Measurements of `stock-etcd-kills.yaml`

They come from four cores of a shared, overloaded machine, and are too few to compare.

| Build | Data | Load average | Longest write in a fault | Result |
|---|---|---|---|---|
| Before | tmpfs | about 60 to 150 | 1.66 s | passed |
| After | tmpfs | about 65 | 1.22 s | passed |
| After | tmpfs | 150 to 180 | 2.14 s, in the target's election | two writes over the limit |
| After | disk | up to 226 | 23.7 s | failed, with 35 lost leases |

In the last run both clusters stopped answering `Status` for seconds, while compilers used the same cores. That it was
only the machine is likely, and not shown. The destroyed target was given up after 392 ms in that run too.
