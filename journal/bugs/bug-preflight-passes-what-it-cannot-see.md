# preflight passed what it had not seen

**Found by** a model that reviewed the known issues (O8, O13, E11, E15), and a model tester of the manual.

| Symptom | Fix |
|---|---|
| It passed without a bridge, and the seed stalled. | [Bridges report themselves](../bridge-reports.md). On v1 and v2 it fails, and on etcd it warns. |
| Nothing warned of a bridge's certificate, or of etcd's files on another machine. | Bridges, gateways and orchestrator replicas report them. The first two also export them as metrics. |
| A member with `--config-file`, or configured by its environment, passed the check of automatic compaction. | It warns that etcd does not show that setting. |
| A source could accept larger requests than a gateway. | It warns. |
| A v2 node that was down or refused the identity was skipped. | It warns. |
| On a busy machine `status` showed 0 keys and leases for etcd. | A cluster that has not been counted yet has `-`. |
| `status` advised a `seed` that lacked an id, and only itself after the loss of an async etcd primary. | It names `init`, and the manual's procedure. |
| With the previous migration's plan, `status` advised emptying the running standby. | It raises `plan_differs`, and its last line advises only the running plan. |
| An unusable `tls` file on the operator's machine read as an outage. | `status` fails with the file's error. |

**Cause.** Each took a missing observation for a good one.

**What remains.** A bridge whose plan lacks the migration id still counts as running; the message of the seed that it loses
now names that cause. A member with flags may also have `ETCD_AUTO_COMPACTION_RETENTION`. `/debug/vars` has only its command
line, and a compaction looks the same whoever asked for it. Warning of every member was rejected, because that would hide
the warnings that have evidence; the passing line says what it cannot see. etcd reports no client's address either, and
its request counters include the gateways' calls, so a client that bypasses them shows only by its effects.

**Cost.** See the decision.

**Test.** `cli` TestPreflightHearsFromABridgeThroughTheNodes; `core` bridges_test.go; `etcd` gateway_status_test.go and
inspection_limits_test.go, which has the expected failure.
