# A clientv3 watch delivers the change that preceded it

## Found by

A model that reviewed the code. It also showed on real processes.

## Symptom

A watch from the current revision, whose connection breaks before its first response, delivers the last change before its
creation. etcd does the same.

## Cause

clientv3 takes the `created` header's revision as its next start revision, without adding 1.

## Fix

Partly fixed. A watch with `progress_notify` gets a progress response directly after `created`, and a stream that the server ends
gets one anyway. Other watches remain affected if their connection breaks.

## Alternatives and what remains

The resumed request equals that of `WithRev`, so only the first stream can help. `serveSubstream` moves its start revision in
three ways, and an application sees each without any fault. A progress response for every watch makes a program that reads
`Events[0]` panic; we tried it, and the test above did. A header of one more revision is shown by `WithCreatedNotify`, and a
program that resumes after it would skip a change. An event inside `created` is shown the same way, and never happened. Each is
worse than one true but early event after a fault.

## Cost

One more response for such a watch.

## Test

`TestNotifiedWatchResumesAfterTheChangeThatPrecededIt`. `TestKnownIssueWatchResumesAtTheChangeThatPrecededIt` is an expected
failure.
