# Large reads starved a gateway's watch

**Found by** a model tester, with `contracts/large-reads-starve-watches`. While six clients listed 20 MiB from etcd 3.4.23 with TLS, another's events were up to 14.7 s late.

**Cause.** The gateway's watch shared one connection with all clients' reads, and that release gave it almost none of the bandwidth.

**Fix.** Watches have [their own connection](../etcd-renewals.md#connections-and-streams) to each member. Loads of older history share it.

**Test.** `TestReadsRenewalsAndWatchesShareNoConnection` in `internal/cluster/etcd`.
