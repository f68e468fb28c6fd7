# A plan without its source

**Problem.** After a retire the plan had to keep a cluster that no longer existed, and at least one bridge. `status` showed `old v1 unknown 0/3` for good.

| Option | |
|---|---|
| Let the state machine run with one cluster | Rejected. Its rules for a restored source or target read the source's name and status. A cluster of no nodes passes every "all nodes agree" check. |
| Write the survivor as the source of a plan with no target | Rejected. The orchestrator would adopt it as a new migration, and `status` would advise a seed. |
| The command adds the source before it submits | Rejected. The result fails validation when a gateway has inherited a source address. |
| **The leader adds the stored source, after validation and before the log** | Chosen. The log, the machine and the fence of a restored source are unchanged, and an orchestrator that has recorded no retire refuses. |

Only `status`, `preflight` and `clients`, which decide nothing, see a site without a source.

The first version of `status` raised an alert if the site was still migrating. Beside it stood the advice to empty the orchestrator's directories, because the unknown source looked like a later migration.
It now refuses such a plan.

## A restore at the dropped addresses

With the chosen option the log could not tell that the plan had dropped the source. A backup restored on the freed machines, under the source's name, was adopted as the site's primary, and the working target was fenced.

| Option | |
|---|---|
| A warning in the runbook | Tried first. It prevents nothing. |
| Stop polling, or treat the source as a former cluster | Rejected. A source that was down during the retire would no longer be told of it, and so would not forward its clients. |
| Ignore epochs above the decided one | Rejected. A later restore of the target would make the other cluster visible again. |
| **Record the epoch of the drop, and ignore a source above it** | Chosen. The old disks are at or below that epoch and are still fenced. Every restore is above it. A plan that names the source clears the field. |

The filter is in the facts, so the machine, the review of a submission and `status` agree.
