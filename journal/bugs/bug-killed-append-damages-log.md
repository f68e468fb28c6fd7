# SIGKILL during an append counted as damage to the log

A model tester of consensus killed four nodes under puts of 1 MB while the fifth was down. They restarted with intact disks, and waited for the fifth.

## Cause

The [end marker](bug-damaged-log-counts-as-intact.md) was overwritten by the first bytes of the next record. SIGKILL can end a write between two pages, which left neither a record nor a marker.

## Fix

A record that spans pages is written with its frame header last. That header replaces the old marker only once the payload and the new marker are in place.
A power loss can still tear a log, and so can SIGKILL inside a header that itself spans two pages.

## Cost

One more `pwrite` for such a record, and no further sync.

## Test

`TestInterruptedAppendIsNotADamagedEnd`
