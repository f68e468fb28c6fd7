# A node at its watch limit ended other clients' established watches (partly fixed)

**Found by** a model tester of the core, on real processes.

**Symptom.** One client filled one node. After another node's failure or a group's move, up to 9 of 30 other watches ended with `LimitExceeded`, although the other nodes had room.

A gateway retried on the same node, and up to 10 of its 32 watches were stale for 40 s.

**Cause.** The node refused a reattachment like a new watch.

**Failed attempt.** The library left such a node, up to eight times in a row. A model tester of that change filled two of three nodes and killed the third:
clients had no session during each dial's backoff, so puts took 11 s instead of 12 ms, their leases lapsed, and the watches ended anyway. That code is deleted.
Waiting for room on the node was rejected: the watch would be stale without an error.

**Fix.** New watches stop at the same limit. Beyond it a node has a reserve, which only resumed watches and a gateway's may use.
It holds one full gateway, or 2.5 times the planned watches of a site.

**Cost.** A node's watches can take half as much memory again.

**Still open.** Memory needs a bound, so a watch still ends, or waits in a gateway, once the reserve is used up, as when a client that filled one node moves to another full one.
A stock client that reconnects straight to a full node creates its watches again, and they count as new.
So does a library watch whose start revision is still in the future, as a model tester of this fix showed: it sends no `Resume` before its first event or catch-up.

**Test.** `TestFullNodeRefusesOnlyNewWatches` in `internal/watch`, whose last step is expected to fail. So are the three tests of
`internal/wire/etcdapi/full_node_known_issues_test.go`, where real clients and a gateway meet a node whose limit is simulated.

A gateway's watch no longer waits: it [ends as compacted](../stock-refusal.md).
