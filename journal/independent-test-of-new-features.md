# An independent test of the features after v0.2.0

Changes of the members, the migration from etcd to v2, limited clients, standby connections and the dropped source were each tested by their authors. This is a second test,
from the code and the runbook alone, on real processes that shared two cores. **It found no lost write and no wrong answer.**

Small recorders wrote unique keys under a watch and a lease, through the library or the gateways' HTTP API. Afterwards each acknowledged key and revision was compared with the store and with the events.
They hold no lock; only the `cutover bench` run below does. The waits are indications, from one run each.

## Found

| Trigger | Effect | Outcome |
|---|---|---|
| A change of the members before any orchestrator step | The first topology listed no gateway and no `etcd_groups`, so every library client moved to the nodes. | Fixed. |
| The same with one voter in `--endpoints` | The topology listed that voter alone. A write waited 1.6 s when it was killed. | Refused. |
| Two of three disks emptied after a change | `status` advised `declare-destroyed` for running nodes, which was refused. | It names the restore. A false `members_differ` beside it came from a restarted node's stored membership, which is no longer judged until a node has caught up with a leader. |
| A client keeps renewing an ended lease between etcd clusters | The gateway renewed the new primary's copy, and `retire` never ended. | Fixed: 12 s, as without that client. |
| A gateway takes an address of the dropped source | Every later change of the endpoints was refused with `correct the plan`, for an address that the plan did not have. | Fixed: the identity gate skips a retired source. |
| Bridges keep the plan from before all nodes were replaced | `preflight` passes, and `seed` stays at 0 B. | Known issue. |
| `member replace --endpoints` on the v2 target of an etcd migration | v2 does not know of the migration, and accepts it. The third replacement caused a forced rollback, without loss. | Refused while the cluster holds the reserved epoch key. The mode in that key would not do: after the retire the migration's gateways still run, and learn of no node either. |
| `restore --sole-cluster` of an old backup at the dropped source's addresses, under its name | The orchestrator adopts it and fences the working target. The statement is false (A2), but a rehearsal on spare machines looks just like this. | Fixed: [the record has the drop](dropped-source.md#a-restore-at-the-dropped-addresses). |
| Following the runbook | A dropped bridge's certificate stayed valid. `certs` no longer renewed the forwarding source's. `clients --problems` printed `0 library clients`. A gateway listed removed nodes. | Text or code corrected. |

None was in a protocol that has a model. All were where a new feature meets state that another feature was assumed to have written, or an address that has changed its owner.

## Held

| Subject | Tried |
|---|---|
| Members, with faults | 36 replacements with a fault as a step was printed: one node paused, emptied or reverted; or all killed, and one of them emptied or reverted. Each command finished by itself. 25,475 writes, the longest 2.7 s, in a restart of all nodes. |
| | A lost learner and then a restart of the quorum; a node that was down during a change, with names that sort differently (`n10`); removed nodes that return; `restore --from-data-dir` of a changed cluster. |
| | `bench --plan --external-faults --scale 0.03` from three nodes to five and back, with kills and an empty disk, and then a migration and a rollback: 85,580 records, every invariant kept, 0.8% stolen. |
| Members, by the runbook | With TLS: all nodes of the source replaced, a migration, the source dropped, and all nodes of the target replaced. The longest write was 143 ms. |
| etcd to v2 | All v2 nodes restarted at six points of a promote, rollback or retire, with the orchestrator paused. No call returned the jumped revision before a forced rollback. In three of the six the watch ended with `no leader` during the outage, so its events were not compared. |
| | A jump, a new seed of the etcd source, and a rollback. Values within 250 bytes of the limit, 127 operations, a lease of 1,500 keys, negative lease ids, TTLs from -5 to 9,000,000,000 s. `--max-history 2s`. The whole procedure with TLS, and a further migration to v2. |
| Limited clients | 37 calls by `etcdctl` and HTTP on a node, a forwarding node and a bridge's gateway; the library directly and through gateways. Patroni's etcd client, limited to `/service/`, kept its leader key through a migration. |
| Certificates | Renewal, and the revocation of the target's, a gateway's and the orchestrator's key in sync mode, without a recovery. |
| Standby connections | Of three gateways, one or two paused, one paused and another killed, and one that ran a tenth of the time. The longest write was 1.4 s, with two paused. |
| Degraded peers | Only false alarms: behind proxies with round trips of up to 500 ms, or 5 MB/s, and puts of 1 MB, the term never changed. The kernel had no `netem`, so packet loss was not tried. |
| Dropped source | Every step with the dropped plan, and that plan too early: after a cancel and in sync mode. |
| Short procedures | Hooks, dry runs, `cutover clients`, and a fleet of six sites with unreachable ones and a killed orchestrator. |

**Wrong guesses.** That the replays to v2, which carry no floor, would stall once v2 evicts a writer: that needs 200,000 writers, and the gateways reuse theirs.
That the first fix above had failed: the recorder still linked the earlier library.
