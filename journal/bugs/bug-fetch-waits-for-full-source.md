# A fetch waited for a source with a full disk

A model tester of consensus emptied one node while another's disk was full. It was not ready after 40 s.

## Cause

The source kept the connection alive while it waited for a checkpoint that it could not write.

## Fix

A source ends the transfer if its checkpoint fails, its disk is full or stalled, or it may not take one yet. The receiver tries the next peer.

## Cost

None.

## Test

`TestFetchLeavesASourceThatCannotWriteACheckpoint`
