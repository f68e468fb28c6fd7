# Reads wait longest when the CPU is short (open)

**Found by** [the flow control scenarios](flow-control-results.md): on 10 cores at full size, reads waited up to 43 s and writes 2.7 s.

**Cause.** From reading: a group's classes get equal turns, although reads are five times as many, so reads bear the whole shortage.

**Attempt.** Within a group, start the oldest request first. `flow-half-cpu` at scale 0.1, on 4 cores of a busy machine:

| Order | Reads over 2 s outside the overload | Such writes | Stolen CPU time, s |
|---|---|---|---|
| Equal turns | 38,025; 39,325; 37,457 | 4,643; 5,207; 3,972 | 37.7; 1.8; 2.2 |
| Oldest first | 22,446, and 21,172 failed | 4,082 | 8.4 |

The one run of the attempt is inconclusive: it reached the memory limit after the overload, and its generator stalled. It was not kept. No order can meet 2 s while the load exceeds the CPU,
and this one would make a group's writes wait behind its reads.

**Test.** `internal/knownissues/testdata/load/overload-starves-requests.sh`.
