# A second pass over the apply goroutine, the codec and a seed's garbage

## Problem

After [the first pass](apply-goroutine.md), a write still took 12 to 18 µs in the apply goroutine of each of ten nodes, and page faults took 4.7% of the machine during the main job's seed.

The profiles below are from a 32-core Intel Xeon VM with 1.25 MiB of L2 a core, which other work shared. The same microbenchmark varied by a factor of two there, so only large differences count.

## Where the time went

`heavy.yaml --scale 0.6` on six saturated cores, through the promote, before these changes. The apply goroutines took 12% of the samples, and the codec 13.5%, in all processes.

| Share of the apply goroutine | |
|---|---|
| Decoding | 18% |
| The index: prefetch and search | 17% |
| Renewals, and the index of deadlines | 14% |
| Recorded replies | 11% |
| Allocation, within the other rows | 12% |

In the main job's seed, a third of the page faults were in the buffers of the seed's messages.

## The limit

Counted for a put of 256 bytes among 2 million keys, whose lowest three levels of the index are not in the cache:

| | Before | After | Limit |
|---|---|---|---|
| Cache lines of an inner node that a search loads; in dependent steps | about 20; 3 | 10; 2 | 2; 1 |
| Lines of the replaced record | 6 | 2 | 1 |
| Dependent misses that no prefetch overlaps: writer, log entry | 3 to 5 | those of the skip link | 0 |
| Allocations; bytes (measured) | 10; 1,425 | 4; 533 | the record and its log entry: 370 |

About 10 lines at 100 ns, overlapped fourfold, and 3,000 instructions give a limit near 1.2 µs.

## Changes

`BenchmarkApplyPuts`, 500,000 puts, three alternated runs. The first row has the faster codec already.

| Build | ns a put |
|---|---|
| Before | 5,286, 5,563, 5,229 |
| "Spare the apply goroutine cache misses in the index and the tables" | 4,011, 5,624, 3,335 |
| And "Apply a put with four allocations instead of ten" | 2,972, 3,072, 2,150 |

The parts of each commit were not timed separately.

- **Abbreviated separators.** An inner node holds the common prefix of its separators and the next eight bytes of each. The search over those has no branch, and reads a separator only after a tie.
- **A record holds its hash,** so a put does not read the value that it replaces. That costs 8 bytes a version, about 1.4% at the planned sizes. A version still counts as 48 bytes plus its key and value, because replicas must agree on that.
- **The prefetch** covers writers, leases, log entries and the puts of a transaction. The tables keep Go's map, which grows in small steps; a table of our own would rehash all leases in one write.
- **Entries are decoded into an arena,** which the next entry reuses. It holds only the types to which the machine keeps no pointer. Its reset zeroes them, so `TestMachineKeepsNothingThatTheEntryDecoderReuses` sees a pointer that is kept.
- **A retained change is encoded as it is made.** [That was rejected earlier](retained-changes.md), because sync mode pays a decoding and a history scan. But one node pays those, outside its apply goroutine, while all five paid for the objects.

### A tick of over 100 ms

At scale 3, nodes logged an entry of 100 to 200 ms every 10 s, in either role. The leases of `heavy.yaml` are renewed within 250 ms of each other, so 120,000 entries of the [index of deadlines](lease-and-writer-tables.md) came due within a few ticks.
An entry may be at any time before its deadline. It is now up to a quarter of the remaining time early, by a hash of the ID, which leaves the order of expiry unchanged and costs about 14% more moves.
In `TestLeasesThatAreRenewedTogetherMoveInDifferentTicks`, the most that one tick moves fell from all 2,000 to under 200. The run at scale 3 was not repeated for this change alone.

**Wrong guess:** the first prefetch of leases loaded a whole batch of renewals. A batch of 8,192 exceeds the L2 cache, and each later lookup still took about 125 ns. It now loads 32 at a time. That gain was not measured.

### The garbage of a seed

The pool of message buffers rounded a page's estimate, a little over 1 MiB, up to 2 MiB. The outbox then found the buffer over twice the encoding's size, and copied the page into a new one.
For a seed of 0.7 GB a bridge allocated 3.0 GB that way, and one source node 0.4. The pool now has four sizes for each doubling.

