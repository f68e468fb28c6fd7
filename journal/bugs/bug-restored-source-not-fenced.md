# A reachable restored source was not fenced

**Found by** a model that reviewed the admitted limits, a model tester of migrations and a model tester of the operator's tools. A source from before its migration served old data and granted held locks, although the orchestrator or the bridges reached it.

**Cause.** A restarted orchestrator fenced nothing until its adoption, which needs the target. A bridge fenced only beside a proven primary with a leader.

**Fix.** Any later epoch is proof. The orchestrator uses its log's before the adoption, and a bridge the status of any node of the other cluster. A bridge also fences an earlier async primary.

The first version trusted a status of any age. In one audit run the whole site was restored under running bridges, and a status from before the restore fenced the rightful primary. An old status now counts only while its cluster is silent, and only against a standalone primary.

**Cost.** Such a source serves nothing until the target returns or the operator overrides.

**Test.** `core` TestSourceFromBeforeTheMigrationIsFencedWithoutTheTarget; `replication` TestAnyLaterEpochFencesAnEarlierPrimary; `store` TestBridgeFencesARestoredSourceWhileTheTargetIsDown.

## What remains

A [registered source](../witnesses.md) now waits for its orchestrator, and gateways fence too. The rest concerns any other source.

If no such party reaches the source within its 1 s, it serves any client that has not seen the target. These ways around that were examined:

| Idea | Why it fails |
|---|---|
| Mark the source's disks, or a file beside them | A restore replaces the mark, and may be on new machines. |
| Detect a copy by inode numbers or change times | A volume snapshot keeps both, and a legitimate restore of a standalone cluster must resume too. |
| Refuse after a long downtime | A power loss has any length, and a backup any age. |
| Ask the orchestrator before resuming | The backup predates the plan, so it has no address. With a flag, a site that never migrates would depend on an orchestrator for every restart. |
| Let clients carry the fence | It helps only after an informed client arrives, and would let any client stop a cluster. Informed clients already refuse the source. |

Take two runs: a cluster that never migrated loses power at time T, and a migrated one is restored to T while cut off. The nodes' disks, flags, clocks and
messages are equal in both. The first must resume unaided, so the second does. A complete fix has to give up that restart.

A source that has left the plan is [still fenced](bug-retired-source-leaves-the-plan.md).
