# Two limits that follow from stock clients' timers

Both are open.

## A clientv3 lease of 2 s is lost in a promote

A model's benchmarks first showed it ([stock-overload.md](stock-overload.md)). With 600 such leases and 110 ms on the link, four runs
lost 3, 0, 5 and 5; the previous release lost 0, 0, 0 and 16. In the run that we read, the client gave up about 0.4 s after it had sent a
renewal that was later acknowledged, and the promote paused writes for 0.8 s.

clientv3 renews up to 0.5 s late, takes 0.5 s to reopen a stream, and gives up one TTL after the last answer. With the 2 s for which a
step may stall, it needs a TTL of 4.5 s. An answer that overstates the TTL would let a holder outlive its lease. The remaining fix is to
grant clientv3 at least 5 s. It is not applied: every dead lease of 2 to 4 s would last 5 s, and the audit's client stalls, of up to
4 s, would no longer expire a stock lock.

`TestKnownIssueShortestLeaseIsLostInAStallOfTwoSeconds` is an expected failure.

## Retired hosts delay an npm watch

A model tester of the clients restarted the gateways after `retire`, and 1 or 2 of 16 clients got their next event 14 to 55 s late.
The package reopens a stream on a random host, and its delay grows to 30 s with each one that is gone. No running server takes part in
those attempts. The manual now gives a constant `watchBackoff`.
