# Judging a migration between unmodified etcd clusters

## Problem

The checker requires a cause for every revision. Between etcd clusters, a grant, the end of a lease without keys and each transition take a revision that no client sees. Also, etcd takes no fault commands, and its target does not exist until someone restores it.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Revisions without a client's event | `bench` watches both clusters with etcd's own client, and lists the revisions in which only reserved keys changed. | Allowing any empty revision: a dropped write of unknown outcome or a hidden expiry would pass. Counting grants and transitions: it copies the protocol into the checker. |
| Comparing the clusters | A digest of each revision's client events, for each cluster id. The watch of a restored cluster starts at the revision that created its cursor. | Starting at the first contact misses the fastest part of the catch-up. Starting at revision 1 makes etcd send the whole preload during the seed. |
| Partitions of a member | A proxy in front of both ports, only in scenarios that need it. It finds the dialing member of a peer connection by the socket's inode, so both directions are cut. | Packet filters need privileges. Peer TLS hides the sender's headers. Go ignores `HTTPS_PROXY` for loopback addresses. |
| The operator | One loop that follows the status's instruction with the real commands: a goroutine in `bench`, and a process in `dev up`. | Restoring inside the `seed` step would leave `cutover run` and the orchestrator's own second seed unattended. |

## What went wrong

- The first rule failed any difference in a run without fault events. An overloaded run had a forced rollback, and the retired source expired its leases, and both were reported as a broken invariant.
  Now only a replayed revision that differs is one. A fork without a fault fails a limit.
- The first `stock-etcd.yaml` drew writes and watches from one Zipf distribution with exponent 0.9. The hot keys then had the most watches too, which gave 8,000 events a second for 1,000 writes.
  On five busy cores that collapsed in the promote, and writes waited 135 s. The scenario now has its most skewed keys in a keyspace with few watches. The collapse itself is the product's, and that does not cure it.
  The original load is now `stock-etcd-skewed.yaml`, with [later runs](etcd-at-full-size.md#the-skewed-load-and-the-kills).

## First results

`cutover matrix --etcd --scale 0.03 --parallel 3` ran once, from 3.5.36 to 3.7.4 without TLS, on five cores of a busy machine. All 17 cases kept the invariants and lost no lease. They have no latency limit in a fault window.

| Fault of 4 s | Longest write | Longest read |
|---|---|---|
| A bridge or the orchestrator's leader, any fault | medians of 0.1 to 0.6 s, at most 2.2 s | 3.8 s |
| An etcd leader, any fault; a gateway killed, partitioned or cut off from etcd | some writes failed, with an unknown outcome | 4.4 s |
| A gateway paused | 4.2 s: clientv3 keeps sending to it | 4.3 s |

An earlier run of `stock-etcd-faults.yaml` at scale 0.05 shared those cores with two other cases and a linter. A watch was 10.5 s stale after a gateway's kill, and two watches ended as compacted, which broke that limit.
The cause was not found. Another case of that attempt timed out in its preload, which now repeats a write of unknown outcome.
