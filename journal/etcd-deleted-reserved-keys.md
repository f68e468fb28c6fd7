# Restoring reserved keys that a direct client has deleted

## Problem

`etcdctl del --from-key KEY` or `del --prefix ''` on a member also deletes the epoch, the identity, the cursor and the
anchors. Before the seed and after the retire such a client is allowed. The cluster then looks like an emptied or foreign
one, which the gateways must not serve.

## Options

| Option | Result |
|---|---|
| Accept absent keys on the same cluster id | An emptied cluster keeps its id. |
| Let `cancel` restore them | Every client waits for the operator. |
| Write back the epoch that a gateway remembers | It may be stale, and would make a standby a second primary. |
| Write a fresh transparent epoch | It revives the leases that ended while the cluster was the standby. |
| Mirror the delete without its reserved keys | A lease that ends before the repair has no event, and would live on in the standby. |
| **Copy them from the revision before the delete** | Only the right cluster has that history. |

## Decision

A gateway that polls a cluster without reserved keys looks for an earlier revision with its own. It uses point reads at
growing distances, because a watch of a foreign cluster's whole history could stall that cluster. A binary search would
be wrong after two deletes. It then reads every later revision backwards, 100 in a transaction. I first used a watch for
that, which never delivered a delete of 2,000,000 keys within its 3 s.

etcd cannot compare its own revision, and "the epoch is absent" is true again after a second delete. So the repair first
puts a key, finds the last delete before that key, and compares the key's revision in each write. It restores the anchors
of the leases that still exist, and then the identity and the epoch.

- A primary's epoch gets the next number. Otherwise a renewal that had missed an anchor would pass its confirmation, and
  report the end of a live lease.
- A standby's cursor comes back misplaced, so the delete is an ordinary stray write.
- A primary's cursor cannot come back in its place. I first dropped it, and the source was then quarantined for writes
  from before the promote. The repair now moves its revision into `Epoch.Fork`.

## Cost

Calls wait for the repair: a poll, about five reads, and one transaction for each 900 keys. The standby needs a seed. In sync
mode that means a detach, or a forced rollback and a quarantine if the repair takes over 250 ms. If the delete is compacted
first, [no repair is possible](bugs/bug-compacted-delete-stops-gateways.md).
