# Groups for stock clients

## Problem

All stock clients of a site were one group. They moved together, so none could be a canary, one greedy application delayed the others, and one's late renewals deferred everybody's expiry.
`status` counted the gateways' own 16 connections as that group's clients.

## Options

| Option | Verdict |
|---|---|
| One pool, with the group named in each request | Enough for admission and leases. But a library client follows one route, so no group could move alone. |
| A library client for each stock connection | It would carry the identity too. It also puts every stock client back on the voters. |
| A pool for each group (kept) | The move, the fence and the drain need no change. It costs 8 sessions on each cluster for each group and gateway. |

A pool is connected before its rule takes effect. Connecting at the first request was rejected, because `Open` may not block, and a group without sessions would look as if it had moved.

The rules travel in the topology, since a node has no plan. Clients are usually connected to a node long before the first plan exists, so the node classifies its open watch streams again when the rules change.

## Left

The cluster does not see a stock client's identity: only a session has one, and a pool's sessions are shared. A gateway and a node know it for each call, which is where permissions would have to be checked.
A node forwards requests before a retire for all groups or none, by the route of `etcd-gateway`.
