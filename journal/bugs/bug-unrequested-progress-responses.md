# clientv3 gets progress responses that it did not request

**Found by** a model tester of the clients, on real processes.

**Symptom.** An application that reads `Events[0]` of every watch response panics in the drain, at a server's shutdown and in an outage. With etcd it does not.

**Cause.** Before a server ends a stream, it gives each clientv3 watch a resume point. clientv3's `serveSubstream` passes every response except `created` to the
application, and takes no revision from the header of a resumed `created`.

**Open.** No variant keeps both the resume point and the application unaware:

| Variant | Result |
|---|---|
| Send it only to watches with `progress_notify` | Built and reverted. `TestDrainMovesStreamsAndServesClientsWithoutAGateway` fails: the idle watch ends as compacted. A watch without events would also [repeat the change before it](bug-stock-watch-resumes-early.md). |
| Send it only if the client's own resume point is compacted | Not built. The idle watch, which is the usual victim, still gets it. Other watches would newly end as compacted if a compaction passed them while they reconnect. |
| Put an invented event into `created` | Not built. `WithCreatedNotify` shows it, and the server cannot see that option. |
| Let the next server prove that nothing was missed | Not built. A compaction erases deleted keys, so it can do that only for one key that exists. |

**Test.** `TestKnownIssueDrainSendsAnUnrequestedProgressResponse` is an expected failure.
