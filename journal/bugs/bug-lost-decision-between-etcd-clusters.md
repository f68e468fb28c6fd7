# A decision that the log had lost could make two etcd primaries

**Found by** reading. The adapter dropped the orchestrator's ballot. A takeover was in flight while the log was lost, the new log decided a detach, and both took effect.

**Fix.** The epoch key holds the ballot. An adoption writes it with a step, and every step compares the epoch's whole value, which a takeover did not. So the lost transaction fails, and a director with the old ballot is refused.

A source in sync mode can take over, but cannot be written without a stray revision.

| Option | Result |
|---|---|
| Make the takeover depend on a lease, whose revocation takes no revision | A late grant brings that lease back. |
| Wait until the mirror has copied the ballot | Free while it works. With a diverged source or a compacted cursor the adoption never ends, and writes stay blocked. |
| **Wait 5 s, and then write it on the source** | Built. The timer decides only whether the restart costs a seed. |

**Test.** The simulation restores the log from before a recovery while its transaction is in flight, and then decides the opposite one: 0.5 times a seed. The mutation "ballot" fails within the first batches.

## A restart during a recovery

The same runs found that a forced rollback was never sent if the orchestrators restarted just after deciding it. An adoption in sync mode needs both clusters, and etcd has no override.
A decided recovery is now sent with the log's old ballot while the adoption is impossible. That does only what a delayed copy could.

If the target is lost *before* that decision and the orchestrators restart too, nothing proves that no forgotten detach exists. That needs a restore by hand.
So the simulation destroys no cluster while any leader, even a deposed one, is raising the ballot. It does decide recoveries then, 0.4 times a seed.
