# Auditing the promises from outside

## Problem

The scenario checker was written together with the load generator, for the same design. A mistake that they share would
pass every scenario. `internal/audit` is a second recorder and checker, written by a model that wrote none of the system
and did not read `internal/history` or `internal/workload`.

```sh
go test -tags faults -timeout 30m ./internal/audit -audit-seed 1 -audit-runs 6 -parallel 2 -v
```

A seed fixes the random choices, not the timing. A failed run keeps its logs and `record.json`.

## One run

Fifteen real processes, six library clients and four stock clientv3 clients, for about 80 s. With an odd seed, three
etcd clients list the source and the gateways; with an even seed all list only the gateways, which permits a detach. Seeds that are 2 or 3
modulo 4 use mutual TLS, and those that are 2 or 3 modulo 5 lose the source before retire. The default is seeds 1 and 2.

- **Load:** about 500 requests a second: puts, deletes, compare-and-swap and a counter on four hot keys; linearizable and monotonic
  reads; some timeouts so short that the outcome is unknown; a watch on everything for each client, and slow watches that start in the
  past or future; compactions; 2 s leases that are renewed late and abandoned; one lease that each client keeps; two-key transactions; paged, historical and
  serializable reads; watches from now and with previous versions; revocations; two locks and an election that both kinds of client share; cancelled acquisitions.
- **Steps:** a migration and rollback without faults, while each bridge gets SIGTERM. Then 30 s of seed, move, promote, rollback and cancel. Then the link is cut
  and the target destroyed in sync mode. Then seed, move, promote, two retires that must be refused, and one that must finish; the source is killed, and the final state is read.
- **Faults,** two at a time, up to 2.5 s each: kill, pause or partition a leader, a follower, a bridge, the orchestrator's leader or a whole cluster;
  cut the link; erase or corrupt a minority of the disks, or restore an old copy of one. Two clients are also stalled, for up to 4 s.

**Checker.** Porcupine was the obvious choice, and was not needed: every reply names its revision and every value is unique. The checker merges all
watches into one revision sequence, replays it, and requires each reply to equal the state at its revision, and revisions to follow real time.
That needs no search, however many outcomes are unknown, and it covers several keys at once.

## Can it fail?

`TestCheckerRejectsPlantedViolations` plants 63 violations in a valid record, at least one for each rule. The whole run was also tried against
six broken builds, once each, with seed 1:

| Removed or changed | Violations | Rules among the first 20 |
|---|---|---|
| the sync gate: `GetReleased` returns the position | 79 | linearizable, P2 |
| the lookup of recorded replies | 233 | P6 |
| a standby read's wait for the mirror | 72 | linearizable, P2 |
| the floor of a monotonic read | 107 | P2 |
| lease deadlines 1 s earlier | 215 | P7, P4 |
| a watch attaches one revision late | 71 | P3 |

## Promises

They come from the README, `docs/guarantees.md`, `architecture.md`, `client.md`, `etcd-clients.md`, `node-recovery.md`,
`bench.md`, `checker.md`, `disk-formats.md`, `monitoring.md`, `protocols.md` and `testing.md`. At `100d027` the list was compared with those pages' changes since `0fc9788`,
and with `runbook.md`, `plan.md`, `security.md`, `limits.md` and `etcd-api.md`. That added the last row.
"Held" means no violation in the runs under Results. "Read" means that only the code was compared with the text. "Tried once" means one
run of the binary at `0fc9788`, which the audit does not repeat.

