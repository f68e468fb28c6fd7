# A slow watch was reported as having missed events

**Found by.** The model that ran the benchmarks of [separate-machines.md](../separate-machines.md).

**Symptom.** An overloaded run had 20,988 `missed_event` violations, although no watch had skipped an event.

**Cause.** After its 30 s wait the generator recorded every watch as drained, also one whose cursor was still behind.

**Fix.** Such a watch ends as `WatchBehind`. If it lacks an event, the run fails the limit `drain_timeout`. A watch whose cursor has passed
an event that it did not deliver still has a `missed_event`.

A write that is acknowledged after that wait counts as `drain_timeout` too, and neither a watch nor the final scan must have it. The known issues listed this
after it had been fixed, so it was tried again with 40 clients and 30 watches, and all source nodes paused from 2 s before the load's end. After a pause of
38 s the run failed with 434 `drain_timeout` violations and passed the invariants. With a longer one it failed because no final scan was possible, and said
so. Neither reported a missed event.

**Cost.** None: the same runs fail.

**Test.** `TestDrainTimeout` in `internal/history`.
