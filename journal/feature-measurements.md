# Measurements of single features

These figures were measured when each feature was built, on different builds and machines, and were not repeated.
[Performance](../docs/performance.md) has the current ones.

## Waits under faults

A wait runs from a request's scheduled time to its reply, under an open-loop load. Staleness runs from a write's acknowledgement
to the delivery of its event. Scale 1 is 40,000 clients and 8,000 writes/s; see bench.md.

### One faulty process

One run of `cutover matrix --scale 0.1 --parallel 4` on 28 cores of an AMD EPYC VM kept every invariant in all 141 cases: 117 generated ones with 702 faults of 4 s, and 24 scenarios.
**37 cases missed a time limit**, with writes of up to 12.7 s and reads of up to 15.9 s. The limits need spare CPU, and that run had little: a case takes about 5.4 cores on average, and up to 26% of the CPU time was stolen.
Of the 28 cases with under 1% stolen, 4 missed one. [The journal](cost-of-fixes.md#the-fault-matrix) has the cases, and [runs of earlier builds](fault-matrix.md#the-matrix-with-flow-control) with a VM for each case.

### Whole clusters and the link

A build before v0.1.0 at scale 0.25 on a 32-core VM, one run each. All passed, with no failed read and no lost lease. The last three ran alone, and the others two at a time.

| Scenario | Longest write | Longest read | Longest staleness |
|---|---|---|---|
| `herd-paced`, `herd-unpaced` | 81, 99 | 91, 113 | 68, 81 |
| `mirror-lag` | 582 | 582 | 1,663 |
| `retention-limit` | 588 | 593 | 1,630 |
| `target-destroyed` | 1,071 | 1,047 | 332 |
| `source-lost` | 922 | 994 | 71 |
| `fault-points` | 547 | 693 | 733 |
| `disk-loss` | 418 | 420 | 395 |
| `split-ownership` | 1,326 | 1,506 | 1,900 |
| `all-processes-killed` | 4,633 | 4,607 | 3,850 |

At scale 1, builds before v0.1.0 broke no invariant, failed no request and lost no lease in `herd-paced`, `herd-unpaced`, `mirror-lag` and `target-destroyed`.
All met their limits except `target-destroyed` on a saturated machine, where a write waited **4,765 ms**. [The journal](fault-matrix.md#whole-clusters-at-scale-1) has each run.

### On separate machines

`cutover bench --plan --generators 12 --clock-error 100ms --scale 0.25`, with one process on each of 27 VMs: 8 cores for a node, 4 for a
bridge, 1 for an orchestrator and 4 or 8 for a generator, and round trips of 4 ms or more through tunnels. A power loss kills the processes
without closing their connections and drops what they had not synced. Two runs of about 5.6 million records each broke no
invariant, failed no request and lost no lease.

| Fault, under load | Longest write | Longest read |
|---|---|---|
| Power loss of the source as primary, restarted at once | 7,185 | 7,570 |
| Power loss of the target in sync mode | 1,306 | 1,292 |
| Power loss of the source in sync mode | 921 | 976 |
| Both clusters and the orchestrators cut off at one instant, then powered off and restarted | 7,338 | 7,219 |
| Nine partitions of one machine each, and every clock stepped by an hour and back, generators' included | 676 | 697 |
| Both bridges cut off in sync mode | 1,178 | 1,297 |

That build had no overload mechanisms. With them, a power loss of the source lost nothing either, and the longest write
was 12,040 ms as primary, with 4 s of outage, and 939 ms in sync mode.

A build without `fdatasync` does not survive the first of these. With all 10,000 clients on two machines, whose network interfaces
then dropped packets, a cut link made some writes wait 4.1 s, and a power loss 12.5 s; the invariants still held.

## Scenarios aimed at each promise

The checker applies the rules below to every record of every `cutover bench` run, so each scenario tests
all promises. The simulation checks the state machines behind them, and shows by
mutation that it would notice their removal.

| | Promise | Checker rules | Scenarios and tests aimed at it |
|---|---|---|---|
| P1 | An acknowledged write survives cutover and rollback, with the same revision on both clusters. | `scan_result`, `read_result`, `write_order`, `revision_claimed_twice` | `target-destroyed`, `source-lost`, `all-processes-killed`, `disk-loss`; power loss |
| P2 | A client never reads a revision older than one that it has seen, on either cluster. | `revision_regression`, `stale_read` | `mirror-lag`; TestDeposedLeaderServesNoStaleRead |
| P3 | A watch delivers each change exactly once in revision order, or ends with a compacted error. | `missed_event`, `event_order`, `event_content`, `watch_end` | `mirror-lag`, `retention-limit`, `herd-*` |
| P4 | A lock has at most one holder across both clusters, and its fencing tokens strictly increase. | `lock_holder`, `fencing_token` | `split-ownership`; TestLeaseAndLockAreRefusedThroughBothClustersInEveryPhase |
| P5 | During a move, promote or rollback, or with any one process failed, a request waits at most 2 s and no read fails. | the latency limits, `failed_read` | the fault matrix, `fault-points`, `target-destroyed` |
| P6 | A write that the client library retries takes effect at most once, across both clusters. | `duplicate_write` | the fault matrix; TestRetryOnTheOtherClusterReturnsTheOriginalReply |
| P7 | A lease whose holder keeps renewing it does not expire, and a dead one does. | `early_lease_expiry`, `lost_lease`, `max_lease_expiry_delay_ms` | `herd-*`, `split-ownership`, `overload` |

## Backup and restore

2M keys of 256 B and 60,000 leases, a file of about 750 MB. All processes share 4 cores of a busy AMD EPYC virtual machine and one disk. A load is timed from the start of its first
process until the cluster answers a read. The command is `go test -tags external ./test/backup -run XXX -bench . -benchtime 3x`.

| Step | Three runs |
|---|---|
| `etcdutl snapshot restore` and the boot of etcd 3.7.4, three members | 21.7 to 24.7 s |
| `cutover restore`, three nodes, v1 or v2 | 6.5 to 17.8 s, median 9.1 s |
| `cutover import`, the same | 7.3 to 20.5 s, median 8.6 s |
| `cutover backup` of three v1 nodes under 2,000 writes/s, with its verification | 17.5 to 22.1 s |
| `cutover backup verify` | 3.7 to 5.1 s |
| those writes without a backup: p99, and the longest | 6 to 13 ms, 27 to 82 ms |
| those writes during the backup | 15 to 65 ms, 93 to 174 ms |

## etcd compared with other methods

Three members go from 3.6.17 to 3.7.4, with 200,000 keys of 256 bytes and 50 writers paced to 1,000 skewed writes/s in all. Writers have no deadline, and repeat a write that fails.
Everything shares three cores of a busy machine, without TLS. The gateway's logic runs in the writers' process, so it adds no network hop. Stolen CPU time was 3%, and under 0.1% for `make-mirror`.

| Method | Longest write in three runs | Failed writes | Keeps revisions and leases | Rollback |
|---|---|---|---|---|
| `cutover`, seed to retire | 462, 118, 74 ms | 0, 0, 0 | yes | lossless until the retire |
| stop, snapshot and restore | 2.2, 2.6, 1.7 s | 0, 0, 0 | yes | loses later writes |
| rolling upgrade with SIGTERM, in place | 21 s, 7.0 s, 42 ms | 26, 8, 0 | yes | etcd's own downgrade |
| `etcdctl make-mirror` of only 5,000 keys, then a stop until it has caught up | 9.6, 6.0, 3.2 s | 0, 0, 0 | no | loses later writes |

```
go test -tags external ./test/etcdmirror -run '^$' -bench Alternatives -benchtime 1x -source-etcd ETCD_3_6 -keys 200000
```

## etcd to v2

About 1,020 writes/s with skewed keys, expiring leases, locks and compactions, with TLS, from the seed to the retire with a rollback. Three etcd members, three v2 nodes and all other processes share
eight cores of an AMD EPYC virtual machine, and one disk with other work; 0.1 to 4.9% of the CPU time was stolen. Every run kept every invariant, and direct watches of both clusters saw equal histories, of 28,000 to 57,000 revisions.

```
cutover bench --scenario scenarios/stock-etcd-writes.yaml --target-v2 --tls --source-etcd PATH --seed N
```

| Scenario | Source | Longest write of each run, ms | Failed writes |
|---|---|---|---|
| `stock-etcd-writes.yaml` | 3.5 | 131, 140, 98 | 0 |
| | 3.4 | 1,217, 223, 117 | 0 |
| | 3.7 | 137 | 0 |
| that with 200,000 keys and 5,000 leases; the seed took 7.8 s | 3.5 | 450 | 0 |
| `stock-etcd.yaml`, with 400 clients and 4,000 watches | 3.5 | 480 | 0 |
| `stock-etcd-v2-failover.yaml`: v2's leader and a bridge are killed | 3.5 | 166 | 0 |
| `stock-etcd-kills.yaml`: a gateway too, and the whole target is destroyed after the promote | 3.5 | 700, 632, 708 | 118, 114, 116, with an unknown outcome |

Three cores do not suffice for this load. [The journal](etcd-to-v2.md) has those runs, and why the protocol holds on v2.

## The gateway in front of etcd

One etcd 3.7.4 member with 2,000,000 keys of 256 bytes and 60,000 leases, one gateway, and the clients, all with mutual TLS on three shared cores. The gateway uses anchors, and there is no standby.
Each cell has the range of three alternating runs of 3 s, each with at most 1.3 s of stolen CPU time on the host.

| Call | Direct | Through the gateway | The gateway's CPU for each |
|---|---|---|---|
| put, one caller, median | 1.3 to 1.5 ms | 1.8 to 2.0 ms | 660 to 810 µs |
| put, 256 callers | 4,300 to 5,900/s | 3,000 to 3,900/s | 130 µs |
| get, one caller, median | 0.4 ms | 0.7 ms | 350 µs |
| get, 256 callers | 7,400 to 10,200/s | 5,600 to 8,400/s | 90 to 140 µs |
| range of 10,000 keys, median | 30 to 46 ms | 40 to 54 ms | 20 to 25 ms |
| grant, 64 callers | 8,200 to 9,600/s | 2,500 to 3,700/s | 150 to 210 µs |
| renewal, 64 streams | 40,000 to 58,000/s | 25,000 to 30,000/s | 25 to 30 µs |
| resuming 60 watches up to 50,000 revisions behind, median | 130 to 140 ms | 130 to 140 ms | |

Anchoring the 60,000 leases, which the seed does first, took 6.6 s.

```
go test -tags external ./test/compatibility -run '^$' -bench EtcdGateway -benchtime 1x -keys 2000000
```

## The latency that a bridge's gateway adds

One request at a time with a 256-byte value, alternating between the client library on the target and clientv3 on the gateways:
`go test ./internal/gateway -run '^$' -bench Latency -benchtime 600x -count 3`. The table has the range of the three runs, on 8
cores of an AMD EPYC VM that other work kept about 95% busy, with the data in memory.

| Request | Direct p50 | Gateway p50 | Added at p50 | Direct p99 | Gateway p99 |
|---|---|---|---|---|---|
| put | 3.7 to 4.1 ms | 5.3 to 5.8 ms | 1.5 to 1.7 ms | 9.1 to 12.6 ms | 12.3 to 18.7 ms |
| get | 2.7 to 2.9 ms | 4.2 to 4.3 ms | 1.4 to 1.5 ms | 7.4 to 8.1 ms | 9.5 to 11.6 ms |

## TLS

`CUTOVER_WIRE_BENCHMARK_TLS=$(mktemp -d) GOMAXPROCS=4 go test -run xxx -bench 'ManySessions|Herd' -benchtime 1x ./internal/wire`,
on 8 cores of an AMD EPYC virtual machine, with 10,000 connections over loopback. These are the server's figures.

| | Plaintext | TLS |
|---|---|---|
| CPU per call | 42 to 48 µs | 49 to 59 µs |
| CPU per new connection | 0.17 to 0.21 ms | 1.2 to 1.4 ms |
| Memory per connection | 8 KiB | 18 KiB |

The handshakes of a listener, and those of a process's dials with one set of credentials, compute on at most a quarter of the processors, and a gateway's listener on half.
With fewer than four, one handshake computes at a time, and pauses of 2 to 10 ms keep that share. A node therefore accepts about 1,000 connections a second for each four processors,
and the rest stay free for established connections. When a migration starts, every client opens a connection to the target.
