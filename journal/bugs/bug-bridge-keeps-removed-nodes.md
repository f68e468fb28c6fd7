# A bridge kept the nodes of its plan

**Found by** a model that reviewed the known issues.

**Symptom.** After a change of members a bridge reached only the remaining nodes, and a v1 node still listed removed
ones to etcd clients (O8).

**Cause.** Both used the addresses that they were started with.

**Fix.** A bridge starts its mirror and relays again on the published voters, unless it reaches a voter at another
address than the published one. Its gateway keeps running. Separate polls for that gateway would have been simpler, but
would double those of every bridge. A v1 node omits an address that is neither a voter's nor a gateway's.

**Cost.** After a change, a bridge polls the planned nodes as well.

**What remains.** A bridge that starts with only removed nodes has nobody to ask, and counts as a stopped one,
for which [`preflight` fails](../bridge-reports.md).

**Test.** `cluster` TestViewListsChangedVotersUnlessItUsesAliases; `test/membership` TestEveryNodeIsReplaced.
