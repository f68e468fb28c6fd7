# A forced rollback without a fault

## Problem

A gateway test sometimes found the source primary again after a promote. It repeated its steps, on the guess that the machine had paused a
cluster for a second. A rollback breaks the link and costs a new seed, so the repetition hid a product fault.

## Finding it

Each run was one site in sync mode, with an etcd client on the source, and up to 8 disturbances.

| Disturbance | Result |
|---|---|
| SIGSTOP of every process for 0.5, 1.2 or 4 s | No recovery. The guess was wrong: timers restart after a pause. |
| The same without the orchestrators, for 0.5 or 1.2 s | No recovery. |
| Every `fdatasync` blocked for 1.3 s, with one writer | At the first stall: "source has confirmed nothing for 1.024s, and is healthy and still needed". |
| The same for 4 s | At the first stall, that or "target has completed no write for 3.038s". |

"Healthy" meant a leader and answers to polls, and neither needs a disk. So the orchestrator rolled back onto a cluster that was itself stalled.
The rollback could not commit before the stall ended, and gained nothing. With only the source's disks hung it was worse: a detach would resume
writes in a second, and the rollback blocked them until the disks returned.

## Options

| Option | Outcome |
|---|---|
| A longer timeout | Any stall can be longer, and a real failure would break the 2 s for writes. |
| Commit a probe on the cluster to keep before each recovery | It adds a commit to recoveries that have 400 ms, also when the other cluster has plainly exited. |
| Each node reports the age of its log write in progress | Not enough alone: in sync mode the cluster that waits for the other has nothing to write, so it looks healthy. |
| That, and an empty command for the idle cluster once the other's writes are 200 ms old | Chosen. It costs nothing until a disk stalls. |

While both clusters' disks are stalled, the time counts toward no recovery, and the timeout starts again afterwards. Lost contact still counts,
since it needs no disk; otherwise slow disks would hide a dead link. If only the source's are stalled and the link works, the source is detached, and
its clients' requests are forwarded.

Afterwards 24 stalls of 1.0, 1.3 and 4 s caused no recovery. The gateway tests now fail at the first forced rollback.
