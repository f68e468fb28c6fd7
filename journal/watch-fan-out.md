# Watch fan-out and catch-up

## Problem

A node has about 80,000 watches on 8,000 streams and applies 8,000 revisions a second. Fan-out must not delay commits.
When a group moves, 100,000 watches attach within 2 s with cursors up to 30 s old, and running watches must not notice.

Figures are from `go test ./internal/watch -run '^$' -bench .` on a 32-core AMD EPYC VM that other builds shared. The
store has 2M keys. Writes and watches pick keys with a Zipf exponent of 0.6; 80% of the watches are on one key and 20%
on a prefix of 200 keys.

## Design

- The commit path stores a revision number and signals. One dispatcher reads new events from the store's history.
- Watches of the same range form a group. Single keys are in a hash map, and ranges in an interval treap.
- A stream queues 16-byte references, for up to 1 MiB of events plus one revision. `Poll` takes the whole queue, so
  Progress is the dispatcher's revision, or the lowest cursor of a watch that fell behind. An idle stream is never visited.
- A watch that starts in the past or meets a full queue has only a cursor. Two workers read its events from history.
  It stays in the index meanwhile, and the dispatcher notes its last match. It goes live when a scan has covered that
  match, so no lock is held during a scan.
- A watch whose history has not been scanned is served even if its stream's queue is full. Otherwise a quiet watch
  beside a slow one would end as compacted without having missed anything.

## Dispatch

Three runs of each, in batches of 8 revisions. The cost follows the deliveries, at about 2 µs each.

| watches | deliveries a revision | µs a revision |
|---|---|---|
| 8,000 | 0.3 | 2.1 to 3.4 |
| 80,000 | 2.9 | 6.7 to 11.6 |
| 800,000 | 28 | 53 to 67 |

An idle `Poll` takes 60 to 80 ns. A watch takes 407 bytes, with its share of the stream and the index.

## Herd

10,000 goroutines attach 10 watches each at once, while writes continue. "Delay" is the longest that a running watch
waited for a new event. Each row changes one thing, and each cell is the range of three runs. The rows ran one after
another while the load average rose from 25 to 120, so only large differences count.

| variant | 3 s old (90,000 events) | 30 s old (880,000 events) | delay |
|---|---|---|---|
| chosen: index search, 2 workers, attach mutex | 0.85 to 1.3 s | 1.8 to 2.2 s | 18 to 100 ms |
| one scan of the log for each watch (one run) | no result in 100 s, setup included | not run | |
| 1 worker | 1.5 to 1.9 s | 3.3 to 3.7 s | 11 to 41 ms |
| 4 workers | 0.71 to 1.3 s | 1.1 to 1.5 s | 12 to 69 ms |
| no attach mutex | 0.50 to 0.73 s | 1.2 to 1.3 s | 250 to 426 ms |

One earlier run of the chosen variant, at a load average of about 12, took 0.46 s and 1.2 s with a delay of 1.7 ms.

- **Index search.** The store descends only into subtrees that changed after the cursor and follows those keys' version
  chains. It scans the log instead if 8 of the next 64 events match, or if the search grows as large as the scan.
- **Attach mutex.** Without it the dispatcher queues for the hub's mutex behind thousands of attaches. With it at most one
  attach competes. The herd is slower, and running watches are protected.
- **Two workers** handle the herd in about the 2 s over which it arrives. Four are faster, but five nodes catch up at
  once on the same cores as the commits.

## Mistakes

- The first version scanned only up to the dispatcher's last *finished* batch. By inspection, a frequently matched watch
  could then stay one batch behind a busy dispatcher and never go live. A scan now includes the batch in progress.
- Of nine faults planted in the hub and the store, the seeded simulations and the other tests caught eight. They missed a
  scan of a replaced store being accepted, which now has its own test.

## Limit

A watch that resumes below the history floor ends as compacted even if its keys did not change, because the store cannot
show that no key was created and deleted in the trimmed revisions.

## Spreading a large fan-out

At the planned load, a key with thousands of watchers changes about once a second. In one history at scale 0.8, the writes scheduled within 20 ms of such a burst averaged 19 to 23 ms
against 15 ms, and 24 to 32% exceeded 25 ms against 9%. Events may take 500 ms and writes 25, so the events should wait.

A dispatch now notifies 48 streams at once. The others follow at 10,000 a second, or at the rate that would clear the queue in 50 ms if that is higher. By calculation the last
stream waits 84 ms with 1,000 of them, and 200 ms with 10,000. A deferred stream's other watches wait with it.

At full size with TLS, one run each, the write p99 in sync mode fell from 24 to 21 ms, and the longest staleness rose from 48 to 99 ms. That run also had the
[renewal phase](tls.md#a-second-pass), which gained nothing by itself.
