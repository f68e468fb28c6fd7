# A slow watch was reported as having missed events

**Found by.** The model that ran the benchmarks of [separate-machines.md](../separate-machines.md).

**Symptom.** An overloaded run had 20,988 `missed_event` violations, although no watch had skipped an event.

**Cause.** After its 30 s wait the generator recorded every watch as drained, also one whose cursor was still behind.

**Fix.** Such a watch ends as `WatchBehind`. If it lacks an event, the run fails the limit `drain_timeout`. A watch whose cursor has passed
an event that it did not deliver still has a `missed_event`.

**Cost.** None: the same runs fail.

**Test.** `TestDrainTimeout` in `internal/history`.
