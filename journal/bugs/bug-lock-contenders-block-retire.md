# Stock users of locks that list the gateways block `retire`

**Found by** a model tester of `retire`. Three clients listed five nodes and two gateways, and held one `concurrency.Mutex` in turn for 0.5 s.
Every `retire` was refused, in 3 of 3 runs. With a hold of 3 s it took 7 s. This is a regression: `f45320d` retired at the first attempt.

A second model tester found the same with six npm processes that each repeated an uncontended lock of 0.5 s: all 9 attempts in 2 runs were refused.
That began with [the protection of npm lease holders](bug-repeated-retire-cuts-off-npm-lease-holder.md), which stays because a lost lease is worse. The workaround was run only with clientv3.

**Cause.** Each wait for the lock opens a watch stream, each npm lease a keepalive stream, and a node counts any new stream after an ended one as a return.
The host is also almost never without a stream on the source for 2.5 s.

**Left open.** A refusal loses no data, and a missed source-only client loses its leases. These fixes were rejected without a trial:

- Counting only resumed watches. A lock's watch starts from a revision too.
- Ignoring returns if all servers get equally many calls. That also holds for a source-only and a gateway-only instance of one program on a host.

**Workaround.** Restart the clients with only the gateways, or check their endpoints and pass `--abandon-etcd-hosts`.

**Test.** `TestKnownIssueLockContenderBlocksRetire` and `TestKnownIssueUnrelatedNpmStreamsCountAsReturns` are expected failures.
