# Reads wait longest when the CPU is short (open)

**Found by** [the flow control scenarios](../flow-control-results.md): on 10 cores at full size, reads waited up to 43 s and writes 2.7 s.

**Cause.** From reading: a group's classes get equal turns, although reads are five times as many, so reads bear the whole shortage.

**Attempt.** Within a group, start the oldest request first. `flow-half-cpu` at scale 0.1, on 4 cores of a busy machine:

| Order | Reads over 2 s outside the overload | Such writes | Stolen CPU time, s |
|---|---|---|---|
| Equal turns | 38,025; 39,325; 37,457 | 4,643; 5,207; 3,972 | 37.7; 1.8; 2.2 |
| Oldest first | 22,446, and 21,172 failed | 4,082 | 8.4 |

The one run of the attempt is inconclusive: it reached the memory limit after the overload, and its generator stalled. It was not kept. No order can meet 2 s while the load exceeds the CPU,
and this one would make a group's writes wait behind its reads.

**Repeated** at scale 0.2 on 10 cores, with enough memory. These are the longest waits of requests that start at least 5 s after the overload.

| Order | Read, s | Write, s | Stolen CPU time of 32 cores, s |
|---|---|---|---|
| Equal turns | 13.4; 6.8; 3.3; 2.9; 1.4 | 5.6; 1.5; 0.9; 0.4; 0.5 | 148; 65; 20; 5; 0 |
| Oldest first | 7.8 | 2.9 | 133 |

Oldest first missed both limits, and was not kept. Those requests wait behind the clients' backlog, which in one traced run drained for 13 s at four to six times the planned rate of reads. The full size was not run again.

**`flow-large-move-starved`** at scale 0.2 on 10 cores carried its load until the limit, which leaves one core for all processes. It then completed almost no request for 50 s.
No invariant broke, no lease was lost, and the move finished. It **missed every limit**: 89,369 requests failed, reads waited up to 20.6 s and writes 15.0 s afterwards, and a dead lease
outlasted its TTL by 58.7 s. That was one run, with 49 s of CPU time stolen.

**Test.** The script `overload-starves-requests` ([since replaced](../test-suite.md)).

**Later.** Most of the excess was [credit](../deferred-reads.md), not the order of classes. Reads still bear a real shortage: [twelve-cores](../twelve-cores.md).
