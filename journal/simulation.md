# Simulating the production state machines

## Problem

The promises depend on two clusters, the bridges and the orchestrator acting together. The orchestrator's tests used a fake
cluster, and the store's tests a scripted orchestrator, so no test ran the two real decision makers against each other under
faults. Runs on real processes take tens of seconds and cannot be replayed.

## Options

| Option | Verdict |
|---|---|
| `store.Node` and `bridge` themselves, under `testing/synctest` | Not built. Time would be virtual, but goroutine order and `select` stay random, so a seed would not replay. |
| A model in TLA+ or Go | Not built. It checks the design, and all three bugs below are in details that a model would omit. |
| Production state machines under single-threaded drivers | Chosen. The cost is a second copy of the drivers' control flow. The release rule moved from `store` into `state.View.GetRelease`, so it has no copy. |

The checker treats whatever any node releases as seen by a client: it watches every node after every applied command. That
is stronger than a few clients, and it gives one history to compare every reply with.

The orchestrator's fake cluster stays. Its tests set lag, client counts and disk space directly, to check messages and pacing.

## Bugs in production code

Each was suspected on reading the code, and left in place until the simulation found it.

1. **A discarded compaction was visible.** `state.Local` remembered only the compaction before the latest. With two
   unreleased, the first was shown, and a forced rollback then discarded it. Found in 1 of the first 500 seeds. `Local` now
   lists every gated compaction. Test: `TestEachUnreleasedCompactionStaysInvisible`.
2. **Writes stopped for ever if the target was lost just after a reattach.** Only the primary's status could confirm a
   transition, and recovery ignores an unconfirmed reattach. The source held everything and was never asked to take over.
   Found in 1 of 10,000 seeds. The standby's copy of the reattach now confirms it.
   Test: `TestTargetLostBeforeItsReattachWasSeenIsRolledBack`.
3. **A cluster behind its own acknowledgement went unnoticed.** After a standby was restored from a backup, the primary had
   dropped the changes that it lacked: lag grew without end, and `seed` did not repair it. Found in 5 of the first 200 seeds once
   that fault existed. The same blind spot let a rollback go to a restored source in sync mode, losing acknowledged writes.
   The orchestrator now compares each cluster's position with what the other recorded for it; the statuses are not
   simultaneous, so the position must also stand still for 250 ms. It then seeds again, and detaches instead of rolling back.
   Tests: `TestStandbyRestoredFromABackupIsSeededAgain`, `TestNoRollbackToASourceRestoredFromABackup`.

The three orchestrator tests were run with their fixes removed, and failed.

## Not fixed

These follow from reading the code; the simulation does not inject them. Both need a whole cluster to lose data that it had
synced, which Raft also assumes cannot happen.

- A sync primary restored from a backup of the same epoch takes the source's higher position as an acknowledgement, and
  releases new changes under used revisions. Only a client's `Floor` refuses it, until the revision passes that floor.
  Putting the digest in acknowledgements would detect it, but a lagging follower could then release nothing until it reached
  the acknowledged position, which costs latency on every write. The orchestrator now ends this after about 1 s;
  see [restored-primary.md](restored-primary.md).
- A restored source in sync mode can answer stale reads until the orchestrator detaches it, and is trusted for a forced
  rollback if the target is lost at the same time.

## Wrong guesses

- A progress failure at seed 2985 looked like a livelock in the simulated bridge's retry. Changing that did not help. The cause
  was a simulated node that never caught up if its stall ended during an election, and then became the leader.
- The first rule for which cluster may be erased let both be erased in turn.

## Speed

A seed is about 11,400 events. Measured on 8 cores shared with other work, at a load average of 70 to 160:

| Change | CPU time per seed |
|---|---|
| binary heap of events, `GOGC=2000` | 22 ms |
| ring of 1 ms steps, `GOGC=1000` | 26 ms |
| ring, `GOGC=400` | 25 ms |
| ring, `GOGC=100` | 47 ms |

The heap was about 8% of the profile and allocation 37%. The ring's gain, if any, is below the noise of that machine; periodic
checkpoints were added between the first two rows. The test sets `GOGC=500`.

All 14 mutations are caught within the default 2,000 seeds; building and running them took 73 s.

## Long run

Seeds 1 to 80,000 passed after the fixes, in about 15 minutes on the same shared cores: 909 million events, 157,503 promotes,
52,850 rollbacks, 41,857 forced rollbacks, 21,490 detaches, 9,936 reattaches and 46,445 replaced clusters. The aim was 200,000
seeds or more; the machine was too busy to finish them.

## Sharing the drivers' decisions

The second copy of the drivers drifted: it waited 25 ms for the mirror where the store waited 75, retried after 50 ms instead of 10, kept serving for 1 s of lag instead
of 0.5, and lacked the rule for a lagging standby's reads. No mutation could touch those decisions.

| Option | Verdict |
|---|---|
| A pure function for each branch | Not built. The order of barrier, confirmation and release is the part that can be wrong, and would have stayed in two copies. |
| The store's blocking code behind an interface, run as coroutines | Not built. It shares the most, but each simulated request needs a coroutine and its cleanup. |
| A state machine for one request, which returns the next step | Chosen: `serving.Attempt`. It lives on the caller's stack, and each driver is one switch over nine actions. |

`serving.Health`, `serving.Intake` and the bridge's choice of mirror start and seed step moved too. What the simulation still has of its own is transport, Raft's log, the staging of a
seed and its timers. It checks health every 100 ms instead of 20, does not run the arbiter between bridges, and bypasses the intake for 30% of the batches so that the state machine still meets gaps.

Two mutations survived 2,000 seeds and were not kept. Without forwarding, the simulated clients find the primary themselves. Without the read barrier that follows a confirmation
from a cluster that is not the sole authority, we found no stale read on paper either: the confirmed position includes an epoch change, which restarts the read. The barrier stays.

This did not make the code smaller. The two commits added 650 product lines and removed 354, because an explicit state machine is longer than blocking code; no tuning constant was added.
The simulation's three driver files went from 738 lines to 692. The decisions of a primary's read take 26 ns and no allocation. Seeds 500,000 to 519,999 pass.
