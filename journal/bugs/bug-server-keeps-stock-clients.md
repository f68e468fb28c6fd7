# A server that cannot serve keeps its stock clients

## Found by

Two model testers, of the etcd API and of recorded histories, on real processes.

## Symptom

The watches of a gateway that was cut off were silently stale without limit, and its leases expired. On an isolated follower,
renewed leases of 30 s expired and locks got a second holder. A detached source held 100 of 140 calls until their deadline. An
idle gateway accepted a require-leader put 15 s after the quorum was lost. Calls to a lagging node, or one with a hung disk,
waited without limit.

## Cause

There were four notions of health. Watches followed the session's notice, keepalives only the Raft leader, and calls only a node's
recovery. A gateway began to time an outage when somebody asked. Under all of these, `Client.GetStatus` returned the last notice
of a silent session.

## Fix

`GetStatus` reports a silent session as not serving. Nodes and gateways measure one outage, in `drain.Table`: the time for which
the server has not been serving and has completed no request, its own probes included. Calls, watches, keepalives, handshakes and
the gateway's leader follow it. From 0.5 s on a new call is held unsent, so that its refusal certainly had no effect. A watch now
leaves an isolated gateway in 2.0 to 2.7 s.

## Alternatives and what remains

`Notice.Serving` alone was rejected: it is false on a source that is being seeded and forwards every call, and on every node in a
sync-mode overload. Closing all connections when an outage begins was rejected too, because a stall of the whole site would then
make every client dial at once.

## Cost

A context and a timer for each call. In an outage of every endpoint, a call can use up its retries and fail without effect before
its deadline, and each refusal of clientv3 costs a dial. A write that was sent before the outage showed still waits for its
deadline, or 30 s.

## Test

`TestClientLeavesAnIsolatedGateway`, `TestCallsLeaveAServerWithAnOutage`, `TestNpmKeepalivesAndCallsLeaveAServerWithAnOutage`,
`TestIdleServerThatOnlyForwardsHasNoLastingOutage` and `TestStatusIsNotServingWhileEveryNodeIsUnresponsive`.
