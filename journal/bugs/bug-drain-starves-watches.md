# The drain starves the watches of a distant client

## Found by

A model tester of the clients, on real processes.

## Symptom

With 150 ms on the link or to the client, a source-only npm client got no event after `move all`, or only those of its first
watch.

## Cause

A stream ended 100 ms after its last answered create, even if another was waiting. The count that lengthens streams after 12
returns belongs to a connection, which npm closed after each `Unavailable`.

## Fix

A stream stays while a create is unanswered or a resumption advances, and one that has come back must be quiet for 500 ms. It then
counts for four, so that it is reported as early as before. npm gets a code after which it keeps its connection.

## Cost

A stream that returns to a node takes 0.4 s longer to move.

## Test

`TestDrainAnswersAPendingCreateOfNpm`.
