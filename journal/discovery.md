# How running clients learn of clusters, members and gateways

## Problem

A client's two clusters were fixed at its start. A second migration passed its dry run and was interrupted after 41 s, because no client knew the third cluster.
Every migration therefore redeployed every application. The topology record existed, but only forwarding nodes read it.

## Delivery

| Option | Cost of one new version, for each client | Verdict |
|---|---|---|
| Addresses in every `Notice` | none extra, but each move and election carries about 500 bytes more, and `Notice` is no longer comparable | no |
| The version in `Notice`, and the client asks | a notice, a report, a request and the record | no |
| A cursor in `Hello`, and the node pushes | the record, on an update that was due anyway | built |

A new version wakes no session. The progress timers, which are already spread over 3 or 5 s, find it. With 200,000 clients and a record of 1 KB, that is about 13 MB/s
for each of five nodes, for 3 s (computed, not measured). A client of the previous release sends no cursor, and gets nothing.

## Ordering

The version is a Unix time, raised when the content differs from the plan. That missed one case: a restore to a backup whose record equals the plan, while clients hold a later one.
Any restart of a primary's quorum may be a restore, and begins a branch whose id is a time, so the orchestrator now also renews a record that is older than the branch.
A retired plan's orchestrator stops writing once its target has a later epoch. Otherwise two orchestrators would overwrite each other.

The record first listed both clusters of the plan. It now omits one that is not part of the site: a client would have compared its keyspace with a retired or unborn
cluster at each start, which takes 500 ms if packets to it are dropped.

## What a client does with it

The first idea was to replace the router's two clusters with the record's. It is unsafe. A client that lists B and C, and first meets a B that was restored, would
drop C, whose higher epoch is the only evidence against B. So configured clusters stay, discovered ones are added beside them, and the epoch rule compares all of them.
A record is a hint of where to dial, never of what is current.

Addresses may differ from the plan's. Three designs were considered for a configured list that shares no address with the record:

| Option | Fault |
|---|---|
| Always use the record's | Breaks a client behind a NAT, and bypasses a proxy that its user intended. |
| Append the record's to the list | Behind a NAT, half the dials of an outage go unanswered, and each raises the backoff to 4 s. |
| A second list for the same cluster, with its own backoff, dialed only once the first has been unanswered | built |

A list that has never answered may be the alias of a new target, or a dead source. Dialing both at the seed would double its handshakes, so the record's addresses wait 1 s for it.

Through a gateway the client uses that gateway's topology, whatever its version, since the gateway carries sessions to no other node. That also covers a
restore to new machines with no orchestrator: the gateway's plan has version 0, which a client would otherwise ignore.

## Gateways

`cluster.Client` indexes its nodes, and bridges and the orchestrator hold those indexes. Rather than change endpoints under them, `cluster.Follower` starts another
client for each cluster or membership that the plan lacks. With TLS, a gateway accepts any node of its site at an address outside its plan.

## Tests

`test/discovery` runs two migrations with TLS under applications that list only the source, an alias of one node, or one gateway; the gateways keep their first plan.
Sending the record shifted the simulation's schedule, and one sequence then failed: a bridge still held a status of the erased target, and rightly fenced the restored source.
That test assumes that nobody remembers, so it now closes the bridges' connections.
