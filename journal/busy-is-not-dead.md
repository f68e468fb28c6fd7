# Telling a busy peer from a dead one

## Problem

Between the clusters, every timeout was fixed.

- On separate machines a full network twice caused a forced rollback after 1 s, which gave the whole load to the source and cost a new seed.
- A status older than 300 ms changed a bridge's preferred node, and every relayed request was sent again. The forwarding node had a retry loop of its own.
- A batch of up to 1 MiB was sent to a second node after 200 ms, with 16 in flight.
- The choice of the mirroring bridge had six durations.

## Design

One measurement feeds all of them: by how much a node's status replies have recently been late, beyond its shortest round trip. It rises at once and halves in a second.
The polls exist anyway, and they share the node's CPU and network. The manual has the rules for [peers](../docs/flow-control.md#slow-nodes) and for [recovery](recovery-rules.md#timeouts-of-a-stalled-site).

- A new preference sends nothing again. Calls are aborted only at a peer that has failed while another answers.
- A bridge makes one attempt of a relayed call. Its sender retries after one `Confirm`, which all waiting requests share.
- A hedged `Confirm` must complete two round trips to win. When an election ends, all bridges answer at once, and one round trip would change the bridge by chance.
- The mirroring bridge is replaced when the lag has doubled. That is a timeout for a dead bridge and an exponential backoff for any other cause.
- A source that is slow but connected is detached. A rollback would give it more load. This replaces the special case for its disks.

## The orchestrator under overload

Sync mode with half of the clients on each cluster, at scale 0.08, with all 15 servers on one core for 15 s. The first two rows were alternated, and the third, which has other changes too, followed them. At most 2.1% stolen.

| Rule | Recovery in three runs | Longest wait, s |
|---|---|---|
| Fixed timeouts | 3 forced rollbacks | 23.6, 23.9, 26.2 |
| Plus four times the delay; at most 1.3 s if a cluster lacks a quorum of fresh statuses | 2 forced rollbacks, 1 detach | 19.7, 21.6, 40.1 |
| And none for 30 s while the target is 150 ms late and both clusters still answer | none | 22.3, 16.7, 16.2 |

**Wrong guess:** that TCP's factor of four would do. It passed the core's tests and failed on real processes. A confirmation is about five round trips, each with that delay, and overloaded nodes answered
later than the 500 ms for which a status counts, so their cluster looked lost. What separates the cases is that a dead cluster never answers again.

The price: a link that is cut while the target is overloaded blocks writes until the overload ends, or for 30 s. A destroyed target whose statuses were over 325 ms late is given up after four times that delay, at most 4 s.
Without load, `target-destroyed` waited 595 ms, `source-lost` 450 ms and `split-ownership` 1,181 ms, at scale 0.02.

## Partitions

`flow-partition-*` at scale 0.05 on 4 cores, one run each, at most 0.6% stolen. Longest wait in the fault window, in ms. The changes to peers were not measured by themselves.

| Cut off | Seed | Move | Sync mode |
|---|---|---|---|
| Bridge | 388 | 94 | 74 |
| Follower | 1,762 | 1,614 | 784 |
| Leader | 808 | **2,014** | 1,060 |

The miss was one read, of a client that had just moved. The election took about 0.3 s and throughput did not fall, so the client's silence timeout is the suspect; that was not traced.

## Not done

Followers do not fetch the leader's status. The rules for an unobserved leader remain, and so do the orchestrator's timeouts for silence, a stall and an election: one value cannot both recover a cut link in 0.85 s
and wait out followers that still name a stopped leader.