| Promise | Check | Found |
|---|---|---|
| **P1** An acknowledged write survives cutover, rollback and the loss of the target, at one revision | it is at its revision in a gapless sequence that all watches agree on, and that replays to the target's final state | held |
| **P2** A client never reads below a revision that it has seen | each reply against the client's earlier replies and events | held |
| **P3** A watch delivers each change once, in order and in whole revisions, or ends as compacted | each watch equals the sequence from its start to its cursor; a compacted end needs a later compaction | held |
| **P4** One lock holder, with increasing tokens, also against etcd's `Mutex` | holds are disjoint, an abandoned one until its lease's deadline; guarded writes never lower the token | held |
| **P5** Reads never fail, and no request waits over 2 s with one fault | no library request fails; waits are reported, not asserted | none failed; in seeds 301 to 315 the longest wait with at most one covered fault was 1.08 s, at this small load |
| **P6** A retried write takes effect at most once; any error but an unknown outcome means no effect | each value occurs at most once, and each event has a request; the counter rises by one | held |
| **P7** A renewed lease never expires, and a dead one does | no expiry is seen before the last confirmed send plus the TTL; kept leases survive; abandoned ones end | held; see finding 1 |
| Reads are linearizable on either cluster and on a gateway; compares are atomic | state at the reply's revision, and real-time order | held |
| Sync mode releases nothing that a forced rollback discards | the link is cut before the target is destroyed; a discarded revision that was seen breaks P1 | held |
| One primary, one configuration for each epoch, also with an emptied orchestrator disk | two primaries would give one revision two contents | held |
| Steps survive faults, can be repeated, and finish once faults stop; losing a bridge needs no operator | every step must end as done | held |
| A client follows moves, falls back, outlives the source, and resumes after a stall past its fence | P1 to P7; every client writes and catches up after retire | held |
| A slow watch resumes from history; a watch ahead of the node waits | 2 KiB buffers, and future start revisions | held |
| An etcd client's call fails only through a fault; a drain repeats and loses no event | no call may fail in the first migration and rollback; P3 | held |
| A node recovers alone from a crash, or an empty, old or corrupt disk; a whole cluster restarts at once | these faults, then P1 and progress; an unexpected exit fails the run | held; see finding 2 |
| A write is acknowledged after a quorum's fsync; power loss and torn writes are survived | read: SIGKILL keeps the page cache | no mismatch |
| A dead lease ends about 0.6 s after its TTL; a lock is reported lost before it can expire | the second by P4; the delay is not measured | held |
| Dedup eviction gives an unknown outcome; a digest mismatch stops a standby; the retention limit breaks the link; a seed refuses a foreign keyspace | read in `internal/state`, apart from the eviction table; never reached at this size | no mismatch |
| `TryLock` succeeds only on a free lock, and the library's writes nothing on conflict; locks go in arrival order; a cancelled acquisition leaves no key | the contenders at each reply's revision; the final state | held |
| An election has one leader; `Proclaim` is fenced; leader reads and observers return only leaders, in order | as P4; the oldest contender at each revision | held |
| All pages have one revision; a compaction applies to reads at once, and no earlier | state at that revision; the times of the compactions | held |
| A transaction is atomic, and a retry gets the same reply; previous versions are exact; a revocation deletes its key | the revisions around each reply or event | held |
| A watch from now and a gateway's serializable read are linearizable | real-time order | held |
| A gateway's SIGTERM fails no call; `AutoSyncInterval` finds the gateways | no call may fail; that client outlives the source | held |
| A source that is lost after the promote is detached, and the site retires without it | P1 to P7 | held |
| With TLS all of this holds, and a client with no certificate or an operator's gets nothing | none of their calls is answered or executed | held |
| The audit log has each step, outcome and identity; retire is refused before the promote, and rollback after retire | the steps as their caller saw them | held |
| `retire` refuses while a responsive client remains on the source, and lists it | a source-only client of each kind, while a leader is killed | held there; broken in finding 4, which is fixed |
| A running source node without a status blocks `retire`, is named by a move, and makes a cut link a forced rollback; a killed target still causes one | `TestDecisionsAllowForAClientOnAnUnobservedNode` | held for a follower; broken for the leader in finding 5, which is fixed |
| A data directory of another version or role, one in use, and one with foreign files are refused; the last is not modified | tried once | held |
| `/livez` and `/readyz` of each role; every orchestrator replica exports the site's state, epoch, blocked writes and rollback availability | tried once: promoted, source without a quorum, retired, target without a quorum | held |
| Every log line is JSON | tried once, on 138 lines | held |
| A v1 port answers a v2 client with `SETTINGS` and a close; a malformed frame gets Close, and the server closes after 5 s | tried once, on a plain socket | held |
| `check` repeats the verdict of `bench`; a missing, truncated or corrupt shard is an error; the HTML report has no script; node data is removed | tried once, on a passing run | held |
| The rules and figures of the scenario checker; the simulation and mutations; byte formats, disk pacing, slots, priorities and pings; the dashboard and other metrics | not audited; reading the scenario checker would end this one's independence | |
| Clock steps, the measured waits at higher loads, `cutover kv`, routing timers, connection counts, drain pacing, version refusal, a full or stalled disk, disk use, a restored cluster, several sites, `async_reverse_mirror`, `run` and its gates, `pause`, the limits, other certificate roles | not audited; they rely on other tests | |
| The slow lease clock; a client's limits on hedges and active requests; the pacing of moves, copies and fan-out; `promote_first`; a second migration; the upgrade order; the loss of every orchestrator disk; key file modes and certificate renewal; etcd's exact errors and options, and other programs than clientv3 | not audited | |

