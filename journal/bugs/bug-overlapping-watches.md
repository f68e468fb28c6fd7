# One delete under many watches exhausted a node

**Found by** a model tester of limits and memory. Deleting 100,000 keys under 5,000 watches of different ranges took a node to 4.7 GiB, although every watch filtered deletes.

**Cause.** The dispatcher listed each range's matches before any budget applied, and kept up to 16,384 entries of each list for reuse.

**Fix.** A batch has room for about a million matches. The watches of a range that does not fit read their events from history, as after a full queue.
Restarting every watch of the node at that point would be shorter, but a busy prefix could then do so at each batch.

**Cost.** Those watches get the revision later, from the two catch-up workers. Matching still takes time for each pair of a range and a key.

**Test.** `watch` TestDispatchToOverlappingRangesHasBoundedMemory: 635 MiB were allocated before.
