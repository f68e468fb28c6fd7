# A peer of another cluster stopped four nodes

A model tester of consensus gave one node the address of a namesake in an unrelated cluster. Four of that cluster's five nodes exited as superseded.

## Cause

Both ends merged the tables of start times before they compared instances.

## Fix

The table of another instance is ignored. If either end has no instance yet, only the two ends' own start times count.
A misdirected node with an empty disk equals a replacement, so it can still stop one namesake.

## Cost

None.

## Test

`TestPeerOfAnotherInstanceSupersedesNoProcess`

The script `empty-foreign-node-stops-namesake.sh` shows what remains, and is expected to fail.
