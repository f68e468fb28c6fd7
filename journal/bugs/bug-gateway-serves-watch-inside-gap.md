# An etcd gateway served a watch from inside a gap of v2

**Found by** the audit. A client that resumes inside a gap may have seen a history that a restore has lost, so v2 gives it the compacted error. A gateway answered from its cache instead, if another watch had loaded a segment across the gap.

**Fix.** A segment remembers each run of at least 65,536 revisions that the upstream omitted, which is the shortest gap. A cursor inside one is not served from that segment, so the primary decides.

**Rejected:** asking the primary at every attach, which costs a herd one read for each watch.

**Test.** `TestWatchFromInsideAGapIsNotServedFromMemory`.
