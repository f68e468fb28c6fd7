# A throttled leader never handed over

A model tester of consensus let the leader run for 20 ms in every 820 ms. It still led after 15 s.

## Cause

The leader measured its delay in its own samples and ticks, of which it had almost none.

## Fix

The loop also sums its pauses by the clock, less the time between them, and hands over at 2 s. One pause counts for at most a third of that.

## Cost

None measured.

## Test

`TestLeaderThatIsMostlyPausedResigns`
