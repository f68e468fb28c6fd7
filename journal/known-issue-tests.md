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

Rows that need a load, a slow network or a real client's timers still have no test.
