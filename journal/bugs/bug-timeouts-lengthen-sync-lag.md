# Writes that timed out lengthened the source's lag without bound

**Found** by tracing a model tester's script, which still [detached the source](bug-burst-detaches-source.md) in some runs.

**How it showed.** In sync mode, etcd clients of the source offered puts at several times its capacity, with a timeout of 5 s. The lag grew by 0.8 s each second, to 10 s. Renewals wait for that lag, so clientv3 closed 200 keepalive channels in one run. The orchestrator excused it until the source had applied nothing for 3 s, and then detached it.

**Cause.** A write whose caller had left kept its slot until the target had applied it, but not until the source had. The target is fast, so each timeout admitted another write to the mirror's backlog.

**Fix.** Such a write keeps its slot until it is visible, as one does whose caller still waits.

**Result.** On a busy machine, the script had held in 1 of 5 runs, with lags of 6 to 10 s in the others. With the fix it held in 5 of 5, and the lag stayed under 1.9 s.

**Not built:** fewer slots while the lag is long. The slots bound the backlog by count, so a source that applies 150 writes a second can still be seconds behind. A limit that switches off again admits all slots at once, and one that stays on would throttle a long link after each election.

**Cost.** In a stall of the mirror, the slots fill once and stay full. Further writes are shed at their deadlines, with no effect, where they had had an unknown outcome.

**Test.** `TestAbandonedWritesKeepTheirSlotsUntilTheStandbyHasThem`.
