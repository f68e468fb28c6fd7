# Idle keepalive streams used up etcd's stream limit

**Found by** a model tester, with `contracts/idle-renewal-streams-block-calls`. With 3,000 leases and `--max-concurrent-streams 250`, puts failed and clientv3 gave up leases, without any fault.

**Cause.** A gateway kept up to 512 idle streams on its one connection to the member. Every other call waited for one of them to end.

**Fix.** Keepalives have [their own connection](../etcd-renewals.md#connections-and-streams), and no stream stays idle while another waits to open. At the limit, some streams are therefore opened again.

**Tests.** `TestIdleRenewalStreamsBlockNoCallAtTheStreamLimit` and `TestReadsRenewalsAndWatchesShareNoConnection` in `internal/cluster/etcd`.
