# Tests of known issues without an entry of their own

These open bugs were listed in the README without a test. Each now has an expected failure that needs no particular speed of the machine. No fix was tried with them.

| Issue | Cause | What the test does |
|---|---|---|
| E5 | An override must skip the revisions that it may lose, and etcd cannot. | Destroys the modelled source, and submits the override. |
| E10 | The former primary's history does not tell an unacknowledged write from one that bypassed the gateways. | Forces a rollback while a put waits for its replay. |
| E11 | The inspection reads only a member's command line. | Inspects a member that has flags. Bypassing clients have no test. |
| O6 | A client keeps the topology only in memory. | Restarts a modelled client after it has followed a migration. |
| O7 | A bake counts the site's expiries, whichever group's move caused them. | Ends a lease 5 s after the first group's bake. |
| O15 | A watch stream opens its session once, with the group of that moment. | Changes the rules under an open stream. |
| O17 | A client that reaches a node before its gateway does returns to the gateways at a paced rate. | Counts the direct clients among 60 modelled ones. |

The simulated bulk write of `TestKnownIssueSlowReplayDelaysEveryClient` is a delay of the primary's watches. It shows that other clients wait, and not how long a real delete takes.

Four more need real processes or timers:

| Issue | What the test does |
|---|---|
| A slow lease clock | Adds a round trip of 2 s to the link in sync mode. |
| A wrong MTU on every node | Drops each node's packets of over 1,400 bytes. |
| W12 | Starts 100 default npm clients that list five stopped hosts. |
| W13 | Pauses both gateways of retired nodes for 9 s, and 4 s later one. The wait was 4.7 to 5.4 s in about half of the attempts, so the test makes up to 12, and CI omits it. The router's simulation did not show it, and the cause was not traced. |

The other rows are timings at scale, and name a scenario with their trigger. Those were not run again, except `stock-etcd-faults.yaml`. E7 could not be shown in the etcd simulation, whose calls have a timeout of their own.
