# Two returning nodes stopped a healthy one

**Found by** a model tester. n1 and n5 missed the replacement of n3, and started with the new `--peers` while they reached only each other. Then n4 exited as superseded, and the cluster lost its quorum.

**Cause.** n1 numbered the members from its flags, and stored n5's incarnation under id 4. When it adopted the recorded ids, it reset the table only if its own id changed.

**Fix.** The table knows its ids, moves each element by name, and ignores a handshake under other ids. Clearing it at every first record would forget a superseded process of a running cluster.
The clock samples are dropped. The pollers' boot ids need no change, because each is that of a process that did poll.

**Test.** `consensus` TestIncarnationsFollowTheirMembersToTheRecordedIDs.
