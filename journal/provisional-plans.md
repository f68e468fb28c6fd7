# Provisional plans

## Problem

A step on an idle site is judged under its own plan, so the log stores that plan before the gates have run. A model
tester showed two outages from that: a refused step [kept its plan](bugs/bug-refused-step-replaces-gateways.md), and one
that was undone [had already been published](bugs/bug-refused-plan-strands-retired-node.md). A log of v0.3.0 must replay
to the same state, and its replicas ignore JSON fields that they do not know, so a changed rule would diverge silently.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Refuse in the leader's review, before the entry | It sees one moment. A step waits 2 s for a gate, and in a fleet for hours. |
| Undo by a second entry that v0.3.0 understands, such as a `resume` with the earlier plan | That plan is in no replicated field, so an election loses it. A resume also ends a pause. |
| Publish nothing while the history ends with a refusal | It needs no format, but the refused plan stays stored, and an accepted one whose cluster was down is never published. |
| Write format 4 from a new leader's claim on, as for format 3 | The first upgraded leader would stop the other two replicas. |
| A flag in the entry, in format 4, proposed only while all replicas are connected and newer | Chosen. |

## The rule

`Entry.DefersPlan` marks the site's plan as provisional, and keeps the earlier one in `Replaced`. Nothing is published
until the step has an effect or ends as done. A refusal restores the earlier plan. If there is none, or the clusters have
passed its epoch, the mark stays until a step is accepted.

The rule follows the flag and not the format, so an entry of format 3 has its earlier effect by construction. The log
stays in format 3 until a step needs the flag: an orchestrator that is upgraded during a migration can still be
downgraded. Without the flag, a plan with other endpoints is not published before its effect either.

## Cost

From the first such entry on, v0.3.0 cannot run a replica. A fresh site's topology reaches the clusters with the attach,
unless `init` or `resume` has published it.

## Wrong guesses

- Restoring the whole record, as for other clusters, would drop what was decided while the step waited. With the same
  clusters only the plan returns.
- `Replaced` alone does not cover the first step of a new log, which has no earlier plan and can strand a node all the
  same.
