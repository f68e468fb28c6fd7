# A restore accepted the copy of a crashed node that ended inside its last segment

**Found** while fixing [incomplete directories](bug-partial-directory-is-accepted.md). The end of the log is recorded only at a clean stop, so such a copy equalled a torn write, and the restore lacked the last writes.

| Option | Against it |
|---|---|
| Record the end with each sync | A second page, or a second file, in every commit. Not built. |
| Record it once a second | It misses the last writes, which are the ones at stake. Not built. |
| Give each segment its full size at once | Exact, but each start would add 8 MiB to every copy and replay, and the last record may exceed that size. Not built. |
| **Extend the file ahead of its records, to 1 byte past a multiple of 16 KiB** | Built. |

A crash leaves one of those sizes, because `ftruncate` precedes the write. A copy that stops at a block boundary never has one, and one that stops anywhere does with a probability of 1 in 16,384.
The segment's header says that it is padded. v0.3.0 ignores that field, and takes the zeros for a torn tail, so no feature version is needed.

Only `restore --from-data-dir` refuses such a directory. A node on a copy already counts as empty, and one on its own truncated file recovers as before.

**Cost.** An `fstat` and an `ftruncate` for each 16 KiB of a growing segment, and none in a recycled one. Appends of 4,000 bytes to a growing segment took 6.7 to 13.6 µs before and 7.8 to 10.8 µs after,
and with a sync 0.71 to 0.79 ms before and 0.60 to 0.67 ms after, in three alternating runs on an overloaded machine.
A crash between a failed sync's truncation and the new padding makes a restore ask for consent.

**What remains.** A tool that sets a file's size before it copies leaves zeros. Those are the bytes of a power loss before the same records were synced, so no reader can tell. Segments of v0.3.0 are not padded.

**Tests.** `disk` TestTruncatedCopyOfACrashedNodeIsIncomplete. `TestKnownIssueZeroFilledCopyCountsAsComplete` is an expected failure. The tests that damage each byte of a segment now ask the store for its end, and cover the same bytes.
