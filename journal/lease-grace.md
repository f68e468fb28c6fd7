# One grace for stalls and restarts

## Problem

The lease clock stops during an outage, and resumed at once after it. That is too soon for npm `etcd3`: after three failures it avoids a host for 5 s.
v0.2.0 tried to predict that circuit breaker and held calls so that it would not open. With two clients in one process the prediction was wrong,
and 8 of 16 and 12 of 27 leases expired silently; etcd lost none. Refusing calls early fixed those runs, but lost one lease in an outage of 9.5 s. With a grace of 6 s none was lost.

v0.2.0 also had a grace of 5 s after a restart, which took a flag in the state machine, the branch of the node's first checkpoint and a signal from the recovery.

## Options

| Option | Verdict |
|---|---|
| The leader proposes no tick for 6 s once it sees that the clock has stood for 2 s (the prototype) | Three holes, found by reading. In sync mode the last tick is applied and only its release stalls, so the clock *has* changed when the leader looks again. A second outage inside the grace is invisible. Each new leader takes the grace for a stall, and starts another. |
| A replicated "no expiry before" reading | Needs a feature version. A lease then has 6 s, not 6 s plus what it had left, and the breaker takes 5 of them. |
| Every node times the gaps between advances of the clock, and the leader ticks by 1 ns during the grace | Built. |

The tiny ticks are the point: they show every node of both clusters that writes commit. So a second stall is seen, and a new leader or a promoted standby has timed the same grace and continues it.
Any build applies them, so no feature version is needed. A tick of normal size ends a node's own grace, which is how a follower that has just restarted learns that there is none.

A node that starts takes that for the end of a stall. This replaces the restart grace and its three inputs.

## What failed

- The first version had no look at the branch. A standby that lacked the only lease saw no stall, because it had no leases, and was promoted without a grace. An existing test caught it.
- A node that restarts and is elected before it has seen two ticks holds the clock for 6 s without need. Ignoring a node's own start would miss a restart that the orchestrator vouches for within one sample; a late expiry is the safer error.

## The shortest TTL

A client renews every third of its TTL, and may wait 2 s. With etcd's minimum of 2 s that loses the lease, and v0.2.0 raised it to 5 s only for callers that it took for clientv3. It is now 5 s for all.
