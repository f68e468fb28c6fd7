# The retire extended dead holders' locks by up to a second for each 750 leases

**Found by** a model tester, with `contracts/retire-extends-dead-leases`.

**Cause.** The cleanup forces an election. etcd's `lessor.Promote` then spreads the deadlines, so that at most 750 fall into one second.

**Fix.** After each such election the director renews every anchored lease once, which replaces its deadline. Beside 22,000 leases of 15 s, the last dead lock ended after 17 s.

**Test.** `TestRetireDoesNotSpreadTheDeadlines` in `test/etcdmirror` (`external`).
