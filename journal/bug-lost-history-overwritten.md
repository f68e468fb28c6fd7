# A node that missed a restore erased the only copy

A model tester of consensus kept one node cut off until the restored cluster had trimmed its log. The node installed a checkpoint over the lost writes. A node that did exit erased them at its next start.

## Cause

The check needed an entry of the leader at or below the applied index, which a checkpoint does not supply. The applied index was only in memory.

## Fix

A checkpoint lists the first entry of each of the last 1,024 fresh terms, and the node checks those before it installs one. Each log record carries the commit index, and so does a last
record before the exit. Only this check reads it.

The stored index lags by one write. A node that was stopped right after the first entry of the lost history still lets the leader replace it.

## Cost

A few bytes in each record. A node that was stopped during a restore now exits too, and needs an empty directory.

## Test

`TestNodeThatMissedARestoreNeverMixesHistories`

The script `first-lost-entry-is-overwritten.sh` shows what remains, and is expected to fail.
