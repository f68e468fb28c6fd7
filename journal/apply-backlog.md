# Bounding the apply backlog

## Problem

One goroutine of each node applies every write, renewals included. Admission charged a write by its bytes and freed its
slot at the caller's deadline, and Raft's limits count bytes too. So [small requests that examine many
keys](bugs/bug-apply-backlog-expires-leases.md) queued over a minute of work in the log, where nothing can be reordered
or dropped. The bound has to hold before the proposal.

All runs below have five nodes, the other cluster and the clients on three cores of a shared machine. One run each.

## Design

1. **An estimate.** `mvcc.Store.EstimateWrite` counts a range from the index's subtree counts, and visits at most 256
   keys for their sizes. A revocation uses a sample of one leased key in 32. It is local, so it is no apply rule.
2. **Three classes.** Up to 40 µs a write is admitted as before. Slow writes share slots worth 20 ms on each node. Longer
   ones run one at a time on a node. As classes of the existing scheduler they get fair shares, shedding and credit, and
   a fast write never waits for their slots, not even in its own group.
3. **A slot lasts until the write is applied or lost.** After a caller has left, the node proposes an empty command, and
   frees the slot when that is applied. The write itself is not proposed again, which could apply it minutes late.
4. **A lock in the log.** Five nodes with a write of 1.5 s each would still outlast a lease of 5 s. Two command fields
   that change no state form a queue, which older builds ignore. A holder that has stopped costs the others 1 s.
5. **Half of the applier's time.** Each node measures the entries that examined many keys, and pauses for as long again
   the groups whose slow writes were running meanwhile. The first version had one pause for all, which
   [starved other groups](bugs/bug-apply-debt-starves-other-groups.md).
6. **The reply is reserved first**, from 2 MiB on. A write that has no room gives its slots back while it waits.
7. **A gateway** cannot estimate. It sends writes that cover a range through two of a pool's eight clients.

## What was tried

| Build | 200 writers with a deadline of 1 s | 1,000 writers without |
|---|---|---|
| before | all 20 leases lost; a put waited 76 s | not run |
| 1 to 4, with slots of 40 ms and 125 ns for a key | none lost; 0.6 s | **17 of 20 lost** |
| 1 to 5, with 20 ms and 300 ns | | none lost; 2 ms |

I had expected slots to be enough. They follow only the proposing node's applier, so my explanation is that the fastest
node sets the pace and the others fall behind; I did not record each node's lag. Keys in random order also took over
twice the estimate. Both changes were made together.

The longest put of another group, beside 400 stock writers with a deadline of 1 s, for 6 s each:

| Write | Second build | Final | Through a gateway | Relayed in sync mode |
|---|---|---|---|---|
| compare of 200,000 keys | 1.9 s | 0.2 s | 0.1 s | 0.3 s |
| 12 such compares | 0.6 s | 1.3 s | 0.8 s | 0.9 s |
| reply of 25 values of 1 MiB | 4.2 s, and its lease lapsed | 0.8 s | 2.1 s | 0.6 s |
| 120 puts | 1.0 s | 0.8 s | 0.7 s | 0.5 s |
| 6,000 contenders for one lock | 1.5 s | 1.2 s | 1.0 s | 0.8 s |

Without 7, a put of the same group waited 10.5 and 20.9 s in a gateway behind 200 slow writers. With it, 33 and 159 ms.

The first estimate of a revocation had 16,384 counters by a hash of the lease. They took 64 KiB in every store, which a
heap test refused.

Not built:

- **Charging measured time afterwards.** The first burst is already in the log by then.
- **Ordering at the leader.** It would decode commands on the Raft loop, and break the order of a node's proposals, which
  is how a loss is detected.
- **Delivering each result as it is applied.** Results wait for the entry's view anyway.
- **Reserving every reply before admission.** Queued writes would hold the pool, also without a quorum.

## Cost

- The estimate takes 19 ns for a put, 90 ns for a compare-and-swap, and 6 µs for a compare and a range over 100,000 keys
  (`BenchmarkEstimateWrite`).
- Writes in 6 s on one node, `338372a7` against `672a9316`, which has other changes too, alternately. The variation
  hides any difference.

  | | Before | After |
  |---|---|---|
  | put | 119,634, 62,877, 84,978 | 88,142, 80,043, 88,241 |
  | compare-and-swap | 90,548, 56,106, 83,072 | 77,519, 74,470, 82,142 |
  | 120 puts | 11,682, 8,712, 11,031 | 10,595, 10,883, 9,258 |

- An exclusive write takes one more Raft round, and in sync mode holds the lock until it is visible. A compare that ends
  at its first key still counts its whole range.
- An overload of slow writes with short deadlines completes few of them, because each starts near its deadline.
- The largest legal write still delays all others by its own duration.
