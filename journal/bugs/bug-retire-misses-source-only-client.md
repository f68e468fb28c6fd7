# Retire misses a source-only etcd client

## Found by

A model tester of the etcd API, on real processes. The second case was its suspicion, which the test confirmed.

## Symptom

`retire` passed a source-only lease holder beside a gateway-only client of its host, and the lease was lost. A script that had
just called the source was forgotten when another client of its host dialed.

## Cause

The two clients paired by their dial times, and a keepalive stream needed 13 returns to each of five nodes, about 40 s, to count
as persistent. Any dial within 10 s replaced a closed connection.

## Fix

On a host with up to 8 clientv3 clients, any stream on the source blocks `retire`, unless equal calls show that the gateways are
used. A returning keepalive stream counts for four. A connection that its client closed is replaced only by a dial within 250 ms.

## Alternatives and what remains

Carrying the count across GOAWAYs leaves the first 40 s open. The strict rule for every host would refuse for good where clients
keep starting, so larger hosts and npm still rely on the count.

The first attempt recognized a client's close only by EOF. Its test failed now and then, because a close with unread input is a reset.

## Cost

A `retire` within about 5 s of the move may be refused once. A quiet client that opens a new stream every few seconds may be named
although it lists the gateways.

## Test

`TestDependentEtcdClients` and `TestAnotherClientDoesNotReplaceARecentCaller`.
`TestKnownIssueRetireCutsOffAnUndetectedJob` is an expected failure.
