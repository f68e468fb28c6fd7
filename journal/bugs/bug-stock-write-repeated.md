# A stock client executes a write twice

## Found by

A model tester of the etcd API, on real processes. The cases of clientv3 came from a model's reading of its source.

## Symptom

An npm put that reached its deadline in a stall took effect twice. clientv3 repeated a write if the server missed its margin
before the deadline.

## Cause

npm `etcd3` repeats any call after `Unavailable`, which was the code of the early timeout and of every unknown outcome. clientv3
repeats any call after `Canceled`, which is how it reads the stream reset that grpc-go sends at the server's deadline.

## Fix

npm gets `FailedPrecondition` for a put, delete, transaction or compaction that may have taken effect. The connection's writer
drops grpc-go's reset, so the call ends at the client's own deadline, and clientv3's safety no longer depends on the margin.

## Alternatives and what remains

Omitting the margin for npm is not enough: with `defaultCallOptions` each attempt has a new deadline, and the package repeats
after `DeadlineExceeded` too.

Three cases remain, in which the client acts on a status that the server did not send: a proxy's shorter timeout, a broken npm
connection, and a renewed npm deadline that passes before the early answer arrives. We considered the request's bytes and its
absolute deadline as an identity. An application that cancels a put and issues it again under one parent context sends exactly the
same. If another client has overwritten the key in between, the recorded reply would acknowledge a put that never happens.
Deduplication would thus replace a repeated write with a lost one.

## Cost

npm applications see another error class, and decide themselves whether to repeat the write.

## Test

`TestNpmWriteWithUnknownOutcomeGetsACodeThatItDoesNotRetry` and `TestWriteIsNotRepeatedWhenTheServerMissesItsMargin`.
`TestKnownIssueShorterProxyTimeoutRepeatsAWrite` is an expected failure.
So is `TestKnownIssueLostConnectionRepeatsAnNpmWrite` in `compatibility`.
