# A new client adopted the wrong of two keyspaces

**Found by** a model reviewer of the admitted limitations.

**Symptom.** A retired source was wiped and initialized again, and one follower of the target was paused. Of 40 new clients that
listed both clusters, 6 to 9 wrote to the foreign keyspace instead of failing with `ErrKeyspaceMismatch`.

**Cause.** `New` dialed one node of each cluster. If that node refused, was silent, or was replaying its log and so showed no
keyspace, the whole cluster counted as absent.

**Fix.** `compareClusters` then dials two more nodes of that cluster, since three of five include a member of every quorum, and
waits for them for 200 ms more than the first handshake took. Dialing three at once was rejected: one cluster always answers first,
so every healthy start would have paid for two more handshakes. A cluster that is wholly unreachable still cannot be compared,
because one configuration must work before the target exists.

**Cost.** With an absent cluster, `New` makes two more dials. If its hosts drop packets, `New` takes about 200 ms longer.
Three tests that stated the former dial count and start time now state these.

**Test.** `TestStartComparesAClusterWithAFailedMinority` in `client/internal/route`.
