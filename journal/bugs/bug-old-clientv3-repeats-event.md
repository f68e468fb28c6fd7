# The drain repeats an event for an old clientv3

## Found by

A model tester of the etcd API, on real processes.

## Symptom

With no fault, `move all` gave clientv3 3.5.7 one event up to 7 times.

## Cause

It resumes at the revision of a progress response, where later versions resume after it. The drain sent one at the revision of the
last event, on each stream that it ended.

## Fix

A resume point is sent only if it is past the one that the client has from its last event or its own request.

## Alternatives and what remains

The metadata gives only `3.5`, so the versions cannot be told apart. A progress response that the application asked for may still
equal its last event, as with etcd: withholding it would block a client that waits for it.

## Cost

None.

## Test

`TestResumePointIsNeverTheRevisionOfAnEvent`.
