# One slow disk delayed a failover

A model tester of consensus gave the leader's successor 700 ms for each sync. A failover took up to 1.2 s.

## Cause

The first in succession campaigned unless a write had lasted 1 s, and then waited for the sync of its own vote.

## Fix

A node whose current or last write took 100 ms campaigns after all the others. The same case then took a median of 44 ms.

## Cost

If every disk is that slow, a failover among five nodes starts 120 ms later.

## Test

`TestNodeWithASlowDiskDoesNotDelayAFailover`
