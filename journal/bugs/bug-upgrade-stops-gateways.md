# A rolling upgrade stopped every gateway

**Found by** a model tester of the operator's tools. Before a seed, or after `cancel` or `retire`, upgrading the nodes before the bridges made both bridges exit at once.
Their gateways' clients had no service, and a renewed lease expired.

**Cause.** The leader asked the bridges for their version only through an open link. An older bridge exits once it sees a higher version.

**Fix.** A node with a session of an older gateway logs an upgrade to the version in use five times a second. Every build applies that without effect, so a downgrade stays possible.
Without a link, the leader raises nothing within 3 s of one. Safety does not rest on that time: a bridge carries no change then.

**Failed attempts.** Holding the version for any older caller of `GetStatus` needs no log entry. But without TLS a bridge looks like an orchestrator or a monitor, and an older one of those
would have held the version for good. With rounds of 1 s the test then failed one run in three: after quick restarts the leader's round came before any other node's first.
The leader now lets four rounds of 200 ms pass.

**Cost.** Five small entries a second for each such node, and up to 3 s more until the version rises.

**Test.** `upgrade` TestRollingUpgradeWithoutALinkWaitsForTheBridges, from the real previous release.
