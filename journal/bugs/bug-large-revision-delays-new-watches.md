# The watchers of a large revision delayed every new watch

**Found by** a model tester.

**Symptom.** After a delete of 100,000 keys under 1,000 watchers, another group's new watch waited 31 s.

**Cause.** Each new watch needs one scan of the history, and all scans had one FIFO queue.

**Fix.** A sample of every 509th event shows whether a scan would meet a large revision. Those scans have their own
queue, and each of the two workers prefers one queue. Within a queue the groups take turns. The new watch then waited
0.26 s. The dispatcher also no longer measures such a revision for each of many watches.

Turns by group alone would leave out stock clients, which share a group by default. One round robin over both queues
would put a large scan between each two samples, so a watch of that group would still wait for all of them.

**Cost.** A stream that has no room still scans a large revision twice.

**Test.** `watch` TestWatchersOfALargeRevisionDelayNoOtherWatch and TestLargeRevisionsAndBacklogsOfOneStreamAlternate.
