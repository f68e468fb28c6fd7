# An orchestrator leader that cannot reach the clusters

## Problem

Raft keeps a leader that reaches its peers. If that replica is cut off from the nodes, it decides nothing, rightly, and the two
replicas that see everything never get to. In sync mode we cut the leader's path to the nodes and stopped the target. No rollback had happened
when the test gave up after 60 s.

## Options

| Option | Result |
|---|---|
| Resign when blind, with a backoff | It cannot tell its own cut from a cluster's outage. Each outage would rotate the leadership for as long as it lasts, and restart every recovery timer, bake and verification. Rejected on paper. |
| Followers send their observations to the leader | The leader could decide, but not send the command. Rejected. |
| Ask the peers over HTTP | A replica knows only its peers' Raft addresses, and the API admits no orchestrator certificate. Rejected. |
| Each replica logs its reach whenever it changes | When a cluster stops, the leader sees it first, and the followers' entries still say "reachable". It would hand over in the middle of each recovery. Rejected on paper. |
| The leader logs a query while it lacks a cluster, and a replica that reaches more logs an offer | Chosen. It writes nothing while all is well, and one small entry a second during an outage. |

Every replica already polled every node for the dashboard, so this adds no poll. The measure is a count of clusters with a quorum of
statuses, over the sites that are not idle. A transfer raises it, which excludes loops. Requiring a superset would too, but would keep a
leader that reaches one cluster of six against a replica that reaches the other five.

## Wrong guesses

The property "an outage that all replicas share causes no transfer" failed three times. The replicas poll every 200 ms at different phases.

1. A follower's status from before the query was allowed to be 500 ms old. After a stall of 300 to 500 ms only the leader's had expired, and a follower's next poll came
   before the leader's. The limit is now 280 ms, below the shortest outage that the leader can notice.
2. The follower took the minimum of its counts before and after the query. Those can be different clusters. It now intersects the sets.
3. The leader kept an offer that was not better when it arrived, and accepted it when its own count fell again. An offer is now judged once.

## Measurements

Longest write of two clients in sync mode, with five-node clusters on one machine that other tests kept at a load average of about 100. Stolen time was not recorded.

| After the leader's cut | Runs | Longest write |
|---|---|---|
| the target is stopped at once | 7 | 1.00 to 1.14 s |
| the target is paused at once | 4 | 1.00 to 1.04 s |
| the target is paused 0.5 s later | 4 | 0.81 to 0.84 s |
| the target is paused 2 s later | 4 | 0.80 to 0.85 s |

The last two equal the 0.8 s that recovery takes anyway. The first two fit a transfer after about 0.5 s plus the 500 ms for which a new
leader treats each cluster as freshly elected; we did not time the two parts.

## Two other assumptions

The 400 ms timeout for an exited cluster was selected by the text "connection refused", because `kv.Error` drops its cause. Giving it a
cause would have made a dial's timeout match `context.DeadlineExceeded` in every caller. `cluster.Client` now records the typed result of each dial.

`retire` gave a stopped node's clients 5 s to reappear, for a client timeout of 3.1 s. An overloaded client waits up to 10.9 s. Both now follow from
`kv.MaxSilenceTimeout`, so `retire` waits 12.9 s.
