# An override left two primaries

**Found by** a model tester of the operator's tools, and a model that reviewed the admitted limits. Two `recover --without-orchestrator` commands reached the same epoch, so neither cluster was fenced. One also succeeded beside a running orchestrator that had detached the other cluster.

**Cause.** The epoch was the highest visible one plus 100, and the command never asked the replicas.

**Fix.** The epoch is at least the seconds since the start of 2026, even for the source and odd for the target. A tie-break alone was not enough: the later override can start from the lower epoch. The command is refused while a replica answers as the leader.

**Cost.** Epochs after such an override are large, and the command takes 2 s longer. The orchestrator's certificate may now read the API.

**Test.** `core` TestLaterOverrideOutranksAnEarlierOne; `cli` TestRecoverPrimaryEndsTheWaitForALostCluster.

## Parties that the operator cannot reach

The command also asks those that it can reach. It is refused if a follower knows a leader, if the chosen cluster has had a `Confirm` from the silent one in the last 500 ms,
or if a gateway reaches the silent target. On real processes the command had succeeded in the last two cases.
A node counts its own start as contact, so the command can be refused for 500 ms after one.

**Test.** `core` TestStandaloneOverrideIsRefusedWhileAnotherPartyReachesTheOtherCluster; `orchestrator` TestFollowerShowsALeaderThatIsUnreachable.

## What remains

If nothing crosses the partition, the operator's side sees what it would see had the other side been destroyed, which is what the command is for. That side in turn sees a lost source, and must continue after a detach.
`internal/knownissues/testdata/site/override-beside-unreachable-orchestrator.sh` shows it.

| Idea | Why it fails |
|---|---|
| The target serves only under a lease from the source, and the override waits for its end | A lost source would then stop the site, which the detach exists to prevent. |
| A majority of the source, the target and the orchestrator decides | The override would be refused whenever it is needed: two of the three are lost. |
| Refuse a cluster whose fence names a later epoch, against earlier plans | Every retired source has one, and it is the only copy once the target is destroyed. A stopped source learns nothing of later migrations. |
| The orchestrator fences a [former cluster](bug-retired-source-leaves-the-plan.md) that an override has revived | It cannot tell a mistaken override from a needed one, after which its own primary is the outdated copy. |

`core` TestKnownIssueOverrideWithAnEarlierPlanCreatesASecondPrimary shows the case of an earlier plan, and is expected to fail.

The override now [needs a fence or a statement](../destroyed-statement.md), which replaces the script and the expected failure above.
