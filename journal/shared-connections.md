# One connection may be many clients, and one address many servers

Testers put an HTTP/2 proxy and a load balancer in front of the servers. [Unread streams blocked other clients](bugs/bug-unread-streams-block-proxied-clients.md) without end,
and [clients stayed with a failed gateway](bugs/bug-gateway-fault-behind-one-address.md).

## The streams of one account

| Option | Verdict |
|---|---|
| A share for each stream | Not built: one client could multiply its share by 65,536. |
| Count a waiter above the share as a shortage | Not built: that closes the proxy's connection, and a connection with other traffic never counts as stalled. |
| Exempt unsent output from the share | Not built: a watch stream also holds its queued and its last update, which the HTTP/2 server does not see. |
| Reset stalled streams | Kept. Alone it leaves every read of over 32 KiB behind a stream that reads slowly, for up to 32 s. |
| Let reservations of up to 2 MiB pass a large one, within a second share | Kept. Alone it fails when many paused streams hold small amounts. |

A stream is stalled by the same rule as an account: it has awaited its own window for 2 s, at a rate that needs over 32 s. It is reset only if its pool is short, or another stream that holds nothing has waited over 1 s for the share.
If all streams of a connection are stalled, nobody gains from a reset, and the connection is treated as before. The code is `INTERNAL_ERROR`:
clientv3 resumes a watch after it and repeats no write, while `CANCEL` would end the watch and `REFUSED_STREAM` would repeat the write.

**A wrong first version** took the account's lowest holding since its last large addition for the large part. Small reservations that filled a share then counted as large,
kept passing, and could starve a large waiter. Large additions and releases are now summed. It also reset streams whenever any of them waited for the share,
although each waited only for its own reader; `TestSlowStreamDelaysNoOther` then lost streams that it reads in turn.

**It also repeated writes,** as a model tester found: npm `etcd3` sends a write again after `INTERNAL_ERROR`. With its event loop blocked for 5 s behind a proxy, one or two of 40 transactions ran twice.
The reply of a write is now reset only for a short pool, where the whole connection was closed before. `TestUnreadReplyOfAWriteIsNotResetForAnotherStream` shows it.

**Behind Go's `httputil.ReverseProxy` a reset watch stays silent.** That proxy blocks while its client's request is open, so none of 24 paused `etcdctl watch` clients got another event or an error.
I tried ending such a stream with a trailer instead, and the result was the same. A stream cannot be freed in the middle of a message without ending it. The resets stay, because without them the paused clients silenced the watches of the others.
`TestKnownIssueGoReverseProxyHidesTheEndOfAStream` shows the proxy's part.

**Still open.** A reply of over 2 MiB waits behind another stream's slow download of over 32 MiB, for up to 32 s. Any rule that admits it admits a second large holding for one client,
and two replies of 512 MiB exceed the pool. `TestKnownIssueSlowStreamDelaysLargeRepliesOfItsConnection` shows it. Streams that stall one after another can each delay the others by 2.5 s.
The slots of unary calls and their 64 MiB of requests also remain those of the connection.

## One address, several servers

| Option | Verdict |
|---|---|
| During a search, dial any address again | Not built: a gateway that is busy with a failed one's clients would get each handshake twice. |
| Give the alias a turn in the search's order | Not built: behind a NAT the listed gateways are unreachable, and each of them doubles the backoff before that turn. |
| A backoff of its own: 1, 1, 2 and 4 s | In the model, with a paused gateway that gets every dial for 2 s, a request waited 4.2 s. |
| The same with 1, 1, 1, 2 and 4 s | Kept: at most 2 s beyond the health check, for all six faults. |

The redials of a live gateway stop once another address has answered, so a client whose aliases are only DNS names adds few in an outage of the nodes.
