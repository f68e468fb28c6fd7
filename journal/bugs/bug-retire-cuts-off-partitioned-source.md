# Retire cut off the clients of a partitioned source

**Found by** a model that reviewed the admitted limits. With the source cut off from the bridges and the orchestrator, `retire` succeeded although a stock client listed only the source.

**Cause.** After 13 s without a status a node counted as stopped. Silence does not tell a partition from a destroyed machine.

**Fix.** Without a quorum of statuses the operator must pass `--abandon-source`. A longer timeout would only need a longer partition, and the last statuses miss a client that connects later.

The first fix also accepted nodes that refuse connections, but a rejecting firewall gives the same error. Asking the bridges would cover only a firewall that spares them.

**Cost.** Retiring a source whose quorum is down always needs the flag. `bench` passes it once a scenario has destroyed that quorum.

**Test.** `core` TestRetireIsRefusedWhileTheSourceIsPartitioned and TestRetireIsRefusedWhileAFirewallRejectsConnectionsToTheSource.
