# A shed read ends every watch of a stream

## Found by

A model tester suspected it from the code, and the test below confirmed it.

## Symptom

One new watch in an overload ended all of its client's watches with `too many requests`.

## Cause

A create reads the revision through the admission queue. Its error ended the stream with a code after which clientv3 does not
reopen it.

## Fix

The read is repeated every 250 ms while it is shed.

## Cost

The create waits for as long as the overload sheds it.

## Test

`TestShedRevisionReadEndsNoWatch`.
