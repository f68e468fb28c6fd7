# An override through a node of v0.2.0 delayed no lock

**Found by** a model tester, on real processes in a rolling upgrade. `recover --primary` succeeded, every lease stayed, and a lock was granted at once.

**Cause.** The design relied on the version raise that accompanies the takeover to stop older nodes. But the node that receives the command adds that raise.
An older one drops the unknown `LongestTTL`, and logs a plain takeover. Two upgraded nodes of five did not help, because the leader got the command.

**Fix.** Both forms of the override are refused while a node of the chosen cluster answers with a build below feature version 4. Restarting it with the new binary needs no primary.

That gate was a guess about who would receive the command, and left three paths. Each now ends at a party that knows.

| Path | Fix | Not chosen |
|---|---|---|
| An older node is silent at the gate, and then receives the takeover | The override has its own wire method, which v0.2.0 refuses. | A new `TransitionKind`: an older orchestrator replica would have to decode it from the shared log. Checking the delay afterwards: a lock can be granted in between. |
| The orchestrator's leader runs v0.2.0 | The command always states the TTL, a field that this leader refuses. | Asking for its version first, which races with an election. |
| An older replica is elected after the decision, or gets an older command | A cluster at version 4 takes every uncompared takeover from a caller below version 4 as lossy. | Refusing it, which is an outage. Raising a cluster below version 4 for it, which stops its older nodes unasked. |

A cluster below version 4 under a leader of v0.2.0 at first kept that release's rules. An upgraded node now refuses such a takeover, so writes wait until the orchestrator is upgraded.
A node of v0.2.0 still executes it, and a majority of such nodes still restarts without its other members. Neither decision passes through a newer process, so no change to this build can prevent it.

**Tests.** `core` TestOverrideIsRefusedWhileANodeCannotDelayLocks, TestTakeoverByAnOlderOrchestratorDelaysLocks, and TestRollingUpgradeWithoutALinkWaitsForTheBridges with the released binary.
