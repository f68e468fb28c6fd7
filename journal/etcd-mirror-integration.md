# How the etcd mirror joins the product

`internal/cluster/etcd` runs [the protocol](etcd-mirror-protocol.md) between real clusters, but no command uses it, and the plan accepts no etcd cluster. This is the design of the rest. None of it is simulated.

## The seam

The observer takes its clusters from a `ClusterOpener`, and needs only polls, `Execute` and each node's `Controller`. An etcd adapter is one more opener.

The other option was to put the adapter behind `replication.Endpoint`, so that package `bridge` drives it too. That interface carries sequences, digests and seed chunks, of which etcd has none.
Package `bridge` constructs no cluster, so `serve bridge` can start `etcd.Bridge` in its place. `Source` and `Sink` matter only for an etcd source with a v2 target.

## What `core` sees

| `replication.Status` | From |
|---|---|
| node, leader, term, database size, instance | `Maintenance.Status` of that member; the cluster id |
| configuration | the epoch key, read serializably on that member; see below |
| phase | no epoch: empty. `ErrDiverged`: diverged. A tenure below the other cluster's, without a cursor: fenced. Otherwise ready. |
| link state, seed id | the epoch's mode and link; broken after `ErrReplayTooLarge`, or a compaction past the cursor |
| position | the revision, also as the sequence |
| acknowledged, released, lag | the standby's cursor, so one adapter observes both clusters |
| clients | the gateways' statuses |
| restart, lineage, digest | zero; a capability of the cluster switches off the recoveries that need them |

| Command | Steps |
|---|---|
| attach, open link | initialize, seed; then the operator restores the snapshot |
| complete seed | follow |
| promote; rollback | handover; handover and detach |
| detach; reattach | detach; sync |
| forced rollback | takeover by the source |
| scan | a hash of the clients' range at one revision; `HashKV` differs by the cursor |

Two things do not fit, and neither needs a condition on etcd.

- **One configuration takes several epochs.** Give `Epoch` a field for `core`'s epoch, and put that first in the comparison. `core`'s log already admits one configuration for each epoch, which is what excludes a detach
  with a takeover. The steps between need only a comparison of the epoch key. Readiness then becomes a mirrored flag in that key, so the source can read it when the target is gone, and `DecisionLog` goes.
- **Preparing takes seconds, and a promote has a timeout.** Add a command that prepares a handover, and a status field that says when it has. v1 and v2 always report true.

## What remains

1. **Adoption and retire**, and
2. **the gateway's API**, are [built](etcd-gateway.md).
3. So are the [timeouts](etcd-gateway-timeouts.md).
4. **Seed.** Take one snapshot for each link, after a linearizable read on that member, and record its revision. Bridges must reach the restored cluster within the shortest TTL. Never erase a standby with a stray
   revision unless the operator accepts it. A 3.7 snapshot does not seed an older source.
5. **Bridges.** Both send every replay, which doubles the standby's log. Let one wait while the cursor moves. The list of anchors is read four times a second; watch them instead. Report why a proposal
   made no progress by repeating its first replay through the public API.
6. **Preflight.** No key in the reserved range, no authentication, no alarm, no automatic compaction on the standby, `--max-txn-ops` two above the clients' need, a probe of `/raft`, and TLS, which is untested.
