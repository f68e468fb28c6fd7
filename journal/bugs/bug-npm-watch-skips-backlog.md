# An npm watch skips its backlog

## Found by

A model tester of the etcd API, on real processes.

## Symptom

A gateway died during a catch-up, and watches of npm `etcd3` silently skipped 500 events. Without any fault, a watch skipped a
delete of 6 MB, and a drained watch from a future revision got earlier events.

## Cause

The package sets its start revision to one past the header of every response, `created` included, which carried the current
revision. jetcd raises its revision to that header too. A response over 4 MiB breaks the package's stream, and the next `created`
then skipped it.

## Fix

`created` carries `start_revision - 1` for npm, and at most that for any library but clientv3. Responses to npm are split below 4
MiB, between revisions if possible. A part that ends inside a revision has header revision -2, so a connection that breaks there
ends the watch as compacted instead of repeating events. That refusal is sent as `created` and then `canceled`: after a single
response with both flags, the package never attaches its other watches.

## Alternatives and what remains

The header alone would have turned the skipped large revision into an endless reconnection.

## Cost

An npm `data` event may hold part of a revision of over 4 MiB.

## Test

`TestCreatedHeaderKeepsTheStartRevision` and `TestResponsesFitTheReceiveLimitOfNpm`.
