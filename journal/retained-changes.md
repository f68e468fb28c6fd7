# Retained changes: memory, checkpoints and the limit

## Problem

At five times the planned load (10 million keys, 40,000 writes a second) the changes that a primary retains grow by 35 MB/s, so the default of 2 GiB lasted 61 s.
A retained put took 1,130 bytes: its version in the history, and a `Change`, a `Reply`, a `Response` and an event slice, all scanned by the collector.
Every checkpoint, one for each 64 MiB of log, wrote all retained changes again. After 29 s at that rate a checkpoint took 7.3 s instead of 1.1 s.

## Memory

| Option | Bytes beside the history | Verdict |
|---|---|---|
| Objects, as before | 545 | |
| Encode each change as it is made | about 90, by arithmetic | A current standby reads each change a millisecond later, so sync mode would pay an encoding, a decoding and a history scan for nothing. |
| Rebuild changes from the history and the reply table | 0 | Not possible: a reply is dropped when its writer acknowledges it, and renewals have no history. |
| **Keep the last 4 MiB as objects, and pack older changes without their events** | **95** | A current standby never meets a packed change. |

The figures are from `TestRetainedPutTakesLittleMemoryBesideItsHistory`, with 100,000 puts; the 95 include the unpacked ones. A segment keeps each change's revision and digest
unencoded, because every published view matches acknowledgements against them. One array for the whole log would be copied on the apply goroutine as it grows: 58 MB after a minute.

A page reads its events with one scan of the history. The history always has them, because trimming stops at the acknowledged revision; loading a checkpoint relied on that before.
A change that omits its events ends a scan, since its revision may hold a million.

Changes are now [encoded as they are made](apply-second-pass.md#changes), so the second option has replaced the last.

## Checkpoints

The manifest now records the sequences in each chunk of changes. A checkpoint reuses every chunk that is still wholly retained, and rewrites the remainder of the one that an acknowledgement has cut.
Reusing that one too would need a loader that skips acknowledged changes, which v0.2.0's does not, so a feature version. As built, the chunks have the old format.

Twelve checkpoints, each after 100,000 retained puts, without pacing; one run each, on a busy machine:

| | Changes in the twelfth | Its duration | Changes in all |
|---|---|---|---|
| Before | 63 MiB | 857 ms | 412 MiB |
| After | 5 MiB | 130 ms | 63 MiB |

**Leases and replies are still written whole.** These options were compared by arithmetic, for 300,000 leases (12 MB) and a checkpoint every 2.5 s:

| Option | Written for each checkpoint | Verdict |
|---|---|---|
| Whole | 12 MB, beside 64 MiB of log and 58 MB of history | Kept: 9% of the node's writes. |
| Reuse unchanged pages | 12 MB | 70,000 renewals a second change every page. |
| Only the changed leases, and all once those add up to as much | about 9 MB | 58% of the leases change between two checkpoints. It needs deletion records, and gains 2%. |
| A checkpoint for each 128 MiB | 6 MB for the same log | It doubles the replay of a restart. |

A site with very many leases that are never renewed would gain from the second or third.

## The limit

What a change counts towards the limit is unchanged, 837 bytes for the planned put, because replicas must break the link at the same entry. Counting only the packed bytes, and the history
before the compaction revision, would make 2 GiB last ten times as long where compactions are rare. With one every 30 s the held history is most of the cost again, so the count is a fair bound, and the limit was raised instead.

Each node measures what its changes would add, with or without a link. The orchestrator opens a link with five minutes of that, if the plan has the default. An eighth of the node's memory still bounds it.
The default could not become "unset": a replica of v0.2.0 fills in 2 GiB, and a plan that it stored would then differ from the same file.
