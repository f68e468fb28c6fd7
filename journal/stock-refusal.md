# Refusing stock clients in an outage

## Problem

A server held the calls of npm `etcd3` for up to 30 s, so that refusals would not open its circuit breakers. But a half-open breaker lets one call through and
makes everything else for that host wait behind it, keepalives included. The server therefore [guessed which call was that trial](bugs/bug-npm-probe-blocks-keepalives.md),
from arrival times. Two clients in one process defeated the guess: 13 of 23 leases expired without a `lost` event in a rerun on v0.2.0. Three more faults had the same root:

- A stream that ended in an outage left its connection open, so behind a TCP load balancer the client returned to the same server for ever.
- clientv3's `KeepAliveOnce` repeats `Unavailable` without a backoff: 1,031 streams in 2 s in the test below.
- The end of a watch stream sent progress responses to watches that had asked for none, which crashes a program that reads `Events[0]`.

## What the clients do

Read in npm `etcd3` 1.1.2 (`connection-pool.js`, `lease.js`, `watch.js`), cockatiel 3.2.1 and clientv3 3.7.4 (`retry.go`, `retry_interceptor.go`, `lease.go`).

| Status | npm `etcd3` | clientv3 |
|---|---|---|
| `Unavailable` | repeats any call on the next host, three times; three in a row open the host's breaker for 5 s | repeats a read; a write only after one exact text |
| `ResourceExhausted` | the same | returns it |
| `FailedPrecondition` | returns it, and closes a half-open breaker; reopens a keepalive stream after 100 ms | returns it, and ends every watch of a stream |

## Decisions

**Every npm call ends after 2 s of outage.** One without effect gets `Unavailable`. `FailedPrecondition` would spare the breaker, but would fail the call
although another host serves, and opening the breaker of a host that is cut off is what it is for. A sent write gets `FailedPrecondition`.
In an outage of the whole site every breaker opens; the store's 6 s of grace on the lease clock outlasts that. Only a call's own metadata selects its status.

**Streams end after 2 s, not 1 s.** We assumed that an election of 2 s ended no stream. It did: a node stops serving 0.4 s after losing its leader, so streams
ended at 1.4 s. That mattered little while every clientv3 watch got a resume point, and matters now. A keepalive stream with a TTL under 8 s still ends at 1 s,
because its lease has no second to spare if the server is really cut off. The cost is that a watch on such a server is stale for 2.9 s instead of about 2 s.

**A connection closes when one of its calls meets an outage of 1 s.**

| Option | Verdict |
|---|---|
| Close every connection when the outage begins | Not built. An idle require-leader client would then wait for a handshake, instead of failing at once. |
| Refuse new connections | Not built. gRPC's backoff reaches 2 minutes, which would outlast the leases after an outage of the site. |
| Close at each refusal, for every library | Not built. A handshake takes 1.5 s in an outage, to keep clientv3 away. npm picks a random host for each attempt, so each wrong pick would cost 1.6 s instead of 0.1 s. |
| Delay only clientv3's handshakes | Not built. A handshake declares no library, so that needs a guess from earlier connections. |
| At once for clientv3, 1 s later for others | Built. An npm stream gets about ten picks first. |

**No `Unavailable` stream or refusal takes under 100 ms.** A handshake delay does not slow a client behind an HTTP/2 proxy. This had a side effect that we had not
predicted: an immediate refusal could overtake the client's `Send`, and `KeepAliveOnce` then failed with `EOF`.

**The lock delay holds a transaction,** and repeats it each second, because stock mutexes return any error to the application. npm gets `FailedPrecondition` after 2 s, for the reason above.

**A watch that a full node refuses ends as compacted.** A gateway used to retry it while the client saw nothing. The conversion is in the watch table, so it also covers a node's own
refusal after `created`, at which clientv3 closed the channel without an error. The compaction revision is the watch's next one: a client that watches again from there misses and repeats nothing.

**A stopping server answers what still waits** after 5 of its 6 s. With 4,000 npm writers on two contended cores, a restart reached the timeout, and 124 puts took effect twice.
On four quiet cores neither this build nor v0.2.0 repeated one. After the fix a run on two cores held too, but its restarts ended before the timeout, so only the Go test shows the fix.

## Results

Real processes and four npm clients with 40 leases, each with a watch and 20 calls a second. Three of five nodes were paused. One run each, on a contended machine; no write took effect twice.

| Pause | TTL | Leases lost | Streams ended | Calls failed |
|---|---|---|---|---|
| 2 s | 10 s | 0 | none | 0 |
| 4 s | 10 s | 0 | yes | 632 |
| 9.5 s | 10 s | 0 | yes | 631 |
| 35 s | 25 s | 0 | yes | 2,743 |

With two clients in each process and one gateway cut off, 0 of 90 leases expired. More calls fail than before: in a pause of 4 s they fail until the breakers close again, about 5 s after it.

## Tests

In `internal/wire/etcdapi`; each failed on the earlier code: `TestNpmKeepalivesAndCallsLeaveAServerWithAnOutage`, `TestElectionOfTwoSecondsEndsNoStreamAndFailsNoCall`,
`TestEveryKindOfCallLeavesAnIsolatedServerBehindALoadBalancer`, `TestConnectionOfAnotherLibraryClosesInAnOutage`, `TestKeepAliveOnceDoesNotSpinOnRefusals`,
`TestEndOfAStreamSendsProgressOnlyToWatchesThatAskedForIt`, `TestGatewayWatchEndsAsCompactedWhenTheReserveIsFull` and `TestShutdownAnswersAWriteThatIsStillInProgress`.
