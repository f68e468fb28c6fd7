# One status, derived from the gates

## Problem

`status` had a rule of its own for rollback, and built its facts from the nodes alone. After a detach the source never hears of
epoch 4. When the target then stopped and the source returned, the newest report was the source's: epoch 3, sync. `status` printed
"rollback available", and `rollback all`, which reads the decided epoch, was refused. With both bridges dead it printed
"following, lag 0": the link's state is replicated and never changes by itself, and an idle primary has no waiting change.
The text, the metric and the dashboard each added conditions of their own, so they also disagreed with each other.

## Options

| Option | Result |
|---|---|
| Add the missing cases to the status's rule | Two rules again. Rejected. |
| Let the leader's machine publish its verdict | Exact, timers included. But followers' metrics and the command without an orchestrator need a second rule. Rejected. |
| One gate, `checkRollback`, on facts that include the whole decided record | Chosen. The step blocks on it and the status prints it. |

The outputs now only format `SiteStatus`. Three rules say what is known:

- The configuration is known if the orchestrator has a leader and a current log, or a primary is seen to acknowledge writes, or
  both clusters are healthy, or it is a retire.
- The mirror is known if both clusters are healthy and in contact. An unknown lag is `null` and its metric is absent, since any number
  would be taken for a measurement. The chart draws the lower bound: a line that fell to 0 in an outage would look like a recovery.
- "Writes blocked" ignores a transition that is decided and not applied. Otherwise every attach and promote would show as an outage.

Two states were not enough for rollback. A detached source that is being seeded does not refuse `rollback all`; the step waits,
perhaps for minutes. That is `delayed`.

## What the comparison found

`TestStatusPredictsTheOutcomeOfARollback` reads the status after a pair of faults in each phase, and then runs the rollback. In its first
run 20 of 405 cases disagreed although both used one gate. All had a target that the source reached and the orchestrator did not. The gate
passed, the first group was routed back, and the step then stopped because the target's clients could not be counted. The other groups
stayed on the target. We could have made the status say "unavailable", but the step was wrong: the fence applies to uncounted
clients too. A move back now names the cluster and continues. For its running time the test keeps the 180 cases that begin with one of four faults.

## Limit

A source that is behind what it acknowledged is detected over 250 ms of ticks, which a status does not have. The detach that follows within
about a second changes the status.
