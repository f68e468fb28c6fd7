# Large replies and large revisions

## Problem

A request is at most 1.5 MiB, but what it produces had no bound, and each later component had a limit of its own.

| Request | Produced | Met | Result in v0.1.0 |
|---|---|---|---|
| One put and 127 ranges over 8.5 MB | a recorded reply of 1.07 GB | 1 GiB for a chunk | every node exits at its next checkpoint, and after each restart |
| The same with 18 ranges | a change of 146 MiB | 128 MiB for a log command | the mirror stops for good, while `status` says "following" |
| With 19 ranges | a chunk of 161 MB | 136 MiB between peers | a wiped node never catches up |
| Revoke a lease with a million keys, in sync mode | a change of 51 MB, and seconds of applying | 650 ms without contact | forced rollback |

Following the largest request through the code found two more amplifiers. A put with `ignore_value` makes an event of 1.5 MiB from a request of 20 bytes. And nested
transactions allow 98,000 ranges, each of which may sort the whole database while every write waits.

## Refusing a reply

The refusal must come before any effect, and be the same on every replica. A range in a transaction sees the transaction's earlier writes.

| Option | Verdict |
|---|---|
| Execute, and undo | Not built. Readers take no lock and may already follow the new log entries. |
| Measure against the keys before the write | Wrong in both directions. It refuses "delete a prefix, then read it". Worse, a delete can shift 100 large values into a later range with a limit of 100. |
| Measure exactly, with the transaction's writes in an overlay | **Chosen.** A property test compares it with the real reply, at the size and one byte below. |

The dry run is skipped if the reply can hold at most 21 keys, since 21 of the largest fit. That covers puts, compare-and-swap and locks; the last pay one count of their prefix, which is
logarithmic. The same counts bound the examined keys at 10 million. The refusal of the 1.07 GB transaction takes 3 ms at the client.

32 MiB is a compromise. A higher limit breaks fewer programs, but the budget of recorded replies should hold several of the largest.

## Mirroring what cannot be refused

| Step, in seconds, three runs | 1,000,000 keys of 40 bytes | 200,000 keys of 1,000 bytes |
|---|---|---|
| Size of the events | 51 MB | 202 MB |
| Primary: delete, collecting the events | 1.62, 1.75, 1.58 | 0.57, 0.49, 0.37 |
| Encode and decode them once in each format | 0.82, 1.08, 0.67 | 2.15, 1.75, 1.77 |
| Standby: apply the events | 1.05, 1.19, 0.92 | 0.53, 0.44, 0.36 |
| Either cluster: delete from the lease's id alone | 1.15, 1.18, 1.06 | 0.50, 0.42, 0.35 |

The machine's load average was about 60 on 32 cores, so only the ratios mean much.

**Fragments** of the events were not built, because this lower bound already lost: 3.2 to 4.0 s and 2.5 to 3.2 s, against 2.1 to 2.4 s and 0.7 to 1.0 s for the cause. The bound leaves out the network,
the standby's Raft log and a second pair of encodings. Fragments would also need a half-received revision in the standby's replicated state, its checkpoints and its acknowledgements.

**The cause** is mirrored instead, whenever the effects exceed the request by 64 KiB. One rule then covers deletes, leases, kept values and large replies, and the mirror's traffic never
much exceeds the clients'. The price is that both clusters must execute an operation alike. They share that code, and the digest stops a standby whose keys differ. It does not cover the recomputed reply.
Ordinary changes still hold effects, which are cheaper to apply than a compare over a range.

A checkpoint or a seed has no cause to hand, because history outlives the change. There a revision is split across chunks. The first version let any chunk continue the previous
revision; an existing test showed that a repeated chunk was then accepted, so the chunk says when it continues one.

## The apply itself

The first guess was that a small change would end the false recoveries. It cannot: the apply alone, about 1.2 µs a key, blocks the read barrier of `Confirm` for longer than the 650 ms after which the
orchestrator gives up a silent link. Raft's loop does not wait for the apply, so there is no election. The lease clock waits for its tick, so no lease expires early.

| Option | Verdict |
|---|---|
| Make the delete fast | The profile is flat: 36% in the tree of leased keys, 28% in index seeks. Halving it moves the threshold and no more. Range tombstones would be a new store. |
| Delete in slices, between other entries | Those entries would have to see the revision either whole or not at all. |
| An allowance in proportion to the key count | A guess at the other machine's speed, and the standby does not know what the primary is applying. |
| Report progress | **Chosen.** The store counts its steps within large writes. A node whose counter rises while it has been applying for 100 ms says so. |

Both conditions are needed. Without the counter, a starved source would never be detached. Without the 100 ms, a steady trickle of mid-sized deletes on the target would hide a dead source.
The first version required one entry of 100 ms, which misses a queue of writes with replies of 32 MiB; it now counts entries that follow each other without a pause. A hung apply stops the counter, and recovery follows as usual.

One run each on a site of ten nodes in sync mode, at the same load average, with a second client writing every 2 ms:

| | v0.1.0 | Now |
|---|---|---|
| Revoke 1,000,000 keys | forced rollback; longest write 4.2 s | no recovery; the revocation took 3.0 s, the longest other write 1.6 s |
| Delete 200,000 keys of 1,000 bytes | forced rollback and an election; longest write 1.1 s | no recovery; longest write 1.8 s |

Writes still wait for both applies. The second row waits longer than before, since it no longer gives up the target.

## Data of v0.1.0

A logged write keeps its effects, and a reply over the limit becomes an unknown-outcome error, both in replay and when a checkpoint is loaded. Dropping the bytes from the accounts too would have been a bug:
they decided when v0.1.0 broke the link and evicted writers, and later commands in the log depend on both. So the error keeps the old size. A retained change with too many events has lost its
request, so an equivalent one is inferred from the history. A checkpoint with an oversized chunk is rewritten at once.
