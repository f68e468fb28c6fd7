# Attempts to remove four assumed cases

## Problem

Four [wrong answers of v0.2.0](wrong-answers.md) were left to the [assumptions](../docs/guarantees.md#assumptions) by argument alone. A model that had not written those arguments
reproduced each, built a fix, and ran both the faulty case and the healthy case that looks the same. Each fix ends the wrong answer and breaks a promise that is used far more often.
The commits named below are each followed by their revert.

## A source that is reverted to before its migration (A1)

Commit "Make every restarted primary wait for a witness": a standalone primary no longer resumes by itself. Simulation, with no bridge or orchestrator reaching the source:

| Run | Now | With the fix |
|---|---|---|
| Migrated, retired and reverted: second primaries in 10 seeds | 10 | 0 |
| Never migrated, and restarted on the same disks | serves | never serves |

The second is every power loss of a cluster without an orchestrator. The source has the same disks and no input in both runs, so no rule of its own can separate them.
`TestKnownIssueRevertedSourceResumesAsAfterAPowerLoss` runs the pair. Two narrower rules were only reasoned:

- Resume alone after a downtime under T, and promote no sooner than T after the seed. That is sound with correct clocks. But T is minutes, so an ordinary power loss needs an operator, and an idle cluster must keep logging the time.
- Wait only once the cluster has stored a topology. The snapshot in question usually precedes that. [A registration at `init`](witnesses.md) has since moved that point.

## A target that is destroyed while the source is detached (A1)

Commit "Never detach a source that has stopped confirming". Simulation of 10 seeds: the source is unreachable for 10 s in sync mode, and then the target loses its disks.

| Seeds in which | Now | With the fix |
|---|---|---|
| acknowledged writes are lost | 10 | 0 |
| any write completes while the source is away | 10 | 0 |

The random simulation then reports "no progress" within 40 seeds. The target cannot know whether it will be destroyed, so it must stop at every loss of the source, which is one fault,
to be safe against two. `TestKnownIssueTargetDestroyedAfterADetachLosesWrites` reproduces the loss.

## A client without a pin that meets another keyspace (A2)

Commit "Make a new client wait for every listed cluster". The expected failure `TestKnownIssueStartIgnoresAClusterOver500MillisecondsAway` goes away, and six tests of the router fail.
The decisive one is `TestStartIsNotSlowedByTheOtherCluster`: a client does not start while the target does not exist yet, or after the source is gone.
A target that is cut off sends the same bytes as one that does not exist, which is none. [The pin](keyspace-pin.md) is the missing input, and requiring it would break every program for v0.2.0.

## The bridges lose the source (A5)

`link-loss-strands-one-side.sh` wrote only through the gateways, and so had begun to pass although the source's client had no service. It now writes on both sides.
One run each on real processes, with `isSourceNeeded` replaced by a constant (not committed):

| Gateways | Recovery | Write through the source | Through a gateway |
|---|---|---|---|
| in the bridges | as built, which chose a detach | fails | succeeds |
| in the bridges | always roll back | succeeds | fails |
| dedicated | as built, which chose a rollback | succeeds | not tried |
| dedicated | always roll back | succeeds | succeeds |
| dedicated | always detach, and the source forwards | succeeds | succeeds |

So a dedicated gateway, which is a third path, removes the case. Without one no process reaches both sides' clients, and serving both needs two primaries.

The first row was a surprise, because a client listed only the source. The recovery is decided after about 1.2 s, and a node reports its gateway as reachable for 2.25 s after the last probe.
Waiting for that evidence would exceed the 2 s bound, and only changes which side waits.

## `Campaign` and `Resign` on a shared `Election`

This is no assumption, and stays a known issue. `TestResignAfterAnotherGoroutinesCampaignSparesIt` is itself a program that the manual of v0.2.0 specifies, with the opposite result:
"a later `Resign` ends the new leadership". So any fix, also one by goroutine or by context, changes a documented program. [`Acquire`](shared-election-holds.md) is the fix that does not.
