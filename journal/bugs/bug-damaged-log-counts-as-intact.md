# A disk that had lost entries counted as intact

Superseded: [a restarted quorum now waits for every member](../wait-for-every-member.md).

A model tester of consensus deleted the log files of two nodes, and a model reviewer flipped one bit in their last records. With the third holder away,
each lost an acknowledged write. [library-assumptions.md](../library-assumptions.md) had admitted that a damaged bbolt meta page undoes a commit.

## Cause

A missing log was an empty one, an invalid last record was a torn write, and bbolt fell back to its other meta page. The node then answered polls as complete.

## Fix

- The log is created before the identity, so a complete identity without a log is corruption. So is either invalid meta page.
- Each write to the log ends with an end marker, which the next one overwrites. A new segment erases that of the previous one.
- A node whose log lacks the marker says so in polls until it has caught up. Nodes wait while such nodes, empty ones and silent ones form a quorum, unless all have answered.

The first design looked for the segment's salt in the invalid bytes. It would have missed a truncated or zeroed tail, and a missing last segment.

## Cost

One frame header more in each write, and no further sync. After a power loss that tears two logs, the cluster waits for its fifth node.
A segment that an earlier release wrote has no marker, and is judged as before.

## Test

`TestLogThatMayHaveLostEntriesIsNotIntact`, `TestMissingLastSegmentIsADamagedEnd`, `TestDamagedMetaPageIsCorruption`

The script `torn-logs-wait-for-absent-node.sh` shows what remains, and is expected to fail.
