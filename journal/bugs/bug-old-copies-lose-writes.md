# Two old copies of disks lose acknowledged writes

Superseded: [a restarted quorum now waits for every member](../wait-for-every-member.md).

**Found by** a model tester of consensus. [The loss is now recorded](bug-lowered-floor-not-recorded.md), so no revision is reused.

**Symptom.** Of five nodes, only a, b and c hold a write. Nodes b and c return with copies from before it while a is unreachable. They form a quorum with d and e, and the write is lost.

**Cause.** An old copy passes every checksum, so b and c count as intact in each other's [polls](../node-recovery.md). One old copy beside a damaged disk can do the same.

## Why the nodes cannot fix it

Take a second history: a fails for good before the write, and b and c merely restart. The four reachable nodes have the same disks and get the same messages in both histories,
so they decide the same. If they serve, the first history loses its write. If they wait for a, the second never recovers, although only one disk of five is lost.

None of these was built:

| Option | Cost |
|---|---|
| Wait for every node whenever too few running peers vouch | After a power loss with one dead machine, the cluster needs an operator, whose override has the same loss. |
| Commit on four nodes of five | Two failed nodes stop all writes, and three old copies still lose one. |
| A counter that no restore lowers, in hardware or another cluster | Every acknowledgement would have to wait for it. |
| The operator marks a restored directory | It misses a rollback of a volume. An operator who knows can already start that node with an empty directory, which is safe. |

**Test.** `consensus` TestKnownIssueOldCopiesLoseACommittedEntry, as an expected failure. With one old copy, the same script loses nothing.
