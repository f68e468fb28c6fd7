# Two limits that follow from stock clients' timers

The first is fixed, and the second is open.

## A clientv3 lease of 2 s is lost in a promote

A model's benchmarks first showed it ([stock-overload.md](../stock-overload.md)). With 600 such leases and 110 ms on the link, four runs
lost 3, 0, 5 and 5; the previous release lost 0, 0, 0 and 16. In the run that we read, the client gave up about 0.4 s after it had sent a
renewal that was later acknowledged, and the promote paused writes for 0.8 s.

clientv3 renews up to 0.5 s late, takes 0.5 s to reopen a stream, and gives up one TTL after the last answer. With the 2 s for which a
step may stall, it needs a TTL of 4.5 s. An answer that overstates the TTL would let a holder outlive its lease. clientv3 is therefore
granted at least 5 s. With 50 sessions that ask for 2 s, a promote and a pause of 1.5 s, three runs lost 1, 0 and 1 before, and none after.
npm `etcd3` keeps 2 s: it renews on time and gives up only after two TTLs.

**Cost.** A dead clientv3 lease of 2 to 4 s lasts 5 s. `bench` asks for 5 s through stock clients. The audit's stock clients get their leases of 2 s from
a library client, because its stalls, of up to 4 s, must still expire a stock lock; that first left it without stock grants during faults, as a model reviewer noted.
Each stock client now also sends about four grants a second, and the audit holds those leases to the TTL in the reply.

**Test.** `TestShortestClientv3LeaseOutlastsAStallOfTwoSeconds`.

## Retired hosts delay an npm watch

A model tester of the clients restarted the gateways after `retire`, and 1 or 2 of 16 clients got their next event 14 to 55 s late.
The package reopens a stream on a random host, and its delay grows to 30 s with each one that is gone. No running server takes part in
those attempts. The manual now gives a constant `watchBackoff`.

`TestKnownIssueStoppedHostsFailADefaultNpmClient` is an expected failure. With five of seven hosts stopped, 84 of 100 new clients failed a read, and 94 had no watch after 2 s.
