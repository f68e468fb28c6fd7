# Three messages misled the operator of an etcd migration

**Found by** earlier tests of etcd migrations.

| Situation | Was | Is |
|---|---|---|
| A revision is too large to replay in sync mode. | The detach blamed a revision that the primary had not assigned. | It names both causes, which the status does not tell apart, and the bridges' logs. |
| The primary's database is full or nearly so. | Raise `--max-database-bytes`, which etcd lacks. | Compact and defragment, or raise `--quota-backend-bytes`. |
| A promote leaves a source with the `NOSPACE` alarm. | "in sync mode" | A warning that the source replays nothing. The promote is not refused, because it ends the outage. |

**Tests.** `etcd_space_test.go` in `internal/orchestrator/core` covers the last two.
