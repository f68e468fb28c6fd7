# Sending replays to an unmodified etcd

## Problem

A standby must apply [replays](etcd-mirror-protocol.md) in order, at 8,000 revisions/s. Concurrent calls of the public API are reordered inside the member, and a replay that comes early
fails its guard. One lagging watch also reads too slowly: etcd sends it 1,000 revisions in a round of at least 100 ms, and scans the whole backlog for each round.

## Options

| Transport | Order | Needs |
|---|---|---|
| Public API, one replay for each round trip | by waiting | a client certificate, and room for the guard under `--max-request-bytes` |
| One `MsgProp` with a batch, posted to a member's `/raft` | the batch's | a peer certificate, and an interface that etcd does not promise |
| Public API, pipelined | by luck | An earlier experiment reached 129 to 1,661 revisions/s, depending on the spacing. Not built. |

The first two were built, and the first was removed because [its grants cannot be fenced](bugs/bug-late-grant-revives-lease.md). Proposals are for any real load. They skip etcd's backpressure, so the window is 1 MiB, and the cursor is the only acknowledgement.
The reader opens up to 16 watches, 1,000 revisions apart, so that one round serves them all. Its gain alone was not measured.

## Figures

`go test -tags external ./test/etcdmirror -run '^$' -bench CatchUp -benchtime 1x -source-etcd PATH`. One bridge works off a backlog of 40,000 puts of 256 bytes, or 2,000 for the API.
The time includes reading the primary. Six members and the bridge share three cores and one disk, without TLS, on a machine with other work. The target is 3.7.4.
The versions ran alternately. Each cell has three runs, in revisions/s.

| Source | Proposals, into 3.7 | Proposals, back | API, into 3.7 | API, back | Stolen CPU, s |
|---|---|---|---|---|---|
| 3.4.23 | 12,978; 16,222; 15,604 | **4,947; 6,320; 4,863** | 481; 539; 542 | 361; 520; 438 | 2.2; 0.3; 1.0 |
| 3.5.36 | 15,641; 12,459; 12,584 | 16,740; 14,500; 17,609 | 482; 274; 257 | 333; 413; 843 | 1.9; 4.6; 4.7 |
| 3.6.17 | 14,695; 15,298; 14,006 | 15,521; 16,936; 16,254 | 657; 550; 392 | 597; 631; 368 | 0.5; 0.3; 1.4 |

A 3.4 standby misses 8,000 on these cores. The cause was not profiled.

`TestMigration` has sixteen writers, each paced to 62 writes/s, and two bridges. They average about 600 writes/s in all. One write in twenty also grants a lease, half of which it revokes, and its time includes those calls.
One run for each source, without a record of stolen time:

| Source | Longest write: promote, rollback, promote | Revisions compared; different | Acknowledged writes; lost after the target's destruction |
|---|---|---|---|
| 3.4.23 | 360, 365, 269 ms | 11,208; 0 | 11,499; 0 |
| 3.5.36 | 417, 283, 235 ms | 11,730; 0 | 12,012; 0 |
| 3.6.17 | 482, 333, 292 ms | 10,037; 0 | 10,509; 0 |
| 3.7.4 | 604, 248, 356 ms | 10,507; 0 | 10,751; 0 |

A revocation waits through the drain of 100 ms, and each change of epoch makes the calls in flight start again. The test does not limit the delay of an election or of the forced rollback.
