# What the drain and the etcd API may assume of a client

## Serializable reads

12 of 10,588 serializable reads went back in revision in one migration without a fault: round robin sent one read to a current node and the
next to a follower. They were linearizable only during the drain.

| Option | Outcome |
|---|---|
| A minimum revision for each connection | The reads are on different connections. |
| A minimum for each host, shared among the servers | Sharing it before each answer costs the same round trip as a read barrier. |
| Always linearizable | Chosen. It deletes code. Such a read now costs a barrier, which concurrent reads share, and waits while there is no quorum. |

## Clients that cannot resume

The drain ended every stream with `Unavailable`, after a progress response. python-etcd3 passes that error to each callback and forgets its
watches, and passes the empty response on too. The drain now acts only on libraries whose source shows that they resume: clientv3, by its
`client-api-version` metadata, and npm `etcd3`. The latter has only its gRPC library's user agent, so its watches must also all have
`progress_notify`, which it always sets.

Moving clientv3's resume point without a visible response was tried on paper, and is impossible: it ignores the header of a resumed `created`, and
hands every other response to the application. Without the response an idle watch ends as compacted, so it stays, for clientv3 only.

A node that cannot keep watches current also ended streams after 1 s. Never ending them would leave a watch silently stale on a broken standby,
so for other libraries that timeout is 30 s.

## Many watches

clientv3 resumes one watch per round trip. Three things multiplied:

1. Each create made a linearizable read, about 2 ms: creating 5,000 watches takes 10 s.
2. A stream was ended after at most 2 s, resumed or not, and the next four endpoints could be source nodes again.
3. A compaction during that time refused each watch that was not yet resumed, although the nodes still held its history.

| Change | Effect |
|---|---|
| From the 33rd resumed watch, reuse the last read | 0.25 to 0.6 ms a watch. Not from the second: an application that writes between two watches must get a current `created` header. |
| Accept a resumed watch below the compaction revision if an earlier one on the stream began no later | No watch ends. Accepting every watch whose history is still held would break etcd's contract for new ones. |
| Never end a stream during its resumption, and keep it 5 times as long afterwards | A source-only client always gets all its watches back. |
| Redirect at the 32nd resumed watch, at most twice in a row on a connection | A hop over a source node costs 32 creates, not all. Redirecting every new stream at once was rejected: it would delay each lock waiter, and a time-based bound could starve a slow client. |

With a compaction each second that keeps 5 s, on loopback, at load averages of 22 to 72 on 32 cores:

| Watches | v0.1.0 | Now: ended, longest delay |
|---|---|---|
| 5,000 | up to all ended as compacted | 0, 3.0 s; 0, 2.3 s |
| 10,000 | 37 s late | not run |
| 20,000 | not run | 0, 5.0 s |

The changes were measured only together. The rest is the client's round trip, so a stream of over 20,000 watches is left alone and listed.

## A source that returns unusable

After a retire the source came back empty or fenced, accepted connections and failed their calls. Round robin kept using it: 848 of 5,950 writes failed
in one run and 1,340 of 5,030 in another, although the clients listed the gateways. A new site that lacks `cutover init` is in the same state, and should say so.

| Option | Outcome |
|---|---|
| Refuse connections, as a retired node does | No error text reaches the client, and `cutover init` cannot pass a gRPC proxy. |
| Only answer with the text that makes clientv3 repeat a write | No failure, but five of seven calls are repeated, each with a warning in the application's log. |
| Give the real error once a call has come back several times | Concurrent round robin returns to the same node by chance, so some writes would still fail. |
| Answer with a repeatable error, send GOAWAY, and delay the next handshake by 1.5 s | Chosen. A read's error has the reason; a write's cannot. |

The first version still failed 2 writes of about 4,400. A node restored from a backup looks usable until it has applied its restart entry, so it
accepted them, and was then fenced. A node that has not caught up now counts as unusable too.

## Delayed keepalives

clientv3 starts a TTL when the answer arrives. An answer that waited 4 s for a release made a lock holder trust its lease 4 s too long. The
answer now has the TTL less that delay. An answer of 0 means "gone" to every client, so a renewal that would have nothing left is repeated, once:
repeating without a bound would let one short lease hold back the answers for all others on the stream.