## Results

At `100d027`, seeds 1061 to 1072 ran once, four at a time on 32 cores. All passed, with 596,018 acknowledged requests, 2,453 watches, 11,838 lock holds and 387 faults.
The longest library wait with at most one covered fault was 1.25 s: in seed 1061 the target was destroyed, a rollback was ordered 0.4 s later, and it was forced after 1 s without progress. With any faults it was 2.98 s, apart from the stalled clients.
Seeds 1081 to 1092 then passed at `cb57012`, whose code differs only by a benchmark's metric.

At `2647f86`, seeds 1041 to 1052 passed, with 555,154 acknowledged requests and 379 faults. The longest library wait with at most one covered fault was 0.85 s.
At `156fd1b`, seeds 1001 to 1012 passed, and so did 1021 to 1028 with every connection made to [park](idle-connections.md).

At `4455943`, after the fixes of all findings, seeds 921 to 932 ran four at a time on 32 cores. All passed, as seeds 901 to 912 had at `fd06e0b`.

At `e246bac`, seeds 701 to 709 ran five at a time on 32 cores with the data on disk. All passed, with 354,249 acknowledged requests and a longest library write of 2.2 s.

With TLS, elections and the end of the migration, each seed ran once, on a machine at a load average of 45 to 135. No run failed.
The race detector covers the audit and the client library, not the servers. The waits above 2 s were not traced; other tests shared those cores.

| Commit | Seeds | Cores, runs at once | Acknowledged requests | Faults | Longest library write | Longest library wait with at most one covered fault |
|---|---|---|---|---|---|---|
| `0fc9788` | 801 to 809 | 6, 3 | 210,165 | 305 | 6.7 s | 1.6 s |
| `0fc9788`, with `-race` | 810 to 813 | 4, 2 | 78,571 | 127 | 4.2 s | 0.9 s |
| `0fc9788` | 1 to 4 | 2, 2 | 52,840 | 112 | 10.2 s | 5.5 s |
| `8448f61` | 821 to 828 | 6, 4 | 168,218 | 259 | 8.4 s | 2.5 s |

The earlier runs: three to seven at once on eight cores that other work shared, with the data in memory. The longest waits include the
loss of the primary's whole cluster and overlapping faults, and in the first two rows a load average above 200.

| Commit | Seeds | Passed | Acknowledged requests | Faults | Longest library write |
|---|---|---|---|---|---|
| `83d3e4b`, `fd850d2`; first version | 1 to 14 | 14 | 109,110 | 317 | 10.5 s |
| `fd850d2` | 101 to 106 | 5; see finding 1 | 74,760 | 214 | 18.3 s |
| `07b8ea5` | 101 to 112 | 12 | 362,291 | 365 | 5.3 s |
| `5008761` | 201 to 215 | 15 | 468,944 | 456 | 3.7 s |
| `dd43d6c` | 301 to 315 | 15 | 547,182 | 434 | 3.8 s |

The last three rows hold 364 promotes, 253 rollbacks, 91 forced rollbacks, 25 detaches and 42 destroyed targets.

## Findings