A standby allocated a buffer for each page, 0.64 GB in that seed. It now returns the buffer once the next page has been staged. Copying the page before the reply would have been simpler, but would have ended the overlap of loading and transfer.
Neither allocation appears in the nodes' profiles at scale 3.

### The codec

The decoder passes its input in registers, 64-bit integers and byte slices need only an 8-byte summary of their plan, and a type's plan is found in one load.
V1 reserves two bytes for a nested length, so a value below 16 KiB no longer moves once for each level of nesting. No encoding changed.

`BenchmarkCodec`, ns, the medians of 30 alternated runs of 20 ms, before and after:

| Message | V1 encode | V1 decode | V2 encode | V2 decode |
|---|---|---|---|---|
| put | 399, 308 | 725, 631 | 294, 287 | 673, 556 |
| update | 400, 296 | 932, 792 | 275, 267 | 945, 814 |
| 100 changes | 64,243, 52,829 | 200,789, 170,018 | 42,572, 43,247 | 177,218, 150,038 |

I had expected 35%. Converting a varint in one word gained nothing in V2's encoder, so values below 2¹⁴ got a short path afterwards, which was not timed. Much of a decoding is allocation.

### Smaller changes, not timed

A checkpoint encodes each chunk into its frame, which spares a copy (4 to 8% of writing it). A trim kept its bitmaps in `big.Int`, whose `SetBit` was 16% of it.

## At three times the load

The whole scenario on an idle 32-core AMD EPYC VM, alternated. The new build has the changes through the arena, and others' work on clients and sessions up to then. Every run kept the invariants and the limits.

| Build | Stolen | Longest write, ms | Longest read | Write p50 | Seed, s | Cores: source; target | GiB: source; target |
|---|---|---|---|---|---|---|---|
| v0.3.0 | 1.5% | 934 | 1,555 | 24.8 | 114 | 9.4; 6.3 | 39.0; 37.3 |
| new | 1.6% | 377 | 381 | 10.0 | 86 | 8.1; 5.8 | 36.0; 35.5 |
| v0.3.0 | 0.2% | 673 | 951 | 14.6 | 98 | 9.2; 6.0 | 37.5; 35.9 |
| new | 0.6% | 186 | 318 | 8.8 | 84 | 8.5; 5.6 | 35.7; 34.9 |
| v0.3.0 | 0.6% | 528 | 791 | 15.1 | 88 | 9.0; 6.0 | 36.5; 36.1 |
| new | 0.6% | 186 | 238 | 8.8 | 88 | 8.6; 5.6 | 36.0; 35.0 |

One run of that build on the Xeon, cut after the promote and with `perf` running, **missed the limits**: 2,066 ms for a write and 3,515 for a read, with 5.7% stolen over the run.
They fell 11 to 15 s into the seed, when applies and log writes were slow on several nodes at once. From 40 s into the seed on, the longest write was 565 ms.

Eight short runs at scales 0.4 and 0.6 were to compare the CPU for each write in real nodes. Other work used their cores, and five did not finish, so they show nothing.

## What stands in the way

- In that run the apply goroutines took 10% of the CPU time: 9.8 µs a write on each node, with its 2.2 renewals. The largest rows are leases (20%), keys (27%, and 13% for the prefetch), recorded replies (12%) and decoding (10%).
- **Scale 5 was not run.** Scale 3 takes 24.6 of 32 cores, and apply is under three of them. The rest is the cost of each message and the generators. Its 80 GiB would also grow to about 125.
- All logs stalled together for 120 to 450 ms about ten times in that run, also after the copy. That is the shared disk. By arithmetic the image is about 80% of what the main job's seed writes, and the source's checkpoints 10%, so postponing them was not built.
- `heavy.yaml` renews all leases in bursts, each of which takes a node about 100 ms of applying within 250 ms.
- A checkpoint sorts all leases (12% of it), decodes and encodes the retained changes (20%), and bbolt allocates each chunk again (9% of a v1 node's garbage). Checkpoints are 4% of the CPU time.
