# Retire cut off the clients of a partitioned source

**Found by** a model that reviewed the admitted limits. With the source cut off from the bridges and the orchestrator, `retire` succeeded although a stock client listed only the source.

**Cause.** After 13 s without a status a node counted as stopped. Silence does not tell a partition from a destroyed machine.

**Fix.** Without a quorum of statuses, each other node must refuse connections, or the operator passes `--abandon-source`. A longer timeout would only need a longer partition, and the last statuses miss a client that connects later.

**Cost.** Retiring a source whose machines are off needs the flag. A firewall that rejects connections still looks like a stopped process.

**Test.** `core` TestRetireIsRefusedWhileTheSourceIsPartitioned and TestRetireNeedsNoFlagForASourceThatRefusesConnections.
