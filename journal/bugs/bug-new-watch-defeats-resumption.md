# A new watch exposes a resumption to compaction

## Found by

A model tester of the etcd API, on real processes.

## Symptom

A compaction during the drain ended thousands of idle watches of a client that kept opening others.

## Cause

Only a stream's first create could begin a resumption, and clientv3 sends its waiting new watches first. Reading showed a second
cause on gateways: a new watch that caught up discarded the stream's progress, so the others got no resume point.

## Fix

A resumption may begin within 10 s of the first create. Progress holds for each watch that had caught up by then.

## Alternatives and what remains

The first attempt protected such a resumption from its second watch, and `TestWatchOptions` then missed its compacted error. It is
now protected from the 32nd.

## Cost

None.

## Test

`TestResumptionBeginsAfterWaitingNewWatches` and `TestNewWatchDoesNotWithholdTheResumePointOfAnother`.
