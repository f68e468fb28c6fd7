# A burst of writes deposed a healthy leader

A model tester of consensus made 20 concurrent puts of 500 kB over equal links of 200 Mbit/s. The leader stepped down, and no write took effect for 3 s.

## Cause

The rule against a [degraded leader](bug-degraded-leader-stays.md) awaited the whole backlog, but allowed time only for the size of its first entry.

## Fix

Every entry that is committed during the wait adds its time too, so a leader stays if it commits 1 MiB a second.
Restarting the timer at each commit was rejected: a leader on a link of 2 Mbit/s keeps committing small entries while its backlog grows.

## Cost

A leader whose degraded link still commits 1 MiB a second stays. An overload on equal links that commit less still causes an election, at most once in 10 s.

## Test

`TestDrainingBacklogIsNotACommitStall`
