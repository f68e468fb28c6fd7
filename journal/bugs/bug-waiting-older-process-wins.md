# An older process that waited to join stopped its replacement

A model tester of consensus restarted a node on a machine that was cut off, started a replacement, and healed the network. The replacement exited.

## Cause

A polling process took any higher start time for that of a predecessor whose clock was ahead, and raised its own.

## Fix

It does so only if that time is still in the future. Otherwise it exits.

## Cost

If the clock is set back to just before the predecessor's start, and the poll lasts past that time, the process exits once.

## Test

`TestWaitingProcessYieldsToALaterOne`
