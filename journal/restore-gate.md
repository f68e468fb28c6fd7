# What a restore must know of the site

## Problem

A restore creates a primary, as an override does, but had its own weaker rules. It looked only at the plan's other
cluster, so a stale plan made a second primary. And its epoch could run ahead of the clock, which the next restore
relies on.

## Finding a primary that the plan lacks

| Option | Verdict |
|---|---|
| The overrides' rule: the other cluster names a third | Kept, as `Control.FindUnplannedCluster`. Alone it misses an other cluster that is destroyed or empty. |
| Require the orchestrator | Rejected: a restore is needed when everything is lost. |
| Apply that rule to every party, and believe the highest epoch | Built. The backup is a party too, so a current backup always reveals the current primary. An old backup is overruled by any later report, or by `--sole-cluster`. |
| Poll the nodes that any party's topology names | Built. Names miss a cluster that has reused one, and a running primary refutes even `--sole-cluster`. |
| Refuse whenever the topology has other addresses | Rejected: a restore at new addresses is the documented procedure. Only a name in the other role at other addresses is refused. |

With `--endpoints` nothing is polled, so a backup can still be loaded beside its running site for a test. If the backup
predates the later migration and no party that knows of it answers, nothing can reveal it.

## The epoch

An epoch of a restore or an uninformed override is the seconds since 2026. It was at least the highest known one plus
100, for epochs that a log may have forgotten.

| Option | Verdict |
|---|---|
| Keep the step of 100, and wait for the clock | Two restores in a row would take 100 s. |
| Step by 1, without a wait | Six restores in a second are still ahead of the clock. |
| A faster clock | Group epochs derive from the epoch, which leaves room for 31 years at one a second. |
| Step by 1, and wait for the clock | Built. The reproduction's epochs became E, E+3 and E+6. The step of 100 remains for a clock that is over 100 s behind. |

A restore waits until the clock has passed its own epoch, up to 2 s, while it copies the data. An override waits only
for the highest known epoch, since writes are blocked meanwhile, so two uninformed ones must still be 2 s apart. The
clock now covers the forgotten epochs, if the site has averaged less than one transition a second since its last
override.
