# The drain held the streams of clients that list the gateways, and `retire` timed out

**Found by** a model tester of the operator's tools. On three cores, `retired-source-restored-etcd-clients.yaml` exceeded its 20 s for `retire` in 5 of 6 runs. With `f45320d` the step takes 4.7 s.

**Causes.**

1. Since [a returning stream counts for four](bug-retire-misses-source-only-client.md), a node reported a connection as persistent after 4 ended streams, not 13, and held the next for 10 s.
   A client that lists five nodes and two gateways reaches 4 by chance, because its other calls advance the round robin.
2. `retire` now waits about 8 s for streams. That is long enough for one of two clients with [exchanged ages](bug-retire-refused-under-churn.md) to exit, which leaves the other without a pair.

**Fix,** of the first. Only 12 ended streams prolong the next. The weighted count is reported separately, for the life of the connection, and blocks `retire` only while the host has a stream
on some node, as a source-only client always does. That holds for new clients and hosts of any size. `retire` waits up to 10 s for it.

| Build, on three cores of a shared machine | Runs that passed | Failures |
|---|---|---|
| `f45320d` | 4 of 4 | |
| Before the fix | 0 of 3 | Both causes |
| A weight of 1. Dropped: it detects a source-only client 25 s later. | 3 of 4 | Exchanged age |
| The fix, with a report that expires after 12 s. Dropped: two nodes can hold a stream for longer. | 9 of 16 | 5 exchanged ages, 2 streams after 10 s |
| The same, with at most two redials due on a node | 6 of 8 | Exchanged age |
| The fix | 7 of 8 | A stream after 10 s |
| The fix, and [counting new clients](bug-retire-misses-new-client.md), which is off under this churn | 4 of 9 | Exchanged age in each |

**Pacing was dropped.** It cut the median time from a GOAWAY to its redial from 211 to 12 ms, so ages were exchanged less often. It does not remove that cause,
and delays the drain, and so the detection of a source-only client, by up to 4 s.

**Cost.** A source-only client's streams reopen 12 times on each node, as with `f45320d`. Its refusal can take 12 s, not 2 s.

**Left open,** until [a later fix](bug-retire-needless-redials.md). The second cause, or a stream that needs over 10 s, still fails the scenario in about a third of the runs on three cores. And the counts start again when the drain replaces a connection. Beside ten other clients of its host, a source-only
lease holder was cut off by a `retire` that was repeated without a pause: 36 to 50 s after `run` before the fix (3 of 3), and 56 to 74 s after it (4 of 4).
Carrying the report to the next connection was not tried; it would make one that arose by chance permanent.

**Test.** `TestFewSlowReturnsAreReportedAndProlongNoStream`, and the cases of a returning stream in `TestRetireWaitsForStreamsToLeaveOnce`.
