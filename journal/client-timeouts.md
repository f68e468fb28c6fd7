# The client's timeouts in one place

Each timeout stands beside its constant in `internal/flow/route`, and [the manual](../docs/client.md#failover) has what an
application sees. This table shows how they combine, as of the last build before v0.3.0. The reasons are in
[client-routing](client-routing.md), [failure-detector](failure-detector.md) and [client-gateways](client-gateways.md).

## At the start

`New` compares one node of each cluster. After the first has answered, the other has 5 ms to accept the connection. If it does, it has 100 ms
more than the first took to answer. If that node fails, times out or is still replaying its log, `New` dials two more of its cluster, so that
every quorum includes one of the three. They have 500 ms more than the first took to accept, and 2 s more to answer, which covers a round trip of 500 ms.
A cluster that answers later is checked then.

## Discovery

Nodes and gateways send a client the site's topology when it connects, and each new version within 5 s. So a running client
follows new gateways, new members and any number of migrations. It stores nothing: at its next start, an address of its configuration must still answer.
A retired node does, for as long as it runs. A site has a topology from feature version 4 on, once an orchestrator has run any step for it, or its members have changed.

A topology gives only addresses. The client ignores one of an older version or another keyspace, and applies the same checks to every cluster.
It never forgets a configured cluster, and dials that again when no other serves.

| Configured addresses | The client |
|---|---|
| include one of the plan's | Uses all of the plan's. It drops a configured one once a topology has listed it and a later one does not. |
| all differ from the plan's, as with DNS names, a proxy or a NAT | Keeps to its own. It also tries a cluster's planned addresses once its own have been unanswered for 5 s, or for 1 s if they have never answered. For its assigned cluster, only a serving node counts as an answer. It tries the planned gateways after its own. |

A client that cannot reach the plan's addresses needs its own for the target too, or a gateway, or a `Config.Dial` that translates them.

## Through gateways

A client uses one connection to one dedicated gateway, and opens on it the sessions that Routing describes. So a move or a node's failure needs no new
connection, and the loss of a gateway is that of a connection: requests are retried, watches resume and leases stay valid. A bridge's gateway carries no such sessions.

Each client keeps the gateways in its own random order, and uses the first that works. It keeps a **standby** connection to the next, so that a failover needs no handshake.
It leaves the detection of failed nodes to the gateway. A move of its own accord causes no pause, because the watches
first catch up on the new path. "Spread" below is a random time of up to 0.25 ms for each session of the client's node, at most 16 s.

| Situation | The client |
|---|---|
| The site gets gateways, or one is added or removed | Moves if it prefers another, after 1 s plus up to 2 ms for each session of its node, at most 60 s. |
| It has no standby connection | Opens one after the same delay. A gateway refuses it above three quarters of its connections. |
| Connection breaks | Turns to its standby connection at once. If that gives no answer in 400 ms, or there is none, it dials the next gateway: another after 200 ms if the host has not accepted the connection, and after 1 s if it has. |
| Gateway is unresponsive for its heartbeat interval plus 300 ms, or leaves a ping unanswered for 300 ms, and longer after slow replies. That ping replaces the probe of a node. | The same. If the standby answers late too, the gateway gets up to 600 ms more. |
| Gateway is slow, and asks it to move | Tries the others in turn, and takes one that is not slow. It is served meanwhile. |
| Gateway is shutting down | The same, and is served by it meanwhile. |
| Gateway says that it reaches no serving node; or no session has served for 1.5 s | Tries the others, and takes one that is not cut off. It backs off up to 8 s plus the spread, since the nodes may be down. |
| Every gateway has refused a dial, is unresponsive or is shutting down | Connects to the nodes at once. |
| No gateway has provided a session 1.5 s after the failure | Connects to the nodes, after the spread. If they do not serve either, it returns to its gateway and backs off. |
| It is direct, or on a gateway that it does not prefer or that does not reach its assigned cluster | Tries a better one every 10 to 30 s, and stays if that provides no session within 2 s. |

## Direct

| Situation | The client |
|---|---|
| Start | Dials a random node of each cluster, compares them, and keeps the one that its group is assigned to. |
| Empty target at the client's start | Keeps one idle session on it, so that the seed needs no new connection or TLS handshake. |
| No target at the client's start | Dials three of its nodes once, and not again until a migration starts or its own cluster fails. |
| Migration in progress | Keeps one idle session on the other cluster. A missing one is opened within 2 ms for each session of the client's node, at most 16 s. A broken one is replaced within 4 s, and a unresponsive one after 36 s. |
| Group moves | Attaches its watches on the new cluster, waits until they have caught up (at most 10 s), then switches. |
| Write is fenced | Retries it at once with the new epoch. |
| Connection breaks | Retries requests at once, and moves to another node, passing over any that is not serving. If a majority of the nodes refuse, it backs off from 200 ms to 1 s, or to 4 s while a dial is unanswered. |
| Dial unanswered | Dials the next node after 200 ms if the host has not accepted the connection, up to four times. Otherwise it waits 400 ms, and twice as long each time. |
| Request unanswered on a quiet session for 100 ms plus twice its recent latency, at most 300 ms | Probes the node. If that is unanswered for 300 ms, it moves the session's requests to another, and dials for it if necessary. |
| Node stops serving | Moves its requests to another session that has since answered as serving. Without one, it dials one other node once a request has waited 1 s. |
| Request unanswered for 3 to 6 s by a serving node | Moves the session's requests to another node, as a last resort. The time counts from the reply to the preceding request, and spans renewals that time out. It doubles with each such move, up to three times, until a reply is prompt. |
| A serving node has answered nothing for 600 ms since a request, renewal or new watch | Pings it. If that is unanswered for 1 s, it counts as unresponsive, even if heartbeats arrive. Replies, parts of a large message and events from before the ping restart that time. |
| Renewal times out on a serving node | Sends the next to another node, and dials one if necessary. Renewals stay there for up to 32 s; other requests and watches do not move. |
| Node unresponsive for its heartbeat interval plus 300 ms, or not serving for 700 to 900 ms | Moves to a serving node of the assigned cluster, or after 250 ms of the other. It stays if none is better. Another session to a unresponsive node must first answer a probe. Bytes that wait unread in the active session's socket are not idle time. |
| Node asks it to leave | Dials another node of the cluster, and moves once its watches have caught up there. |
| Node has a leader, but has had no contact with the other cluster for 700 ms, or is 1 s behind it; 1.2 s in sync mode | Probes its other sessions, and within 200 ms moves to one that answers as serving. It dials its own cluster again 1.5 to 4 s later. |
| Assigned cluster serves again | Returns after 0.5 to 3 s. Until then it repeats a refused dial about every 2 s. |

A direct client has one connection, two during a migration or while an empty target runs, and at most three to each cluster during a fault. Each connection has
at most one goroutine while it is idle. Each client prefers one random node of each cluster. If a fault has moved it, it tries that node every 10 to
30 s, and returns once the node serves. Leave 30 s between the restarts of two nodes to keep the connections spread evenly.

### Failure detection

A request is on one session at a time. The client judges a node by its heartbeats and notices, never by how long a request takes. Arriving bytes
of a large update or reply count as a heartbeat, and those of a reply restart the 3 to 6 s, as does the node's acknowledgement of a part of a large request. It adds a margin of at most 8.6 s
to the timeouts above and to its backoff: twice the larger of the delay that the node announces and the recent lateness of the node's
heartbeats, probes and dial beyond 50 ms. Each punctual message halves the second, which counts only up to eight times the lateness of another node.
The timeout of a renewal, a third of the TTL and at least 2 s, has no margin. A node that alone is late is probed again whenever it holds a request and has been quiet for 300 ms. While a message is incomplete, the margin also includes
twice the time for which it has been arriving.

A timeout expires only once the process has read the input that arrived before it. A process that is short of CPU therefore reacts later, by as much as it is behind.
After a pause it waits as long again, at most 2 s. While it is 500 ms behind, a renewal that times out is only repeated.

### Overload

Requests beyond the node's credit wait unsent, in arrival order. Once the oldest has used half of its context's time, the newest goes first, so that some finish in time.
A request that times out there has no effect. One that a node sheds is retried. Renewals need no credit, and after one times out the client sends one request of each kind at a time until another is answered or its leases have ended.
Meanwhile a new session carries only renewals for its first second.

The clients of one process share a refused dial for 50 ms, by address. Past 256 connections in a process, the further ones are
polled in batches.

## A gateway's own timeouts

| Failure | Effect |
|---|---|
| A gateway is killed | Its library clients turn to their standby connections at once. |
| It is paused or cut off | Its clients leave after 0.4 s if they have a request waiting, and otherwise after about a second. For 10 s more the nodes count their old sessions as unresponsive. |
| It is slower than most, by twice the median plus 100 ms: in its timers, its round trip to the nodes, packet loss or stolen CPU time | After 500 ms it asks up to 40% of its library clients a second to move, and takes none until it has recovered. If the median exceeds 200 ms, nobody moves. |
| It reaches no serving node | It tells its clients, which try the other gateways. |
| A node is unresponsive for 0.5 s. If it has announced a delay, that is up to 1.1 s, and 2.1 s if another node has one too | The gateway ends its sessions there, and the clients open them on another node, without a new connection. |
| No gateway works | Library clients that can reach the nodes connect to them, so keep that route open if the nodes could bear it. |
