# New clients chose a near restored source over a distant target

**Found by** a model tester of the client library.

**Symptom.** A retired source started from a backup that predated its migration. With a round trip of 160 or 350 ms to the healthy
target, 10 of 10 new clients read the source's stale value.

**Cause.** `New` gave the second cluster 200 ms more than the first one's handshake, which says nothing of the second one's distance.

**Fix.** Its hosts have 500 ms more to accept a connection, and then 2 s, for four such round trips. Waiting longer only for accepted
connections would pass behind a delaying proxy, but a distant host is also late to accept. A cluster that is slower still counts as
absent until it answers: one configuration must work before the target exists, so this wait needs a bound.

**Cost.** `New` takes 500 ms instead of 200 ms if a cluster's hosts drop packets, and 2.1 s instead of 300 ms if its nodes accept and
do not answer. Two tests that stated the former times now state these.

**Why the rest stays.** Take two sites whose source addresses serve a newly initialized keyspace, and whose target addresses do not answer. In one the target does not exist yet.
In the other it holds the real keyspace behind a partition. A new client has the same configuration and receives the same messages in both, and it must start in the first.
A longer wait only moves the limit of 500 ms, and delays every start before a migration. Only a keyspace id in the configuration would separate the two,
and programs for `f45320d` have none. An unbounded wait [was built and reverted](../assumption-attempts.md).

**Test.** `TestStartComparesADistantCluster` in `client/internal/route`.
`TestKnownIssueStartIgnoresAClusterOver500MillisecondsAway` is expected to fail.

A client with [a pinned keyspace](../keyspace-pin.md) refuses a source that holds another.

The 2.1 s [have since become 1.6 s](bug-paused-target-delays-new-client.md).
