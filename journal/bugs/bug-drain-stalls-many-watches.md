# The drain stalls a client with thousands of watches (open)

**Found in** the measurements of [the drain](../etcd-drain.md#many-watches).

**Symptom.** On loopback of a busy machine, events were up to 3.0 s late for a clientv3 client with 5,000 watches, and 5.0 s with 20,000. No watch ended.

**Cause.** The drain ends the stream, and clientv3 resumes one watch per round trip.

**Tried.** Resumed watches share a read of the revision, which leaves 0.25 to 0.6 ms for each. A stream is redirected at its 32nd resumed watch, and otherwise not ended during its resumption.
The rest is the client's round trip, so a stream of over 20,000 watches is left alone and listed.

**Test.** None shows the delay, which depends on the machine. `TestDrainLetsManyWatchesResume` in `etcdapi` checks that every watch resumes.
