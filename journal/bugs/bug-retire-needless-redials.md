# Needless redials and chance returns blocked `retire` under churn

**Found by** a model tester of the operator's tools. After [the first fix](bug-retire-scenario-times-out.md), `retired-source-restored-etcd-clients` passed 4 of 9 runs.

**Causes and fixes.**

1. A node cannot tell a redial from the start of another client of that host, so ages were exchanged. A GOAWAY is useful only if the redial can reach another server.
   clientv3 3.7.4 sends the dialed endpoint as `:authority`, so a connection whose authority is the listener's address now stays open. A new one without a call waits for the next period.
   The socket's local address would cover a wildcard listener too, but behind a load balancer with direct server return it is the balancer's.
2. With 10 starts a second, some new client's stream had usually come back to one node four times by chance. Under churn, a client that is younger than the `retire` now counts
   once that holds on half of its nodes. Round robin takes a source-only client there two attempts later, about 1.2 s with five nodes.
3. Each attempt reaches a gateway by chance, so the last of 80 hosts can need over 10 s. The wait now ends 10 s after the last host whose streams left, and after 20 s at most.
4. A longer wait would more often meet the restart of a connection's counts, which hid a source-only client. The report now outlasts that restart by 20 s, and passes to a replacement.
   Never restarting the counts was rejected: every client that keeps opening streams would reach the limit.

| Build, on three or four cores of a shared machine | Runs that passed | `retire` took |
|---|---|---|
| Fix 1 | 8 of 10. Both failures had cause 2, and cause 3 delayed one run. | 7.4 s to over 20 s |
| All four | 24 of 24 | 6.2 to 17.4 s |

A source-only lease holder beside ten other clients blocked a repeated `retire` for 90 s in 4 of 4 runs, two by address and two by name. Before, it was cut off after 55 s.

**Cost.** A refusal for a stream can take 22 s, not 12 s. A report that arose by chance lasts 20 s longer.

**Left open.** Ages can still be exchanged for clients that dial by name or make no call, and with a wildcard listener. By the arithmetic of cause 3, about 1 run in 100 still exceeds the scenario's 20 s.

`shape-lease-churn.yaml` with `--client etcd` retired the source in 3 of 3 runs at scale 0.1, and 1 of 3 at 0.2 on seven cores. The wait for idle sessions then exceeded its `timeout_s` of 10 each time.
In the one refusal that was examined, all ages were paired, but a host had 19 recent calls on one node and 2 to 4 on every other server. A client had probably granted its 12 leases
before its other connections were ready. That rule also finds a busy source-only client, so it stays.

**Test.** `TestDrainClosesNoConnectionToTheListenAddress`, `TestNewConnectionWithoutACallIsClosedLater`, `TestChanceReturnOfANewClientDoesNotBlockRetireUnderChurn`,
`TestRetireWaitsWhileStreamsKeepLeaving` and `TestReturningStreamIsReportedWhileItsCountStartsAgain`. `TestKnownIssueInitialCallBurstBlocksRetire` is an expected failure.
