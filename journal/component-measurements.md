# Measurements of single components

These were taken on builds before v0.3.0, and have not been repeated.

## Wire protocols

Requests or replies of one connection that are ready together share a write. No timer delays one, except between a node and a gateway with many sessions, and renewals and replication calls other than Forward are written at once.

`GOMAXPROCS=4 go test -run xxx -bench . ./internal/wire`, on six cores of a busy 32-core AMD EPYC virtual machine, over loopback with a
mock backend. Ranges are over three runs. In the first four rows, all but 256 of the 10,000 connections use
batched polling.

| | v1 client | v1 server | v2 client | v2 server |
|---|---|---|---|---|
| CPU per call; 10,000 connections, 20,000 calls/s | 27-34 µs | 28-37 µs | 24-30 µs | 27-34 µs |
| Heap and stack per idle connection | 3.5 KiB | 8.4-8.5 KiB | 3.1 KiB | 8.1-8.2 KiB |
| Goroutines per idle connection; the server's is the mock's | 0 | 1 | 0 | 1 |
| CPU per new connection | 107-129 µs | 121-155 µs | 75-92 µs | 100-118 µs |
| CPU per call; 256 in flight on one connection | 8-9 µs | 6-7 µs | 8 µs | 6 µs |
| CPU per seed chunk of 1 MiB | 0.8 ms | 0.6 ms | 0.6-0.7 ms | 0.5-0.6 ms |

`BenchmarkMultiplexedCalls`, with 1,000 sessions on one connection and both ends on the same four cores, makes 200,000 to 250,000 calls/s.

With `GOMAXPROCS=32` a call costs about three times as much, because the Go scheduler wakes more threads. Lower it when
several processes share a machine. A server raises a value of 1 to 2, because its log's `fsync` occupies one processor.

## Disks

Ten stores share one virtio disk (ext4, 32-core AMD EPYC VM). Each active log syncs 4 KB up to 1,000 times a second.
The last two rows are ranges over three runs of 8 s, taken while other processes kept the load average above 100.

```
go test ./internal/consensus/disk -run '^$' -bench SharedDevice -benchtime 1x
```

| load | chunks, all stores | log append p50 | p99 | maximum |
|---|---|---|---|---|
| 10 logs (one run) | none | 1.0 ms | 2.4 ms | 13 ms |
| 5 logs, 5 other stores being seeded | 234 to 273 MiB/s | 1.2 ms | 6.1 to 7.7 ms | 13 to 24 ms |
| 10 logs, all rewriting a base | 247 to 421 MiB/s | 1.8 ms | 7.2 to 10.6 ms | 18 to 84 ms |

Opening a directory with 1,000 chunks of 1 MiB in the page cache takes 0.9 s in v1 and 0.5 s in v2, under the same load.

## Consensus

```sh
go test -race ./internal/consensus                                 # real disks and sockets, and the model
go test ./internal/consensus -run 'TestModel$' -model-seeds 20000  # more seeds of the model
go test -tags mutation ./test/mutation -run EverySync          # power losses, without each sync in turn
go test ./internal/consensus -run '^$' -bench 'Load|Failover|CatchUp|Transfer' -benchtime 1x
```

On a 32-core AMD EPYC virtual machine that was busy with other work, writes resumed a median of
9 ms after the leader stopped (worst of 450: 26 ms). An empty node caught up in 42 s from one
transfer of a 1 GiB checkpoint, paced by the shared disk, while the leader took 5 kB commands
at up to 1,000 a second.

On the same machine, `-bench Load` sustained 80,000 commands and 40,000 read barriers a second on each of
two five-node clusters. At 8,000 commands a second the ten nodes used 4 to 6 cores together, and the
median write took 5 to 8 ms.

## A degraded node

| Fault of one node: the longest wait, in seconds | Library | clientv3 | clientv3 on etcd 3.7 |
|---|---|---|---|
| 1 Mbit/s | 0.8 | 1.2 | over 10 |
| 20% packet loss | 0.6 | 1.0 | over 10 |
| Wrong MTU | 0.6 | 1.4 | over 10 |

These are the worst of leader and follower, either direction and three runs (etcd: one) of `test/degradedlink`, at 150 writes/s with three clusters on three cores.
With five clusters on those cores, one run of three took up to 4.4 s.

## The checker

Measured once each with `/usr/bin/time cutover check`, on a 32-core AMD EPYC that was also running other work (load
average about 100). The histories are synthetic: 17 files, with five gets and two renewals for each put, and two final scans.

| Records | Keys | Revisions | On disk | Wall time | CPU time | Peak memory |
|---|---|---|---|---|---|---|
| 9.8 million | 200,000 | 0.55 million | 157 MB | 3.9 s | 17 s | 0.3 GB |
| 97.7 million | 2 million | 5.5 million | 1.74 GB | 55 s | 233 s | 2.7 GB |

Memory grows with writes, keys and watches, not with reads or events. Recording a get takes about 0.4 µs.
`go test ./internal/harness/history -run - -bench .` measures recording, and checking of a write-heavy mix at two sizes.
`go test ./internal/harness/history -seeds 6000` checks more simulated histories than the default 24.
