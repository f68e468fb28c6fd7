# A peer of another cluster stopped four nodes

A model tester of consensus gave one node the address of a namesake in an unrelated cluster. Four of that cluster's five nodes exited as superseded.

## Cause

Both ends merged the tables of start times before they compared instances.

## Fix

The table of another instance is ignored. If either end has no instance yet, only the two ends' own start times count.

A misdirected node with an empty disk still stopped one namesake, because one peer cannot tell it from a replacement. The node itself can, from all its peers' answers.
It now probes them first, which changes nothing at either end. It sends the poll that supersedes its predecessor only if those answers would let it join,
and only to peers of that instance or of none. The decision to join still rests on the poll.

Comparing the peers' addresses was rejected: they differ between nodes that connect through proxies.

## Cost

One more round trip for a node with an empty disk. A peer of feature version 2 takes a probe for a poll, and keeps the bug.

## Test

`TestPeerOfAnotherInstanceSupersedesNoProcess`, `TestEmptyNodeOfAnotherClusterSupersedesNoProcess`
