# Revision gaps

## Problem

A primary that returns from a backup assigns revisions again. A watch whose cursor is in the lost history waits until the new history
reaches it, and then continues as if nothing had happened. Fencing tokens fall. A stock client carries only a bare revision, so
nothing but the number itself can tell it. With real processes at v0.1.0, the first token after a restore was 6, and revision 16 had been assigned before it.

## Options

These were compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| A history id next to each revision | Exact, but only for library clients. |
| Jump, and compact up to the new revision, as `etcdutl snapshot restore --bump-revision --mark-compacted` does | A cluster cannot tell a restore from a plain restart, so each power cut would make 400,000 watches read their scopes again. |
| Jump by a constant | Two restores from one backup would reach the same revisions. |
| Jump to the Unix time in microseconds, by at least 65,536, and remember the gap | After a plain restart every cursor is before the gap, and continues. Only a cursor from a lost history is inside it. |

Milliseconds would not do: 8,000 writes/s outrun them. Microseconds are about 1.8e15, below the 2^53 that JSON readers and Prometheus hold exactly.
A clock that is set back by more than the lost history's age defeats the time term, and leaves the 65,536.

## The store

The gaps are a sorted slice behind an atomic pointer, published before the revision. A read without a revision never looks at it.

- The cursor just before a gap's end is valid, because a watch that starts at the end has it. No lost history can have reached it.
- The history floor and the compaction revision may be inside a gap: "compact at the head minus 10,000" is a common job. We first meant to
  round them to the gap's end, but the job's next request would then fail as compacted. A gap stays until the floor reaches its end, and
  errors name that end, so that a client that resumes at `CompactRevision` is not refused twice.
- The event log's search assumed that every revision has an event, and took the difference of two revisions as a bound on the position.
  The bound is now tested before it is used. The index search's budget had the same assumption.
- The gaps travel in the image's header, not in its history chunks, which a checkpoint reuses. The price is one rule: a checkpoint that keeps an
  older base must also keep the gaps that memory has trimmed.

## The client library

One attachment is safe: the node judges its cursor. During a move a watch has two. If one is on a stale standby and delivers a lost
event, and the other was attached before the gap, no node ever sees the lost cursor, and the application gets both histories without an error.
A unit test showed this for an event and for mere progress. An attachment that has not itself delivered the watch's last event now
cannot advance the cursor, and is attached again if it has to take over. Sending the gaps to clients would also work, but changes two protocols.

The etcd API and the gateway needed no change: neither reports progress for a watch that has not caught up, or past its cursor.

## The checkers

Both infer gaps from the clients' record, since asking the store would let it excuse its own faults. Accepting any long distance would
hide a wild revision. We first required an earlier injected fault, which was wrong: a forced rollback jumps too, an overload alone can cause one,
and on an existing topology the harness knows no faults. A gap must instead end near the time of the run. The first checker's tables are indexed by spans, with one element for each whole gap. Mapping a
gap to the next revision instead would credit a lease's keys with the time of the revision that deleted them.

We did not teach the checkers about forks. A scenario that declares a loss would need the exact fork point, which no client knows, and
exceptions to the lease and lock rules. A test with real processes and a known backup point checks that case exactly.

## Scenarios at v0.1.0

One run each, with the current harness on the released servers.

| Scenario | Result |
|---|---|
| `source-wiped` | 9 revisions claimed twice, 133 leases lost, the rollback timed out |
| `source-wiped-etcd-clients` | 4,322 revisions claimed twice, 3,415 missed events, 49 lock violations |
| `source-restored` | 6,109 stale reads, and no write succeeded again |
| `source-restored-etcd-clients` | 1,159 revisions claimed twice, 73 lock violations |
| `source-restored-before-seed` | 7 revisions claimed twice, 116 leases lost, the rollback timed out |
| `source-restored-before-promote` | 1,862 revisions claimed twice, 247 lock violations |
| `source-restored-after-rollback` | no write succeeded again |
| `orchestrators-restored` | 1,168 revisions claimed twice, 65 lock violations |
| `retired-source-returns`, `retired-source-restored` | 13 and 35 leases lost |
| `target-wiped`, `target-restored`, `orchestrators-wiped` | passed; they guard the recoveries that need no operator |

## What the scenarios found in the new rules

All thirteen pass now. The first runs, and the test of a restored sole primary, found these:

| Case | Fault | Fix |
|---|---|---|
| `source-restored-after-rollback` | The restored source resumed although the target held all of its history and 580 more revisions, which were quarantined. | A reachable standby that is strictly ahead takes over. |
| `retired-source-restored` | The old source resumed as a standalone primary. Its jump put it above every client's floor, so running clients accepted it too: 1,046 writes out of order, where v0.1.0 had only lost leases. | The bridges fence it, and the library refuses it. |
| A `seed` ordered just before a quarantine | It reported copying for a minute. | It is refused with the quarantine's message. |

Still open: with stock clients that list a retired source, a source that returns empty or fenced accepts their connections and fails their calls.
In one run of each, 848 of 5,950 and 1,340 of 5,030 writes failed, and one lease was lost. No answer was wrong.
