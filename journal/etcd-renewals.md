# Renewals on etcd

## Problem

Model testers lost live leases or a seed in six ways, and starved a watch in a seventh. Each time, a process of ours shared
something between parties that a direct connection keeps apart: one connection to a member, a pool of idle streams, a batch with
one result, or one pass over all leases.

## Connections and streams

Each member has three connections: for keepalives, for watches, and for the rest. A connection opens at its first call.

| Option | Result |
|---|---|
| A fixed set of streams that all batches share | Not built. An overdue lease blocks its stream for every batch, and no fixed number fits every `--max-concurrent-streams`. |
| A new stream for each batch | Not built. Most batches have one or two leases, so nearly every renewal would open a stream. |
| Discard the pool after an error | Not built. One call would still fail after each reset, which interrupts a mirror or a step. |
| **Each stream has a permanent receiver, and none stays idle while another waits to open** | Built. It needs no knowledge of the limit: the test uses 4. |

For a machine that drops packets:

| Option | Result |
|---|---|
| gRPC's pings | Not built. Their shortest interval is 10 s, and etcd closes a connection that pings without a stream. |
| Close the connections after a probe's timeout | Not built. A pause of etcd or of this process would end a snapshot's copy, and the probe says nothing about the other two connections. |
| **`TCP_USER_TIMEOUT` of 5 s, and a TCP keepalive each second** | Built. A paused process still acknowledges. At 3 s, two lost keepalives would end an idle watch. |

The cost: a partition of 5 s ends a snapshot's copy, which could outlast a minute before. A proxy that acknowledges for a dead member
hides it from the kernel, and the probe does not notice if such a proxy stalls only the connection of watches.

## Overdue leases

etcd holds the renewal of an overdue lease, and the rest of that stream, until the revocation. With 12,000 such leases that takes 12 s.
`LeaseTimeToLive` is never held, and shows a negative TTL.

| Option | Result |
|---|---|
| Move the leases behind an unanswered one to another stream | Not built. With 64 streams and 100 ms for each, that passes 640 overdue leases a second. clientv3 repeats unanswered renewals, so 167,000 arrived in one second. |
| Answer 0 for an overdue lease | Wrong: an election can revive it. |
| Inspect every lease that this gateway has not renewed | Not built. It doubles etcd's work when clients change gateways, and after an outage. |
| Cancel a batch after a timeout | Not built. An overloaded etcd would never finish one. |
| **Cancel a batch only once etcd has shown an overdue lease in it** | Built. |

A lease whose renewal is unanswered for 200 ms is inspected. If it has less than a second left, the batch ends, and each of its requests
inspects its own leases. A request renews its live leases, polls for the revocation of the others, and then renews all again, so every answer
still comes from one `Gateway.Renew`. The gateway remembers each answer as a hint. Requests whose leases are all known to have time left use a
queue of their own, and repeated renewals share one inspection. Without an overdue lease or a slow answer, etcd gets no further call.

The script has 200 healthy clients with leases of 5 s, on three cores of a machine whose other cores were saturated:

| Build | Leases expired | Longest gap between answers |
|---|---|---|
| before | 53 | 5.9 s |
| the two queues, while tests and compilers used the same cores | 153 | 4.9 s |
| the two queues | 0, 0 | 4.1, 3.3 s |
| with spare workers for renewals | 0, 91, 9 | 3.6, 5.5, 5.4 s |
| with spare workers for the read of the state too | 0, 0, 0 | 3.7, 4.0, 4.5 s |

The first guess for that failure was the size of the batches. But they had under 200 leases. While etcd revokes, even `LeaseTimeToLive` takes up to 240 ms,
and a batch up to 1.5 s. All eight workers end together, because they share the read of the state, so a renewal waited for two batches.
A batch that has waited 50 ms now takes one of 60 spare workers, which adds at most 20 batches a second to each queue.
That was not enough. When etcd's apply fell further behind, one linearizable read took 2 s, and a renewal waited for the shared read in progress before its own.
So that read has spare workers too.

What remains:

- A renewal through a gateway is two calls to etcd in sequence, and five in sync mode, and one is a linearizable read, which a direct renewal does not need.
  If that read takes more than about half of a TTL, clientv3 gives the lease up.
- A live lease in its last second that this gateway has not renewed can wait 200 ms or more behind an overdue one.
- etcd keeps the handler of a cancelled stream until the revocation. With a low stream limit, those can fill the keepalives' connection.
- `Gateway.Renew` still repeats a whole batch if the standby lacks one lease. The confirmation before that has waited for the mirror,
  so the second attempt succeeds, and a stopped mirror holds every batch anyway. It was left as it is.

With 60,000 leases these workers and inspections [overloaded etcd](bugs/bug-renewals-collapse-etcd.md). One regular worker remains, and the spare ones have a limit.

## The bridges

A bridge renews 2,000 due leases at a time, in the order of their deadlines. With a backlog it lists the anchors again after three times the
duration of the last listing, between 0.25 and 2 s, and does not sleep.

| Option | Result |
|---|---|
| One listing and one sleep for each 2,000 leases | Not built. At 0.3 s for a listing, that is under 4,000 renewals a second, and 60,000 leases of 10 s need 6,000. |
| Follow the anchors by a watch | Not built. Older releases report no progress for a range, so each bridge would get all events, and a lagging watch would hide a short lease. |

Each bridge then still read all anchors up to four times a second, and the director renewed all leases at once. [Both have changed](etcd-lease-load.md).

## The read of a renewal

A renewal cannot do without a read that starts after its request. A former primary still holds a lease that a client has
revoked on the new one, and answers its renewal. Only the epoch and the anchor tell that apart, and a cached read would
call the lease alive after that revocation has been acknowledged. `TestRenewalWaitsForNoRead` is an expected failure.

With anchors there were three such reads of the primary in sequence. The last two are now one, so with reads of 1 s a
renewal takes 2.04 s instead of over 3 s in the simulation. The first keeps a client from extending an ended lease.
