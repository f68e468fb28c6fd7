# Overlapping the cache misses of an entry's writes

**Problem.** The apply goroutine is a voter's first serial limit: 61% busy at 40,000 writes/s. `BenchmarkApplyPuts` decodes and applies entries of 100 puts to a million keys, from 200 writers with 10 writes in flight each.

| Share of a put | |
|---|---|
| The search of the index, and hashing the replaced value: cache misses that depend on each other | 37% |
| The recorded reply: two B-trees, for a writer with several writes in flight | 23% |
| Allocation (11 objects, 2.1 kB) | 13% |
| Decoding | 8% |

**Built.** Before each 32 writes, `Prefetch` descends the index for all their keys one level at a time, so that their misses overlap. Go has no prefetch instruction, so it uses independent loads.
A standby does the same for a mirrored batch.

| Two shared cores, alternated | Before, µs | After, µs |
|---|---|---|
| A put | 6.07, 7.09, 7.93 | 5.62, 5.74, 6.39 |

That is 8 to 19%. We had expected 30%: the descent runs twice, and its comparisons are a third of its cost. An entry with one write skips it.

**Not built.** A slice of replies for each writer would replace one of the B-trees. But checkpoints share the table without a lock, so a write that arrives out of order would copy the slice, and a writer may have a million replies.
Decoding on another goroutine would save 8% of the serial time and cost a wakeup for each entry.
