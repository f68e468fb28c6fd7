# Why the etcd API differs from etcd's

[The manual](../docs/etcd-api.md#differences-from-etcd) lists the present differences. These are the reasons.

| etcd | cutover | reason |
|---|---|---|
| A request fails with `request timed out` after about 7 s. | It waits until the client's deadline, or an outage. Set one. | clientv3 does not retry writes. |
| A write's reply may have any size. | One that would exceed 32 MiB fails with `ResourceExhausted`, and has no effect. | The reply is recorded for retries. |
| Nothing is compacted unless that is configured. | History is compacted after an hour, or sooner if the database is nearly full. | The database is in memory. |
| A write that reaches the client's deadline fails with `DeadlineExceeded`. | It fails with `request timed out`, earlier by 2% of its timeout and at most 100 ms. The server resets no stream at its deadline. | clientv3 and npm `etcd3` can send a write again after `DeadlineExceeded`. |
| A `serializable` read, and a transaction with compares and no operations, read the member's own copy. | They are linearizable, so they need a quorum. | The answer could be older than a revision that the client has seen on another node. |
| `LeaseLeases` reads local state. | It is linearizable. | The same. |
| A watch from revision 0, a `created` header and a progress response use the member's own revision. | They use the cluster's, so they need a quorum. From the 33rd watch that a client resumes on a new stream, `created` repeats the 32nd's revision. | The same. |
| A watch from before the compaction revision is refused. | One that a client resumes is served, if an earlier one on the stream began no later and the node holds the history. | A compaction must not overtake a long resumption. |
| Revisions are consecutive, and a restore from a snapshot assigns them again unless it is told to bump them. | After a forced rollback or a restart of the whole primary, they jump to about 1.8e15. A read or a watch inside the gap is compacted. | A watch would skip events in silence, and fencing tokens would fall. |
| The header of a catch-up response has the current revision. | It has that of the last event. | The npm client resumes after the header's revision. |
| A `progress_notify` watch gets a progress response only at its interval. | It also gets one before the server ends its stream, after an event at an uncertain revision, and, for clientv3, after `created` if it has no start revision. No other watch gets one that it did not request. | An idle watch would resume at a compacted revision, and a new one a revision early. |
| An event at the compaction revision has no `prev_kv`. | Only in a watch that is created there, as in etcd. In a running watch, or one that resumes behind another on its stream, it has one. | The node still holds that history. |
| A compacted watch keeps its ID, and blocks progress requests, until the client cancels it. | It is removed at once, and the cancel gets no answer. | A client need not cancel. |
| A progress request is dropped while a watch is catching up. | It is answered when all have caught up. | Every watch catches up briefly after it is created. |
| A progress request is dropped if a watch starts at the next revision. | It is answered. | A watch that was current resumes there. |
| A catch-up response holds at most 1,000 revisions. | It holds whole revisions, of about 1 MiB in all. | The bound is on memory. |
| A running watch that a compaction overtakes is cancelled. | It continues while the node still holds that history. | A node frees history some seconds after a compaction. |
| A sort without an order sorts only the first `limit`+1 keys. | It sorts the whole range, ascending. | etcd's result depends on the limit. |
| `keys_only` returns lease 0 in 3.7. | It returns the lease. | 3.6 does. |
| A range at a negative revision can fail as compacted inside a transaction. | It reads the current revision. | etcd does so outside a transaction. |
| `ignore_value` or `ignore_lease` is undefined after a delete of the key in the same transaction. | It keeps what the key had before the transaction. | That is the state that the request was checked against. |
| A compare with an unknown target or operator is evaluated. | It fails with `InvalidArgument`. | It has no meaning. |
| A `created` header has the current revision. | Only for clientv3. Other clients get at most `start_revision` - 1, and npm `etcd3` exactly that. | npm `etcd3` and jetcd resume from it. |
| A watch response may exceed the 4 MiB that npm `etcd3` accepts. | It is split. A part that ends inside a revision has header revision -2, and a watch that resumes after it ends as compacted. | That client cannot reassemble fragments. |
| A write with an unknown outcome, or a stream that must move, ends with `Unavailable`. | npm `etcd3` gets `FailedPrecondition`; a write's message ends with `the write may have taken effect`. | It would repeat the write, or avoid the host for 5 s. |
| A header has the member's Raft term. | It has 2^53 - 1. `Status.raftTerm` has a node's real term. | The terms of two clusters are not comparable. |
| The shortest TTL is 2 s. | It is 5 s. | A client's timers cannot keep a shorter lease through a stall of 2 s. |
| Keepalives skip the log, and one stream's are processed one at a time. | They are committed in concurrent batches, and answered in order. | Lease deadlines are mirrored to the other cluster. |
| A keepalive's answer has the granted TTL. | It is less by the whole seconds that the renewal took. If nothing would remain, the lease is renewed again. | A client counts the TTL from the answer's arrival. |
| Before the first compaction, `Compact` at revision 0 succeeds once. | It succeeds every time. | It changes nothing. |
| `Compact` with `physical` waits for the cleanup. | It does not wait. | The compaction is visible at once. |
| A stream holds any number of watches. | Past 100,000, or the server's total, a new watch is cancelled with the reason. The others continue. | Every queue has a bound. |
| A watch ends as compacted only after a compaction. | It also does if a node has no room for it after `created`, as when a gateway moves it to a full node. The compaction revision is then the first that it has not received. | It would be stale without an error. |
| A read's reply, or one revision of a watch, may have up to 2 GiB. | Past 512 MiB the read fails with `ResourceExhausted`, and the watch is cancelled as compacted. | They share a memory budget. |
| A client that does not read keeps its connection. | It is closed when other clients need the memory. | The same. |
