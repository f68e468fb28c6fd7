# A restore under an earlier plan made a second primary

**Found by** a model tester.

**Symptom.** After two migrations, a current backup was restored into the first cluster with the first plan. Both it and
the third cluster acknowledged writes, and a lock had two holders.

**Cause.** `checkOther` asked only whether the plan's other cluster was the primary. The orchestrator was asked only for
an epoch, under one name of the site, and no answer counted as epoch 0.

**Fix.** `checkPlanIsCurrent` judges the reports of the backup, the other cluster, the orchestrator, the gateways and
every node that their topologies name; see [restore-gate.md](../restore-gate.md). An override also erases an unfinished
restore of the other cluster, whose suspended command could have completed it afterwards.

**Cost.** Up to 2 s each for an orchestrator, gateways and former nodes that drop packets. A restore into a renamed
cluster needs `--sole-cluster`.

**Test.** `backup` TestRestoreNeedsThePlanOfTheLatestMigration, `core`
TestOverrideEndsAnUnfinishedRestoreOfTheOtherCluster, and TestRestoreUnderAPlanThatLacksTheRunningPrimaryIsRefused on
real processes.
