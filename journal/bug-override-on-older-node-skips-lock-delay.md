# An override through a node of v0.2.0 delayed no lock

**Found by** a model tester, on real processes in a rolling upgrade. `recover --primary` succeeded, every lease stayed, and a lock was granted at once.

**Cause.** The design relied on the version raise that accompanies the takeover to stop older nodes. But the node that receives the command adds that raise.
An older one drops the unknown `LongestTTL`, and logs a plain takeover. Two upgraded nodes of five did not help, because the leader got the command.

**Fix.** Both forms of the override are refused while a node of the chosen cluster answers with a build below feature version 4. Restarting it with the new binary needs no primary.

**Remaining.** An older node that is silent at the gate, and answers before the takeover is sent, can still receive it.

**Test.** `core` TestOverrideIsRefusedWhileANodeCannotDelayLocks.
