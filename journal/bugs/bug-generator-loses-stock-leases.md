# The load generator lost its own stock clients' leases

**Found** while tracing the leases that stock clients lost in [overloads with deadlines](../overload-with-deadlines.md).

**How it showed.** In a run on a busy machine, the nodes answered keepalives within 1 s and the bridges within 2.1 s, while clientv3 got the answers after up to 38 s. It gave up nearly all of the 703 lost leases by itself. The report had shown a generator's lateness of milliseconds in such runs.

**Cause.** The generators were out of CPU, with up to 15,000 runnable goroutines. 15,000 others waited for the mutex of the history, which each keepalive takes too. One collection then lasted about 30 s, and two thirds of a profile were in `runtime.adjustsudogs`: to shrink the stack of a goroutine that waits for a mutex, Go 1.26 visits every later waiter. The report hid all this, because its lateness omitted the requests of an overload.

That was one cause. The servers [lose some too](../overload-with-deadlines.md#left).

**Fix.** Local generators run with `GODEBUG=gcshrinkstackoff=1`. The report has the longest lateness in overloads, including the wait for that mutex. A generator that lacks cores still delays its own keepalives, as any application would.

**Test.** None: the defect needs a saturated process for tens of seconds.
