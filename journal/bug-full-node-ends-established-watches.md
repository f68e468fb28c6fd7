# A node at its watch limit ended other clients' established watches (partly fixed)

**Found by** a model tester of the core, on real processes.

**Symptom.** One client filled one node. After another node's failure or a group's move, up to 9 of 30 other watches ended with `LimitExceeded`, although the other nodes had room.

**Cause.** The library took the refusal of a reattachment for final, like that of a new watch.

**Fix.** It leaves that session, as for an unavailable node. After eight such sessions in a row it stays and ends the watch, because
endless reconnections would also interrupt its requests and renewals. Waiting for room on the node was rejected: the watch would be stale without an error.

A gateway did wait, and the same tester saw up to 10 of its 32 watches stale for 40 s. It now leaves too, for any refused watch, because it has accepted them all.

**Cost.** Up to eight dials.

**Still open.** The watch ends, or waits in a gateway, if all those sessions reach full nodes.

**Tests.** `TestGatewayLeavesAFullNodeForAnyWatch`, and `TestFullNodeEndsOnlyNewWatches` in `client`, whose last step is expected to fail.
