# A reset connection to etcd stalled renewals

**Found by** a model tester, with `contracts/reset-stalls-renewals` and `contracts/reset-breaks-standby`. After one reset, a renewal through a gateway took 20.5 s, and a bridge let a lease of 10 s expire on the standby, which cost a seed.

**Cause.** gRPC reports a lost connection only to `Recv`, which nobody called on an idle stream. Each attempt took one of up to 512 dead streams.

**Fix.** Each stream has a [permanent receiver](../etcd-renewals.md#connections-and-streams). That costs a goroutine for each.

**Test.** `TestResetOfIdleStreamsFailsAtMostOneRenewal` in `internal/cluster/etcd`.
