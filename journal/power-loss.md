# Testing power loss

## Problem

The tests killed processes, which loses nothing from the page cache. Any `fsync` could be deleted unnoticed.

## Options

| option | verdict |
|---|---|
| A file system interface in `disk` | bbolt needs a real `*os.File` and calls `fdatasync` itself. Half of v1 would be assumed, not tested. |
| FUSE or a device mapper target | Needs privileges. |
| `ptrace` | Sees everything, but the test's oracle would be in another process. |
| Seccomp user notification, handled in the same process | Chosen. No privileges, no hook in product code, and it can also return `ENOSPC`. |

The handler executes each call itself, so the trace is in the true order. `write(2)` is not intercepted, because the Go runtime calls it while the handler's goroutine
may be stopped; appends are found from the file's size. That misled me once: on the previous release, which overwrote a spare's header with `write(2)`,
the test reported damage that does not exist.

Random subsets of the unsynced operations would catch a removed sync only by luck. So each crash point also tries none, each one alone, and all but each one.

## Mutations

One overlay wraps all 29 sites in a switch, so there is one build, not 29. The whole test takes 8 s with a warm build cache and 26 s without, with `GOMAXPROCS=6`.
Sites come from the syntax tree. The first run found one that my search had missed, the bench's `syncfs`. One mutant survived: the directory sync after `chunks.db` is
created. The workload saved no root before its first restart, whose own syncs hid the loss.

## Syncs that were missing

- A process that crashed between `mkdir` and the parent's sync left a data directory whose entry no later process synced. A power loss then took
  the whole directory, with acknowledged entries. `CreateDirectory` now syncs the last entry that already exists.
- Likewise a marker that was only in the page cache could be lost while `log/` survived, and the directory was then refused as foreign. I found this by reading.

Two were unnecessary and are gone: the sync of an empty marker file's contents, and v2's last sync of the data directory in `Open`.
