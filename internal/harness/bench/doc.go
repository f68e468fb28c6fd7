// Package bench runs a scenario: it starts a topology and the load, executes the
// steps and events, and has package history judge the result.
//
// docs/bench.md describes the scenarios.
//
// # The report
//
// Report has the fields of history.Result, and these:
//
//   - promote_write_gap_ms and rollback_write_gap_ms are the longest times in those steps without an acknowledged
//     write.
//   - stolen_cpu_share is the steal time of all of the host's cores over all their time. hosts repeats it for each host
//     with generators, with all its TCP segments a second.
//   - packets_per_s counts, by role, the TCP segments on connections to the servers, acknowledgements included. A
//     segment counts at both ends, and holds up to 64 KiB on loopback. The counters are sampled at most once a second
//     and interpolated, and miss refused dials and a connection's last interval.
//   - mirror_lags is measured in each bridge, from the reply to its read of a batch until the standby has committed it.
//     It omits the primary's commit, the wait for that read, the acknowledgement, seeds and fault windows. A percentile
//     is rounded up to its bucket, by at most 12% and to at least 1 ms.
//   - catch_ups lists each lag of 1 s or more that fell below 100 ms. Bridges throttle a backlog, so its rate is what
//     an operator gets, not the mirror's limit.
//   - nodes has each node's resident memory, data, retained changes and sessions for each second.
//   - overloads has the requests completed a second in each third of an overload, which shows whether throughput
//     decays.
//   - gateway_bypass counts the dials past the gateways. One fails the run, unless no gateway may have been able to
//     serve.
//   - roles has the CPU time and peak memory of each kind of process.
//
// With an existing topology there are no mirror_lags, nodes or packets_per_s.
//
// # Processes
//
// Each server gets a sixth to a quarter of the cores as GOMAXPROCS, at least two, unless that variable is set. A group
// with an overload gets generators of its own, so that its backlog delays no other group. If a write is limited to
// under 1 s, the run first syncs the file system, so that earlier writeback stalls no log. Node data is always removed.
//
// Members of unmodified etcd run with a quota of 8 GiB, and with --max-txn-ops 1024 unless the target is v2. A scenario
// that partitions or delays one puts a proxy in front of every member, which adds latency.
package bench
