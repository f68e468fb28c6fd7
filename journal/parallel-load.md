# Loading an image in parallel

**Problem.** A node at the planned load served 17 to 20 s after its start, and `checkpoint.Load` took 11 to 12 s of that, on one thread. Until then its cluster has no slack for a second failure,
and the backlog to replay grows.

**Profile.** `BenchmarkLoad` has 500,000 keys of 480 bytes and as many uncompacted puts, and loads them into untouched memory. Replaying the history was 61% of the time, and half of that was the search of the index,
which misses the cache at each level. Reading the chunks was 23%, and the base 10%.

| Option | Serial work that remains | |
|---|---|---|
| Read and decode ahead | 71%, by the profile | Too little. |
| Also copy the records in parallel | about 55% | The search and the hash of each replaced version remain. |
| Group the history by a hash of the key | little | The index needs key order, so keys that the base lacks must be sorted anyway. Before a first compaction that is all of them. |
| **Sort the history by key, in buckets** | numbering the records, and appending to the log: about 5% | Built. |

Only the last was built. A chunk is read, checked, decoded and copied into its own slabs on any core. `Finish` splits the keys at a sample into buckets of about 4,096 records, which fit a core's cache.
Each bucket sorts its history, merges it with its part of the base, links each version to the one before, and builds its leaves. Only final versions are hashed.

| Two shared cores, three alternated runs; 1% of the machine's CPU time was stolen since its start | Before, s | After, s |
|---|---|---|
| v1 | 1.83, 2.23, 2.66 | 1.02, 0.94, 1.22 |
| v2 | 2.04, 2.48, 2.90 | 1.00, 1.13, 0.93 |

CPU time fell too, from 2.15 to 1.55 s. Half of what remains is the kernel's copy of each chunk and the first touch of each slab, so the bound is the memory system: 1.1 GB is written for 550 MB of records.

**Costs.** A seed now builds its index after the last page instead of during the copy, on all cores of a node that serves nobody. A bucket's last leaf is partly empty. One key with most of the history makes one long bucket.
