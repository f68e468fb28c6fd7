# Garbage killed a node whose data fitted its memory

**Found by** a model developer, in the first [long run](../unfreed-space.md#long-runs) under a cgroup of 1.5 GiB: a node was killed after 80 s with 340 MiB of keys and history.

**Cause.** A collection starts at 0.4 to 0.7 GiB of garbage or more, whatever the limit of the process.

**Fix.** A node sets the Go runtime's memory limit to 7/8 of its own. The same load then peaks at 1,345 MiB.

**Cost.** Near that limit, collections are more frequent, and requests assist them.

**Test.** `TestGarbageStaysWithinTheMemoryOfTheProcess`.
