# A lost history that was shorter than the backup's log was overwritten

A model developer found it by reading the check for [a missed restore](bug-lost-history-overwritten.md), and reproduced it on real processes. A leader was cut off and was sent ten puts.
The others elected a leader and acknowledged one put. Four nodes were then restored from the first leader's directory.
If the fifth had been killed, it rejoined and overwrote the only copy of that put. If it had been paused, it neither exited nor served.

## Cause

The check looked for an entry of the leader with a higher term, at or below the applied index. Here the backup's uncommitted entries filled those indexes with a lower term, and the fresh term began after them.

## Fix

An entry with a lower term at or above the applied index proves the same, if its log reaches a later term. A checkpoint lists the entry before each fresh term too.
Messages from before the node's stored term are now ignored from its start, because a deposed leader's log may differ without any restore.

## Cost

One more entry id in a checkpoint for each fresh term.

## Test

`TestLostHistoryShorterThanTheBackupIsNotReplaced`. On real processes the node now exits with status 78 in both cases.
