# Steering a migration

**Problem.** An operator killed all 20 clients of the canary during its bake. `run` moved the other groups, promoted and exited 0: 20 expiries are within a gate of 100 a second.
No outside check could stop a step, only `run` had a dry run, and every failure exited 1.

## The client gate

| Baseline | |
|---|---|
| The count when the move begins | One `cutover kv` that happens to be connected then would move its group back. |
| A minimum group size | A canary is small on purpose. |
| **The fewest clients in the last 30 s** | Chosen. A client counts once it has lasted as long as the samples. |

The default tolerates the loss of half, so that a rolling deployment passes. The gate is silent while a node may have clients that the orchestrator cannot count.
Its default is not stored in the plan, because an orchestrator of v0.2.0 refuses unknown fields, and would have refused every step during an upgrade.

## Hooks

They are HTTP calls by the orchestrator's leader. Commands were rejected: whoever may submit a plan could run anything on the replicas. Calls from the `cutover` command were rejected too, because a step outlives it.
The machine stays pure: a call is one more command with a result. A pass expires, or one from before a pause of hours would start a promote.

## Dry runs

The leader applies the submission to a copy of its state and ticks a new machine until its first effect, so no gate is written twice. A test compares the preview with the real outcome of 17 steps in a row.
It found one gate that only a logged step can pass, the cluster's confirmation of that step.

## Exit codes

A refusal keeps 1, the most common failure in existing scripts. `status` keeps 0, as its manual promised, and gets `--check`.
