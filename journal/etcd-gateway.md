# The gateway in front of unmodified etcd

## Problem

`etcd.Gateway` had [the protocol](etcd-mirror-protocol.md), and no server. Each call confirmed its epoch with a read of its own, each watch read the whole
keyspace, and a lease that preceded the gateways would have counted as ended.

## Which server

| Option | For | Against |
|---|---|---|
| Forward etcd's messages as they are | No conversion. etcd's own limits apply. | A second watch table, keepalive loop and outage policy: about 900 lines that encode what clientv3, npm and jetcd do after each error. |
| **A `kv.Service` under `etcdapi`** | Those, the memory budgets, locks, elections and the HTTP API come unchanged. | 170 lines that convert back. Our limits of 128 operations and 1.5 MiB apply even where etcd's were raised. |

The conversions share keys and values, and do not show in a profile: a gateway's time goes to system calls and to gRPC. The differential test against etcd found
one mistake. A single read travels as a transaction, and there etcd takes a negative revision as compacted.

The service ignores `MaxReplyBytes`. A node repeats a read with growing limits, and etcd would have to execute each attempt in full.

## Fewer reads

| Call | Before | Now |
|---|---|---|
| Read | the read, then a read of the epoch | One transaction reads both. That also fixes a stale answer: etcd serves a transaction of comparisons alone without a quorum. |
| Release, and other confirmations | a read for each caller | Callers share the next read that starts. |
| Events | two reads for each batch | The stream has every key, so it shows a change of epoch itself. Only a reader's first batch is confirmed. |
| Renewal | a stream and a read for each lease | Up to eight batches at a time, across all clients. An overdue lease delays its batch by up to 0.5 s. |
| Grant | grant, anchor, renewal, confirmation | No renewal if etcd chose the id, which no older lease on the standby can have. From 836 to 661 µs of etcd's CPU. |

Serializable reads are linearizable, as on our own nodes: a client may have seen a later revision on another gateway.

## Watches

The nodes' `watch.Hub` already has the index of ranges, the budgets and the rules of progress. It now reads an interface, whose scan may say "not loaded".
One watch of all keys fills 128 MiB of history. It runs even without clients, so that those of a failed gateway resume from memory.

A watch from before that history needs etcd. Its difficulty is the end: a watch of an idle range gets no response, so nothing says that it is complete.

| Option | 60 idle watches, up to 50,000 revisions behind | Why not always |
|---|---|---|
| Directly on etcd | 0.13 to 0.15 s | |
| Load all keys, for all watches at once | 1.1 s, and more than linear: etcd scans the whole backlog for each 16,000 revisions | Kept for old members, and beyond 128 ranges. |
| **Load each range, until a progress response** | 0.14 to 0.25 s | Before 3.4.31 and 3.5.13 a progress response can overtake events. |
| A second watch as a marker | not built | etcd serves a random 512 of its lagging watches in a round, so the order proves nothing. |
| Keep the client's watch on etcd for good | not built | On an old member its cursor never advances, so a promote would resume it before the compaction. |

A watch from exactly the compaction revision works, except on members that may drop that revision's deletes. There it ends as compacted, one revision later.

## Adoption and retire

`ModeTransparent` uses no anchor, and is also the mode of a source without an epoch key. Clients can therefore move to the gateways one by one, before any
orchestrator runs. In `ModeAdopting` gateways anchor new grants. A transparent grant is confirmed like a read, so it precedes that epoch and is in the list that
the orchestrator then anchors. 60,000 leases took 3.7 s.

A retire has the opposite danger. Bridges never revoke, so a lease that ended on the primary lives on in the standby, without an anchor. If that cluster is promoted and drops
the anchors, a paused holder could renew it.

- Waiting for the expiry is safe, but Kubernetes gives its events leases of an hour.
- A revocation cannot be fenced. It could end a grant that is about to be anchored, or, if it is delayed, a later lease with the same id.

The retire waits for TTLs of up to 60 s, and revokes the others after a tombstone: an anchor with TTL 0, which the grant's own anchor cannot replace.
The first version decided by the remaining TTL. The simulation showed that a long lease becomes a short one during the wait for another, so the wait had no bound.

We believed that nothing can fence a grant from before the retire, and let the simulation drop those. [Raft's term can](bugs/bug-late-grant-revives-lease.md), and it fences the revocations too.

## Space quota

etcd charges only the outermost puts of a transaction to its quota, and the fence nests every write. So a write with a put has one in the fence's other branch too,
with a lease that cannot exist. It is counted, and can only fail.

## Overload

On three cores for eleven processes, 500 writes/s with TLS collapsed to about 200, with no read and no event for a minute. Three causes were ours.

- The [member selection](etcd-gateway-timeouts.md) took a slow leader for a failed one, and cancelled its calls and watches.
- A reader's staggered watches stayed open after their part. etcd went on sending, with a lookup of `prev_kv` for each event.
- Thousands of calls waited inside etcd, where probes, renewals and reads queue behind the writes. Now 256 writes and 256 reads are in progress,
  and a call that has waited 2 s is refused unsent. The nodes' admission queue was no substitute: it measures this process's CPU, not etcd's.

That run then finished, and lost 218 leases. A batch of renewals used one stream, and before 3.7 etcd waits for its applied index before each renewal of a stream: a pass over
600 leases took 17 s. A batch now uses up to 64 streams, which are kept, and the rollback with that pass took 1.4 s.

The next run of the same load still collapsed, after the second promote, with all three cores busy and the generator seconds late. [The limit now adapts](etcd-gateway-overload.md).
A write that its client cancels frees its slot while etcd still applies it, so the bound is not exact.
