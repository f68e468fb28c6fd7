# A move did not wait for the target's nodes

**Found by** a model that measured the heavy load.

**Symptom.** Nodes that had missed the seed served 2 minutes later. The move and the promote ran meanwhile, and writes
waited 5 s (W6).

**Cause.** The gate needs only a quorum.

**Fix.** Both steps wait while a node with a leader lacks the seed, and then until it has the changes up to that moment.
After 10 minutes they are refused. Waiting for every node to serve was rejected, since a node that is down, full or
behind a slow link never does. The heavy load was not run again.

**Cost.** Those steps start later after a slow seed.

**Test.** `core` TestMoveAndPromoteWaitForANodeThatFetchesItsCopy and TestNodeThatNeverGetsItsCopyRefusesAPromote.

**The fix caused another bug,** which a model tester found: a target node whose disk stalled before the seed completed held every move for 10 minutes. A node whose log write has lasted 3 s is no longer waited for. `TestNodeWithAStalledDiskHoldsNoMove` shows it.