1. **An outage longer than the TTL ends an etcd client's lease.** Seed 101 failed on eight cores at a load average above 200: the killed source took 18 s
   to serve again, and 14 to 18 s later all four etcd clients lost their 15 s leases. The library's six survived. The store was right: clientv3's
   `deadlineLoop` stops renewing after one TTL without a reply, so the test's holder was no longer renewing. It now calls `KeepAlive` again, and
   the rule is unchanged. `docs/etcd-clients.md` states the limit.
2. **Corruption of the last log record is not detected as corruption.** It looks like a torn write, so the node counts as intact. The recovery page
   allowed any minority of corrupt disks without that exception, and now states it.
3. **The first version of the audit was too weak.** Seeds of 40 small keys ended before a fault could hit them, and no lock holder was ever cut off.
   It now writes 12 MiB first, and stalls clients.
4. **`retire` ignored the clients of a source node that the orchestrator could not reach.** `checkClientCounts` accepted a quorum of answers, but a library
   client has a session on only one node. With that node's address replaced by a silent listener in the step's plan, 8 of 8 retires finished. With the
   node paused or cut off from everything, the client moved to another node in time, and 18 of 18 were refused.
   `39527f1` [fixed it](orchestrator.md#clients-of-a-node-that-gives-no-status). A model that did not write the fix ran the cases below once before it and once after.
   The client knew only the unobserved node. Retire and the cut link ran with a library client and with an etcd client, with the same results.

   | Unobserved node | Event | Before | After |
   |---|---|---|---|
   | follower or leader | `retire` | finished | refused, and names the node |
   | follower or leader | move of the client's group | reported the group on the target | finishes, and names the node |
   | follower | cut link | detach; the client cannot write | forced rollback in under 0.9 s; the client writes |
   | leader | cut link | detach; the client cannot write | unchanged: finding 5 |
5. **There was no forced rollback while the orchestrator could not reach the source's leader.** The manual requires only the status of a quorum, but `canForceRollback`
   required the leader's. At `8448f61`, with four of five statuses, a cut link caused a detach after 3 s in 5 of 5 runs, and a killed target caused no recovery
   in 3 of 3. A client of the source could not write until the link or the target returned. It takes two faults.
   [The fix](orchestrator.md#a-leader-that-gives-no-status) accepts the followers' report of their leader. The model that wrote it ran both cases once before it, when
   the client's put timed out after 10 s, and once after, when it was acknowledged. It also extended the test to the leader and to a killed target, with the same assertions and timeouts.

## The code against what it relies on

| Dependency | Compared | Result |
|---|---|---|
| raft 3.7 | asynchronous storage: responses only after fsync and in order, term before snapshot, an unwritten commit index; a heartbeat's commit index on an emptied log; read index across terms; local configuration changes | no mismatch |
| fsync, rename | segment header before rename, directory syncs, chunks before their root, a failed sync being permanent, a page-cache tail after a crash | no mismatch |
| bbolt | it syncs no directory entry, and panics on damaged pages | both handled |
| gRPC | keepalive policy, message limit, GOAWAY by `GracefulStop`, `Recv` outliving its handler | no mismatch |
| clientv3 | the resume revision after created, progress and event responses; the keepalive deadline | finding 1 |

Raft's read index and heartbeat handling, and clientv3's watch and lease loops, were read in their source. The other rows rest on the libraries'
known contracts. The hand-written HTTP/2 transport was exercised, not read.

A later, fuller reading found six mismatches that this one missed: [library-assumptions.md](library-assumptions.md).

## The code as a new maintainer reads it

A model that wrote none of the code reviewed commit `2489c5b`. It used `deadcode`, a search for repeated runs of six lines, the import graph and lists of
all function names and flags. It read the router, the poller, the hedging and the store's read, mirror and health paths, and compared the manual with them
and with the commits since `eb0246e`. Most other files were judged only by their declarations. It changed no behavior.

| Looked for | Found and fixed |
|---|---|
| Logic written twice | Eight sleeps that end with a context, nine non-blocking sends, two timed waits and two ticker loops are now `internal/wakeup`. The simulation had its own copy of a node's role; both now use `state.Role`. |
| Dead code | Only tests called `disk.Erase` and `orchestrator.ListFaultPoints`. The other unreachable functions are the client library's public API. |
| Files with two jobs | The router's choice of a candidate and its timeouts, the store's status and lag tracker, and the orchestrator's formatting have their own files. |
| Import direction | Nothing stopped the router or the orchestrator's core from importing `net` or `os`. The linter now does. |
| Names | `await`, `note` and some bare verbs became `waitFor`, `record` and verbs with nouns. |
| The manual | Three times were wrong: a standby's read wait (25 ms, now 75), the opening of idle sessions (8 s, now 16) and the first hedge against a healthy node (250 ms, now 700). The overload mechanisms, the restart grace, the slow-stage warnings and the admission limits were missing. |

Left, because a fix would change behavior, need a measurement or touch many packages:

- The client library links `internal/fault` and the server halves of `wire`, because `network` wraps connections for fault injection and `wire` holds both ends.
- The dial limiter, the table of refused dials, the poller and `pacing`'s average are global to a process. The table's key is the address alone, so
  two clients whose `Config.Dial` reach different networks share a refusal for 50 ms.
- `security/certs` imports `disk` for its durable file writes, and `scenario` imports `history`.
- Many private methods are a bare verb whose receiver is the noun, such as `mailbox.push`.

## The lazy indexes, one mirroring bridge and the changed tests

A model that wrote none of the code read the changes from `7b014ab` to `7677086`, and ran only single unit tests. It found no wrong answer and no loss of data.
It compared the tables with `PopMin`, `Copy` and `Items` in the source of btree 1.8.2, and `gcpace` with `pollWork` in Go 1.26. The snapshot offer was checked
against Raft's known contract, not its source.

| Finding | Outcome |
|---|---|
| In a backlog, the other bridges were held while the standby advanced at all. A bridge on a link slower than the writes kept the mirror until retention broke the link. | Fixed: it is replaced after 1 s in which the lag does not fall. Shown by a unit test only. |
| The recovery at 0.4 s depends on an error's text, and its test supplied that text itself. | A test now checks the text of a real refusal, in both versions, with and without TLS. |
| In sync mode, a follower that only the mirroring bridge cannot reach gets no direct acknowledgement. Its writes wait for its probe or the leader's log entry, each 100 ms apart. | Left. Inferred from the code. |
| A fault on `mirror` picks a random bridge, so about half now hit the held one. Fault points still hit the one that works. | Fixed: a node's status names the mirroring bridge, and the fault picks that. |

Each of the [changed tests](flaky-tests.md) had asserted a speed, or a precondition that it did not establish.

| Replacement | As strict? |
|---|---|
| Stalled disks, late writes, the minority's connections, the ownership test's last attempts, huge pages | Yes. The second and fourth check more than before. |
| 4 MiB under the race detector; three timeline samples; the client's start and its timeout of 60 s; fewer parallel tests | Yes: the assertions are unchanged, and the plain run keeps 24 MiB. |
| One more attach for each 900 ms | Yes, in a run shorter than that. It takes 20 ms. |
| New clusters for proposals; retries after the endpoint's timeouts; repeated steps after a rollback | No. They repeated until a timeout, so a defect that caused those events in most attempts would pass. They now get three, three and two attempts. |
| The permission test ignored duplicate calls | No. It now ignores them only after a retry of its own. |

Those bounds have not been run on a machine with pauses.

## Admission, the slow lease clock and unobserved nodes

A model that wrote none of the code read the changes from `dec6d61` to `fd06e0b`, and ran only single unit tests. It found no wrong answer, loss of data or deadlock.
The product code was frozen, so these findings describe `fd06e0b`. The client's figures are three runs of each build against the mock site.

| Finding | Evidence |
|---|---|
| A bridge, orchestrator or command of `dec6d61` cannot decode a newer v2 node's status. | Its codec returns `field 31 is present, but replication.Status has only 30 fields`. v1 and the other direction decode. The runbook now gives the upgrade order. |
| One slow request blocks a client's others of that kind: the window's limit becomes 1, and that request holds the slot. A gateway shares eight clients among all etcd clients. | Beside one read of 6 s, other reads took 3.9 s; before, 1 ms. |
| A window's limit outlasts its cause, since only a reply without a backlog removes it. That can break P5 with no fault present. | 5 s after one write of 3 s, 1,000 concurrent writes of 80 ms took 2.2 s; before, 0.1 s. |
| A minority of late holders delays every expiry. | In the unit tests' model, with 5% of the holders renewing every 8 s, a dead lease of 9 s lasted 28.7 s. The guarantees now give the threshold and the bound. |
| With source nodes of `dec6d61`, `retire` still overlooks a running node without a status. | Inferred from the code; now in the manual. |
| A small process holds up to 0.7 GiB of garbage, not 134 MiB. | From the constants; now in the manual. |

Both defects of the window were then fixed: a new limit has four spare slots, and the end of the last request removes it. Five slow requests of one kind can still fill it.

The unmapping is safe against the source of bbolt 1.5.0: the mapping is read-only and `MAP_SHARED`, so `MADV_DONTNEED` discards no data; a read
transaction holds `mmaplock`; and the mapping grows before `tx.Size` does.

| Changed test | As strict? |
|---|---|
| `TestViolationClosesOnlyItsConnection` | Yes: the frames and assertions are unchanged. It never bounded the time of the close. |
| `TestDecisionsAllowForAClientOnAnUnobservedNode` | Yes, and it has four more cases. The leader's cases do not check that the node still leads. |
| `TestNewFindsTheAssignedCluster` | Yes: it requires an exact count on each cluster. |
| `TestStartIsNotSlowedByTheOtherCluster` | No: it accepted a second session on the assigned cluster. It now requires an idle one on the other. |
| The move to `internal/testsupport` | Yes: the timeouts are unchanged. |
| The audit's checker | Yes. Its exemptions are for the new kinds of read. |

`TestLeaseNeverExpiresEarly` now also runs with a slowed clock. The simulation's four clients are probably too few to cause one.

Left for a maintainer:

- `client/admission.go` holds a process-wide pacer, whose refill goroutine has no owner, beside a client's own limits. `route.Window` has no part in routing.
- `hasUnplannedNode` and `detectUncountedNodes` each match peer names to endpoints in their own way. "Unobserved", "uncounted" and the tests' "hidden" overlap.
- `Format.Marshal` replaces `Append(nil, ...)`, which three callers still use.
- `discardInput` can read the socket under a running grpc-go server, so other streams on that connection lose input until it closes.

## Restarts, restores and overrides

A model that wrote none of [these mechanisms](unproven-groups.md) checked them on real processes, because the simulation only models the drivers.

```sh
go test -tags faults -timeout 30m ./internal/audit -run RestartsAndRestores -audit-all-restarts -parallel 6 -v
```

Each of 53 cases runs fifteen processes with six library and four etcd clients, on the recorder above. About half use TLS. A case acts only through the binary,
and runs an override only as `cutover status` prints it. Afterwards every client must write and the migration must complete. Where the manual promises no loss,
the whole checker applies. Elsewhere only revisions inside a gap may be missing, no watch may continue after a lost event, revisions and tokens must still rise in
real time, a lease that is kept alive must survive, and the whole checker applies to the rest. Planted violations test that variant too.

| Promise | Cases | Result |
|---|---|---|
| An ordinary restart needs no operator and loses nothing | each cluster, both, and the whole site, in each mode; without the orchestrator; without the standby; at random moments of seed, move, promote, rollback and cancel | held; the longest library write in the async and sync cases was 1.7 s at a load average near 60, and 3.8 s near 130 |
| In sync mode a restore loses only what both clusters have lost | each cluster restored or wiped; one restored while the other restarts; both restored | held |
| A standby that holds more takes over; otherwise the fork is quarantined | the async source restored with the target up, and down | held |
| An old orchestrator adopts the newest epoch | restored with the source from before the migration, the promote and the retire; with the target from before a rollback; wiped | held; findings 2 and 3 |
| A copy from an earlier epoch is fenced | the source restored after a promote and after a retire, with and without an orchestrator that knows the site | held |
| No revision or token is reused; a cursor in a gap is compacted | every case with loss, up to all three groups restored | held; finding 7 |
| Overrides | `--discard`; `--primary` for either cluster, after a quarantine, a wipe, a loss and a retire; `--without-orchestrator` for either, whose peers then return | held; findings 1 and 5 |
| The same in a second migration | restarts during each step; either cluster restored | held; findings 3 and 4 |
| Leases and locks survive a restart | ten renewed leases in each case. By hand with TLS: a held lock, a waiter and a watch through one restart of the source and three of the site | held: one holder, tokens 2 then 3, every event once |
| Only `init` creates a keyspace, and clients pin it | by hand: the source wiped after a cancel, then `init` with the plan and with `--endpoints` | the first was refused; after the second a running client refused the source and a new one named both ids |

No case lost a covered write, reused a revision, skipped an event or had two primaries. Not checked: the `restore` command of the design, which does not exist, a clock
that is set back, and a source from before its migration that neither an orchestrator nor a bridge reaches.

| | Finding | Outcome |
|---|---|---|
| 1 | With the async primary lost for good, `status` said only `cutover status --watch`, although the help says to run no override that it does not name. | It names the repair, and then `recover --primary`. |
| 2 | With a wiped orchestrator and a lost cluster in sync mode, writes waited for good. Nothing named `cutover resume`, nor afterwards the override. | The alert `unproven` names each in turn. |
| 3 | A log from before a retire adopted the next migration's epochs under the old plan. It took the new source for a detached target and decided to reattach the retired source. Found by reading, shown in the core's model. | It adopts nothing from a cluster that is linked to one outside the plan, and says so. |
| 4 | A retired site's record fenced its old source even at a later epoch, as when the site has migrated back to it. Found and shown likewise. | Later epochs are left alone. |
| 5 | `preflight` passed with a quarantined standby, and `seed` was then refused. The test of its warning had been deleted. | It fails and names the revisions. |
| 6 | `PHASE` was `ready` for an unproven cluster, and `empty` for one that was replaying its log. | `unproven` and `recovering`. |
| 7 | After all three groups were restored from before a forced rollback, running clients ignored every move: their group epoch, 4 << 32, outranked all later ones. Writes worked, and the move ended as interrupted. | A move first [raises the route](#routes-below-their-clients). |
| 8 | After a cluster's restart, a move toward it took up to 10 s instead of 0.4 s. Requests were served meanwhile. | Left. Probably the client's background dial interval of up to 8 s; not traced. |

Two failures were the test's own. It expected no quarantine after `--primary source` in sync mode, and none after a restore of the retired site's target. Both are
right: nobody can show that the other copy's tail was never released. Its first checker also rejected a watch that was compacted inside a gap which an override later filled.

All 51 cases were repeated after the fixes, and 50 passed. In the other, both clusters were restored, which brought back the key of a contender that had released its lock.
Its successor's guarded write then broke the rule of arrival order, although only the successor acted as the holder. That follows from the permitted loss, and is now in the manual.
The rule now exempts exactly the keys whose deletion was lost. Repeats of that case then ended three idle etcd watches with the compacted error, although none had
seen a lost revision, presumably because the gateway's cursor had. That is now accepted after a loss, if every event before the gap was delivered.
One library watch ended on the branch that an override then abandoned, so its last cursor is now ignored too.
The model that wrote this checker made these three changes; [another checked them](#a-second-check-of-changed-fault-tests).

The code has no hot loop that this reading found. A target that waited unproven used 11% of a core for each node, against 14% when idle in sync mode, and no process had
gained goroutines beyond a few after three restarts of the site. The identity checks add a few comparisons to a request, and a scan of at most 32 branches to a confirmation; this was read, not measured.
`recover --without-orchestrator` does not check that no orchestrator runs. One that returns adopts its result.

| Replaced test | As strict? |
|---|---|
| Source restored as the primary; from before the migration | No: only a backup from sync mode was left. The three async backups are back, and require a takeover without loss. So is the warning of `preflight`. |
| Target restored in sync mode | No: no test required the forced rollback, without which a detach would pass. Restored. |
| Lagging followers cancel the migration only after 3 s | The cancel is gone, and so was the check that lag causes nothing. Restored, for 10 s. |
| Empty log and an unobserved leader | Yes: it now requires the right epoch. |
| Restored sync target acknowledges no write | No: being unproven was enough to pass. It is now also resumed wrongly, and must still acknowledge nothing. |
| The other tests in `store` | Yes, with more assertions. |
| The simulation's checker | No, in three ways, all restored. Two decisions for one epoch passed unless both were applied, even with an intact log. An extra `move all` hid a `run` that did not move. A standby was never lost while its primary was unproven. 8,000 seeds pass. |
| Gaps in `history` and `audit` | Yes for lost writes and events, which planted cases show. Both accept a jump without asking for its cause, so a needless jump would pass. Left: a forced rollback needs no injected fault. |
| Serializable reads and the last retire in `audit` | Stricter: every such read must be linearizable, and the retire abandons one named host. |

## Routes below their clients

Finding 7 above: a restore of all three groups forgets a cluster epoch, and running clients keep a group epoch derived from it.

| Option | Result |
|---|---|
| Put the clock above the cluster epoch | Rejected on paper. A forced rollback must outrank a jump that the target never mirrored, so a covered fault would depend on clock skew. |
| Let the client compare a branch first | Rejected: clients of v0.1.0 compare plain numbers. |
| Raise the route when a write carries a higher epoch | Rejected: a group that only reads and watches would never move. |
| Raise it above the epoch that clients report | Chosen. Every client already sends that epoch, no clock is involved, and nothing changes while no client is ahead. |

A node keeps the highest report of each group, up to 2^62. Each move or rollback task first raises a route that is more than 2 below it, the most that one move can issue.
`Routes.Reset` keeps a forced rollback and a retire above a raised route. Without a raise or a takeover its result is the old one, so commands of v0.1.0 replay as before.

Without the fix, `site forgets a forced rollback` waited for three clients until its timeout. It passes with the fix and is a default case. A second case cancels after the restore.
The simulation passes 8,000 seeds. Until the next move of its group, a client stays on the cluster of its lost assignment, and its writes are not fenced.

Left, from reading `isObsolete`: a client that holds a lost assignment to the target refuses a source restored to standalone mode, until a seed links it.
It cannot tell that site from an old source beside a live target, where the refusal prevents a fork. The manual says so.

## A second check of changed fault tests

A model that made none of these changes checked them. None hid a product fault in the runs below, but each accepted more than its reason required.

| Change | What else passed | Now |
|---|---|---|
| Arrival order exempts revived keys | Any contender could write while a revived key was the oldest, even one that arrived after the restore. | Every older contender must have a lost deletion that follows the writer's arrival. |
| An idle etcd watch may be compacted after a loss | So it could at a gap that lost nothing. | Only at the first gap in which some watch saw an event. |
| A cursor on an abandoned branch is ignored | That watch could miss any event after the last that it received. | It must have every event that was seen before the backup. |
| `restore_old_disk` counts the copy in its duration | After a slow copy the restore followed at once, and lost nothing. | The processes run for at least half the duration. The order of events that the slow copy had produced by accident has a test in the simulation. |
| The load repeats a first keepalive that clientv3 gave up | A store that left it unanswered for 5 s, with one fault or none. No latency limit covers renewals. | The timeout is recorded, and is `lost_lease` unless the windows of two faults overlap it. |

All but the fourth have a planted violation. The diagnosis of the fifth agrees with `lease.go` of clientv3 3.7.4: `KeepAlive` sets the first deadline to
`firstKeepAliveTimeout`, which is 5 s, or `DialTimeout` plus 1 s if that is set, and `deadlineLoop` closes the channel within a second after it.

Seventeen lossy cases ran once with the stricter checker, on six cores, and sixteen passed. In `target takes over from a lost async source` the source returned with three revisions
that it had not mirrored, and was rightly quarantined; the case had assumed no lag. It now runs the `--discard` that `status` names. No other model has checked that change, or the five above.
