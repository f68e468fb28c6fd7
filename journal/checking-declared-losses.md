# Checking histories that lose writes on purpose

**Problem.** `cutover restore` and `cutover recover --primary` lose acknowledged writes, and promise everything else: one holder, no reused revision,
no silent watch gap. Neither checker could judge that. `history` rebuilds one line of revisions, so the first lost write fails every later read.
The audit had a lossy mode, but it deleted the lost operations unchecked, let any loss pass whatever the backup held, and let two holds overlap
whenever a jump lay between their tokens. The last is exactly the fault to look for.

## Which checker

| Option | For | Against |
|---|---|---|
| Extend `history` | Runs at full scale, from scenario files | Its tables are arrays indexed by revision, built in three parallel passes, with one version list for each key. A fork changes all of them. Its locks are single keys judged by lease times: it records no client's belief, and uses neither `concurrency` nor clientv3's `Mutex`. |
| Linearizability search with a restore operation | No assumption about revisions | The promises are about revisions and about real-time intervals, which such a model does not have. Unknown outcomes pile up in an outage, and the search is exponential in them. |
| Extend the audit (chosen) | It has the real lock recipes of both clients, keeps the whole record in memory, and shares no code with the product | Ten clients, not 40,000 |

The faults in question are races between a few clients, so scale buys little. `bench` got only a `restore` step that loses nothing, to time the outage.

## The model

Revisions are never reused, so a revision names its branch, and the history is a tree. The test declares each loss with two revisions that it wrote itself,
before and after the backup, and reads the branch's first state at the revision that the compacted error names. It does not trust the command's output.
The checker finds the revision between the two whose state that is, and runs every existing rule on each path from the root, lost paths too.
Holds and the order of revisions are judged over the whole tree, with no exemption.

- A restore deletes leased keys without events. The checker inserts those deletions as hidden events, so a watch that crosses them fails the ordinary rule.
- Revisions that changed only leased keys have the same first state. The checker accepts any of them that explains the record.
- A write that was answered on one branch may have had an attempt on another. There it counts as unknown, so it may run once on each path, and never twice on one.
- **Wrong guess:** that a data directory's unproven tail would appear as events after the jump. It is applied before the compaction, so only its result is visible.
  The rule became: the same values and versions as at one lost revision, with new revisions above every lost one, in the same order.
- clientv3's `Election` is left out. Its `Campaign` does not check its own key after the wait, so it wins with a revoked lease on etcd too.

`TestCheckerJudgesRecordsWithDeclaredLosses` has a broken record for each rule.

## Making the test able to fail

**The first load found no second holder in v0.2.0**, in 2 runs of its procedure, copied directories. Rivals contended all the time, so every backup held some waiter's key.
That key blocked the lock for one TTL, which was as long as the cut-off holder believed. The contention had hidden the bug. Now half of the locks are free in the backup,
and their rivals start only once the holder has them. v0.2.0 then had two holders in 4 of 4 runs, for library locks, elections and clientv3 mutexes, for up to 5.8 s.

The TTL is 10 s, not the minimum of 5 s. A restore on four shared cores took up to 7.9 s, and a holder that has given up by then tests nothing.
The run fails if no hold outlasted the start of a branch.

Rivals that were cancelled left keys that expired up to 35 s later, probably because the returning holders' late renewals had deferred their group's expiry.
They now finish their last attempt.

## Results

Nine losses in three runs, with two or three topologies on four cores. Stolen CPU time was 0.5% in a `bench` run beside them. Seconds are from the failure.

| Method | Losses | Acknowledged writes lost | Branch served | Last earlier belief | First later hold |
|---|---|---|---|---|---|
| file | 3 | 145 to 4,561 | 1.5 to 7.9 | 7.0 to 11.0 | 28.0 to 32.1 |
| data directory | 3 | 182 to 1,477 | 4.5 to 6.7 | 8.7 to 9.2 | 26.0 to 30.6 |
| takeover | 3 | 138 to 936 | 2.1 to 4.2 | 8.5 to 10.1 | 22.6 to 28.7 |

No rule was broken. The lock delay of 20 s lasts up to 6 s more, because the lease clock stands still after a stall.

Seeds 1 to 5 of the final test added 15 losses without a violation, and took 124 to 196 s each, with three or four topologies on the four cores.
In two of those losses the branch served only 0.3 s before the last belief ended, so a much slower machine can fail the run as having tested nothing.
