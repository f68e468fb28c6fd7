# Waiting npm calls kept keepalives on an isolated gateway

**Found by** two model testers: of [the fix for a site's outage](bug-site-outage-expires-npm-lease.md), and of the clients. With one gateway cut off
and several hundred reads or puts a second, a second client acquired 3 to 28 held locks.

**Cause.** Past 1,024 calls a server [limits each connection's streams](../stock-overload.md), which assumes that calls complete. In an outage none does, so a new
keepalive stream queued in the client, where the gateway could not refuse it. clientv3's sent writes could do the same, by reading.

**Failed attempts.** A server that had been busy refused held npm calls from 5 s, and then sent ones too: 3 and 7 of 20 locks still had two holders.
The keepalive waited for those 5 s and then behind the client's backlog. Closing the connection was not tried, because npm would repeat its sent writes.

**Fix.** From the outage at which streams end, a waiting call of clientv3 or npm suspends its connection's limit. A keepalive then arrives and is refused at once.

The refusal from 5 s remains, to bound the held calls, but spares a connection on which a stream arrived in the last 3 s. Streams keep arriving only while
their client finds no server, which tells an outage of the site, where refusals open every circuit breaker, from the isolation of one server.

| Three clients with 20 leases and 500 calls a second each | Leases lost before | After |
|---|---|---|
| one gateway isolated, puts, TTL 8 s | 11 | 0 |
| the same with reads | 10 | 0 |
| a quorum paused for 7 s, reads, TTL 6 s | 6 | 0 |

**Cost.** In an outage only the memory budget bounds a connection's calls, and a client's backlog reaches the server at once.

**Test.** `TestSentWritesLeaveAStreamForKeepalives` and `TestBusyServerHoldsTheCallsOfAClientThatRetriesStreams`.

**Superseded** by [stock-refusal.md](../stock-refusal.md).
