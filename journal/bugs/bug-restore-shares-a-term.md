# A restored quorum shared a term with the lost history

A model tester of consensus restored four nodes from a backup with an uncommitted put. The fifth returned, and served other keys than its peers for good, under linearizable reads.

## Cause

The leader took its fresh term only after it had won an ordinary one, in which Raft had already appended an empty entry. That entry had the term and
index of an entry of the lost history, so the fifth node's log matched.

## Fix

A candidate whose votes include an unproven node's does not become the leader, and campaigns in a fresh term instead. A running leader sends no entry
once a restart command is due, and an unproven node ignores entries until the leader has seen its stamp.

## Cost

None: the number of elections is the same.

## Test

`TestRestoredQuorumSharesNoTermWithTheLostHistory`
